#!/usr/bin/env python3
"""FEED1, FEED3: any node continues the feed.

A subscriber is 100 transactions behind, each with 1 MB of attributes. Its node reads the store at
10 MB/s, so one transaction takes 0.1 s. With --control, it is 8 transactions behind.
"""

import os

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import report_findings
from _log import LogDeployment

TRANSACTION_COUNT = 8 if IS_CONTROL else 100

with LogDeployment() as deployment:
    writer = deedstore.Client(deployment.start_node("writer")["url"], token="")
    revision = writer.get_revision("events")
    for index in range(TRANSACTION_COUNT):
        require_committed(
            writer.commit(
                deedstore.Put(
                    "events", f"part_{index}_{number}", None, attributes={"bounds": bounds}
                )
                for number in range(1000)
                for bounds in [os.urandom(500).hex()]
            )
        )
    node = deployment.start_node_with_link("reader", 10_000_000, "--no-gc")
    reader = deedstore.Client(node["url"], token="", timeout_s=40)
    try:
        entry_count, findings = len(reader.read_changes("events", revision).changes), []
    except deedstore.UnavailableError as error:
        entry_count, findings = 0, [f"no try of read_changes got an entry in 40 s: {error}"]
report_findings(findings, f"the first page has {entry_count} entries")
