#!/usr/bin/env python3
"""B1, DMG2: a sealer ends a log before its recorded end, so a lost segment goes unreported.

A leader of two tables is killed. A successor seals its log, records the end, takes over one table,
and exits. The store then loses the seal and the last segment, which has a part of the other table.
With --control, it loses only that segment.
"""

import time

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import stop_node
from _deployment import publish_part, read_part, report_findings


def main():
    with OperatorDeployment() as deployment:
        leader = deployment.start_node("leader", "--no-gc")
        for namespace, name in (("t", "first"), ("u", "first"), ("u", "last")):
            status, outcome = publish_part(leader, namespace, name, b"data")
            check_setup(status == 200, f"a publish got {status}")
        segment_key = "pool/" + outcome["evidence"]["segment_key"]
        log_id = segment_key.split("/")[2]
        leader["process"].kill()
        leader["process"].wait()
        successor = deployment.start_node("successor", "--no-gc")
        check_setup(publish_part(successor, "t", "new", b"data")[0] == 200, "the takeover failed")
        time.sleep(1)
        stop_node(successor)
        check_setup(deployment.list_keys(f"pool/fences/{log_id}.end"), "the end is not recorded")
        keys = [key for key in deployment.list_keys(f"pool/logs/{log_id}/0") if key >= segment_key]
        for key in keys[:1] if IS_CONTROL else keys:
            deployment.send_store_request("DELETE", key)
        fsck_exit_code = deployment.run_command("fsck", "--verify-data").returncode
        reader = deployment.start_node("reader")
        publish_status = publish_part(reader, "u", "last", b"other")[0]
        summary = (
            f"fsck exited with {fsck_exit_code}, a second create of the acknowledged name got "
            f"{publish_status}, and its read got {read_part(reader, 'u', 'last')[0]}"
        )
        report_findings([summary] * (publish_status == 200), summary)


run_main(main)
