#!/usr/bin/env python3
"""LIM1: a part may have 100,000 files.

A node with the minimum memory-limit publishes such a part, whose paths have about 110 bytes. It
must read the part, or reject it and read the largest one that it accepts. With --control, the node
has the default limit.
"""

import re
import sys

from _deployment import Deployment, build_tar, report_findings, send_request
from _memory import MEMORY_LIMIT_OPTIONS
from _shards import fail_setup

PART_TARGET = "/v1/namespaces/table/parts/wide"
with Deployment() as deployment:
    options = () if "--control" in sys.argv else MEMORY_LIMIT_OPTIONS
    node = deployment.start_node("server", *options)
    paths = [f"directory/{index:0100}" for index in range(100_000)]
    archive = build_tar(dict.fromkeys(paths, b"data"))
    status, body = send_request(node["url"], "PUT", PART_TARGET, archive)
    if status == 413:
        file_count = int(re.search(rb"after (\d+) files", body)[1]) - 1
        archive = build_tar(dict.fromkeys(paths[:file_count], b"data"))
        status, body = send_request(node["url"], "PUT", PART_TARGET, archive)
    if status != 200:
        fail_setup(f"the publish got status {status}, {body}")
    status, body = send_request(node["url"], "GET", PART_TARGET)
    if status != 200:
        report_findings([f"the resolve of a committed part got status {status}, {body}"], "")
    status, body = send_request(node["url"], "GET", f"{PART_TARGET}/files/{paths[0]}")
    report_findings(
        [] if body == b"data" else [f"the read of a committed file got status {status}, {body}"],
        "the node reads the part",
    )
