#!/usr/bin/env python3
"""A blob is lost. While `deed repair --discard-lost` runs, a client publishes the same bytes under
a new name, which restores the blob. The new part must survive.

The control publishes before the repair starts.
"""

import json
import os
import signal
import time

from _deployment import read_part, report_findings, send_request
from _repair import IS_CONTROL, OperatorDeployment, collect_json, publish, require


def count_blob_reads(deployment):
    statistics = json.loads(
        send_request(deployment.endpoint, "GET", "/_emulator/stats?prefix=pool/blobs/")[1]
    )
    return statistics["requests"]["GET"]


def publish_again(node, content):
    require(publish(node, "other_table", "new", content)[0] == 200, "the second publish failed")
    require(read_part(node, "other_table", "new") == (200, content), "the new part is unreadable")


with OperatorDeployment("--latency", "express") as deployment:
    node = deployment.start_node("a", "--gc-interval", "1", "--cache-limit", "0")
    content = os.urandom(3 << 20)
    require(publish(node, "table", "old", content)[0] == 200, "the publish failed")
    require(publish(node, "other_table", "first", b"data")[0] == 200, "the publish failed")
    time.sleep(3)
    deployment.send_store_request("DELETE", deployment.list_keys("pool/blobs/")[0])
    require(deployment.run_json("repair", "--dry-run")[1]["losses"], "the dry run listed no loss")
    time.sleep(3)  # The node reads the list of damaged blobs.

    if IS_CONTROL:
        publish_again(node, content)
    # The latency and the pause stand for the duration of the check in a large pool.
    deployment.set_faults(
        [{"client": "repair", "key_prefix": "pool/namespaces/", "latency_multiplier": 100}]
    )
    read_count = count_blob_reads(deployment)
    repair = deployment.start_command("repair", "--discard-lost", "--json", client="repair")
    while repair.poll() is None and count_blob_reads(deployment) == read_count:
        time.sleep(0.005)
    if not IS_CONTROL:
        time.sleep(0.05)
        repair.send_signal(signal.SIGSTOP)
        publish_again(node, content)
        repair.send_signal(signal.SIGCONT)
    exit_code, report = collect_json(repair)
    print(f"repair: exit code {exit_code}: {report}")
    status, body = read_part(node, "other_table", "new")
    report_findings(
        []
        if body == content
        else [
            "the repair removed a part that was acknowledged during its run and never damaged; "
            f"a read gives {status}"
        ],
        "the new part is readable",
    )
