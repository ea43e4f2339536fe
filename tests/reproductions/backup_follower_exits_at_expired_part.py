#!/usr/bin/env python3
"""WRK4: `deed backup --follow` exits only for an error that needs an operator. Here a node runs on
the backup, as docs/backup.md advises, and each insert has a deduplication marker with a TTL, as in
docs/tables.md. The TTL is much longer than a run.

With --control, the markers have no TTL.
"""

import subprocess

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    commit_mutations,
    finish_command,
    run_main,
    stage_files,
)
from _backups_helpers import (
    BACKUP_COMMAND,
    BackgroundLoop,
    create_empty_put,
    describe_result,
    get_led_namespaces,
)
from _deployment import report_findings, wait_until

DURATION_S = 140
MARKER_FIELDS = {} if IS_CONTROL else {"ttl_ms": 30_000}


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")

        def insert_block(index):
            upload_id = stage_files(node, "t", {"data": b"%d" % index})
            commit_mutations(
                node,
                {"type": "put", "namespace": "t", "name": f"part_{index}", "upload_id": upload_id},
                create_empty_put("t", f"block_{index}", **MARKER_FIELDS),
            )

        insert_block(-1)
        deployment.run_json(*BACKUP_COMMAND)
        backup_node = deployment.start_node("b", "--gc-interval", "2", prefix="backup")
        # The node takes over the namespaces of the commands that have exited.
        deployment.run_json(*BACKUP_COMMAND)
        wait_until(lambda: "t" in get_led_namespaces(backup_node), "the takeover of t", 100)
        with BackgroundLoop(insert_block, interval_s=0.2):
            follower = deployment.start_command(*BACKUP_COMMAND, "--follow")
            try:
                result = finish_command(follower, DURATION_S)
            except subprocess.TimeoutExpired:
                report_findings([], f"the worker still runs after {DURATION_S} s")
        run_count = result.stdout.count("earliest_instant")
        report_findings([f"after {run_count} runs, the worker has {describe_result(result)}"], "")


run_main(main)
