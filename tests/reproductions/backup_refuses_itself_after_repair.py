#!/usr/bin/env python3
"""BAK2: after a repair of a backup, the next run must replace what the repair has discarded.

The lost object is the segment with the bytes of the part `claim` in `.deed-backup`.
With --control, it is the segment with the bytes of a table's part.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, put_part, run_main
from _deployment import report_findings

BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")
CONTENT = b"content of the part x"


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_part(node, "t", "x", {"data": CONTENT})
        deployment.run_json(*BACKUP_COMMAND)

        if IS_CONTROL:
            keys = [
                key
                for key, content in deployment.download_objects("backup/logs/").items()
                if CONTENT in content
            ]
        else:
            operation_id = deployment.run_json("resolve", ".deed-backup", "claim", prefix="backup")[
                "operation_id"
            ]
            outcome = deployment.run_json(
                "operation", ".deed-backup", operation_id, prefix="backup"
            )
            keys = [f"backup/{outcome['evidence']['segment_key']}"]
        check_setup(keys, "no segment has the bytes")
        deployment.send_store_request("DELETE", min(keys))
        repair = deployment.run_command(
            "repair", "--verify-data", "--discard-lost", prefix="backup"
        )
        print(repair.stdout)
        check_setup(
            repair.returncode == 0, f"the repair exited with {repair.returncode}: {repair.stderr}"
        )

        put_part(node, "t", "y", {"data": b"y"})
        results = [deployment.run_command(*BACKUP_COMMAND) for _ in range(2)]
        is_current = deployment.list_manifest_ids(
            "t", prefix="backup"
        ) == deployment.list_manifest_ids("t")
        report_findings(
            [
                "two runs after the repair exited with "
                f"{[result.returncode for result in results]}: "
                f"{results[-1].stderr.strip()}"
            ]
            * (results[-1].returncode != 0 or not is_current),
            "the run after the repair has updated the backup",
        )


run_main(main)
