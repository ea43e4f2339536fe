#!/usr/bin/env python3
"""No release can update a backup after a failed run of this build beside a node of 0.3.0.

That run copies nothing, and its error says to use version 0.3 (DEED_FORMAT_3_BIN_DIR). But it has
replaced the claim, so 0.3.0 refuses the destination. The control omits the failed run.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, put_part, run_main
from _deployment import report_findings
from _interrupted_backup import BACKUP_COMMAND, find_older_program, run_program
from _shards import run_publish_load


class OlderNodeDeployment(OperatorDeployment):
    def start_process(self, command, environment=None):
        if command[0] == "deed":
            command = [find_older_program(), *command[1:]]
        return super().start_process(command, environment)


def main():
    older_program = find_older_program()
    with OlderNodeDeployment("s3") as deployment:
        deployment.set_faults({"latency_multiplier": 0.3})
        node = deployment.start_node("a", "--max-shards", "1")
        for namespace in ("busy", "idle"):
            put_part(node, namespace, "first", {"data": b"first"})
        result = run_program(deployment, older_program, BACKUP_COMMAND, "pool")
        check_setup(result.returncode == 0, f"the first backup failed: {result.stderr}")
        put_part(node, "idle", "second", {"data": b"second"})
        with run_publish_load([node], "busy"):
            if not IS_CONTROL:
                result = deployment.run_command(*BACKUP_COMMAND)
                print(f"this build exits with {result.returncode}: {result.stderr.strip()}")
            result = run_program(deployment, older_program, BACKUP_COMMAND, "pool")
            print(f"0.3.0 exits with {result.returncode}: {result.stderr.strip()}")
        is_updated = "second" in deployment.list_manifest_ids("idle", prefix="backup")
        report_findings(
            ["neither release updates the backup"] * (not is_updated), "the backup is updated"
        )


run_main(main)
