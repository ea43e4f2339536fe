#!/usr/bin/env python3
"""A duplicate of an older part is uploaded again between the announcement of a round and the node's
next read of `gc/state`.

With --control, the script waits for that read.
"""

import json
import os
import sys

from _deployment import Deployment, report_findings, send_request, wait_until
from _history import call_api, publish_files

FILES = {"data": os.urandom(4 << 20)}

with Deployment() as deployment:

    def get_announced_round():
        return json.loads(deployment.run_command("gc", "status", "--json").stdout)[
            "announced_round"
        ]

    def get_uploaded_bytes():
        return json.loads(send_request(deployment.endpoint, "GET", "/_emulator/stats")[1])[
            "prefixes"
        ]["pool/blobs/"]["uploaded_bytes"]

    first = deployment.start_node("first", "--gc-interval", "0.5")
    publish_files(first, "table", "original", FILES)
    wait_until(lambda: deployment.get_committed_round() >= 4, "an index that has the blob")
    second = deployment.start_node("second")

    def get_epoch():
        return call_api(second, "GET", "/v1/status")[1]["epoch"]

    first_epoch = get_epoch()
    wait_until(lambda: get_announced_round() > first_epoch, "the next round")
    if "--control" in sys.argv:
        wait_until(lambda: get_epoch() > first_epoch, "the node's next read of gc/state")
    uploaded_bytes = get_uploaded_bytes()
    publish_files(second, "table", "duplicate", FILES)
    uploaded_bytes = get_uploaded_bytes() - uploaded_bytes
    report_findings(
        [f"the duplicate uploaded {uploaded_bytes} bytes of blobs"] if uploaded_bytes else [],
        "the duplicate uploaded no blob",
    )
