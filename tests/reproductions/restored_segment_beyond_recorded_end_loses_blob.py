#!/usr/bin/env python3
"""B4, DMG7: the collector deletes the blob of a part whose lost segment has been restored.

The leader of two tables is killed, and the store loses its last segment. A successor seals the log
there, and takes over "first". The operator restores the segment, and another node takes over
"second". With --control, the segment is not lost.
"""

import os
import time

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import stop_node
from _deployment import publish_part, read_part, report_findings

CONTENT = os.urandom(3 << 20)
OPTIONS = ("--no-gc", "--gc-retention", "0")


def main():
    with OperatorDeployment() as deployment:
        leader = deployment.start_node("leader", *OPTIONS)
        for namespace in ("first", "second"):
            check_setup(publish_part(leader, namespace, "old", b"1")[0] == 200, "a publish failed")
        status, outcome = publish_part(leader, "second", "victim", CONTENT)
        check_setup(status == 200, f"the publish got {status}")
        leader["process"].kill()
        leader["process"].wait()
        segment_key = "pool/" + outcome["evidence"]["segment_key"]
        segment = deployment.send_store_request("GET", segment_key)
        if not IS_CONTROL:
            deployment.send_store_request("DELETE", segment_key)
        successor = deployment.start_node("successor", *OPTIONS)
        check_setup(publish_part(successor, "first", "new", b"1")[0] == 200, "no takeover")
        time.sleep(1)
        stop_node(successor)
        deployment.send_store_request("PUT", segment_key, segment)
        third = deployment.start_node("third", *OPTIONS)
        check_setup(publish_part(third, "second", "new", b"1")[0] == 200, "no second takeover")
        first_status = read_part(third, "second", "victim")[0]
        stop_node(third)
        for _ in range(3):
            result = deployment.run_command("gc", "run", "--rounds", "6", "--retention", "0")
        blob_count = len(deployment.list_keys("pool/blobs/"))
        status, body = read_part(deployment.start_node("reader"), "second", "victim")
        summary = (
            f"the part got status {first_status}, the collector exited with {result.returncode} "
            f"and left {blob_count} blobs, and the part then got status {status}"
        )
        report_findings([summary] * (first_status == 200 and body != CONTENT), summary)


run_main(main)
