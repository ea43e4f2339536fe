#!/usr/bin/env python3
"""MEM1: feed calls stay within memory-limit.

A table has 64 transactions, each with 12 MB of attributes. Eight subscribers then continue from
before them, on a new node with a memory-limit of 2 GiB. With --control, only one does. The script
needs about 8 GB of memory.
"""

import contextlib
import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings

LIMIT_MIB = 2048
SUBSCRIBER_COUNT = 1 if IS_CONTROL else 8


def read_first_page(client, revision):
    with contextlib.suppress(deedstore.DeedError):
        client.read_changes("events", revision)


with Deployment() as deployment:
    options = ("--memory-limit", f"{LIMIT_MIB}MiB")
    writer = deedstore.Client(deployment.start_node("writer", *options)["url"], token="")
    revision = writer.get_revision("events")
    for index in range(64):
        attributes = {"bounds": os.urandom(2000).hex()}
        require_committed(
            writer.commit(
                deedstore.Put("events", f"part_{index}_{number}", None, attributes=attributes)
                for number in range(3000)
            )
        )
    node = deployment.start_node("reader", *options)
    reader = deedstore.Client(node["url"], token="")
    with ThreadPoolExecutor(SUBSCRIBER_COUNT) as executor:
        for _ in range(SUBSCRIBER_COUNT):
            executor.submit(read_first_page, reader, revision)
    status = Path(f"/proc/{node['process'].pid}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
summary = f"the subscribers' node has used {peak_mib} MiB, with a limit of {LIMIT_MIB} MiB"
report_findings([summary] * (peak_mib > LIMIT_MIB), summary)
