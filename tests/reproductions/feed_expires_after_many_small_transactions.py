#!/usr/bin/env python3
"""FEED5: the feed expires only at one transaction of over 32 MiB, or after gc-retention.

A node has a memory-limit of 2 GiB. A subscriber is 64 transactions behind, each with 1,000 parts
and 1 MB of attributes. With --control, it reads the feed after each transaction.
"""

import os
import time

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings

TRANSACTION_COUNT = 64

with Deployment() as deployment:
    node = deployment.start_node("server", "--memory-limit", "2GiB")
    client = deedstore.Client(node["url"], token="")
    revision, entry_count, findings = client.get_revision("events"), 0, []
    start_time = time.monotonic()
    for index in range(1, TRANSACTION_COUNT + 1):
        attributes = {"bounds": os.urandom(500).hex()}
        require_committed(
            client.commit(
                deedstore.Put("events", f"part_{index}_{number}", None, attributes=attributes)
                for number in range(1000)
            )
        )
        while (IS_CONTROL or index == TRANSACTION_COUNT) and entry_count < index:
            try:
                page = client.read_changes("events", revision, wait_s=5)
            except deedstore.ExpiredError as error:
                age_s = time.monotonic() - start_time
                findings.append(f"a revision of {age_s:.0f} s ago gets {error}")
                break
            revision, entry_count = page.revision, entry_count + len(page.changes)
report_findings(findings, f"the subscriber has received {entry_count} entries")
