#!/usr/bin/env python3
"""BAK4, POOL1: a backup refuses the backup of another pool, and a pool's copy never affects the
original.

The second source is a copy of the stopped pool, such as a test environment. With --control, it is a
new pool.
"""

from _backup import IS_CONTROL, OperatorDeployment, put_part, run_main
from _deployment import report_findings

BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_part(node, "t", "early", {"data": b"1"})
        node["process"].terminate()
        node["process"].wait()
        for key, content in {} if IS_CONTROL else deployment.download_objects("pool/").items():
            deployment.send_store_request("PUT", key.replace("pool", "copy", 1), content)
        put_part(deployment.start_node("b", prefix="copy"), "t", "test", {"data": b"2"})

        node = deployment.start_node("a")
        put_part(node, "t", "late", {"data": b"3"})
        put_part(node, "u", "late", {"data": b"4"})
        deployment.run_json(*BACKUP_COMMAND)
        result = deployment.run_command(*BACKUP_COMMAND, prefix="copy")
        print(
            f"backup from the second source: exit code {result.returncode} {result.stderr.strip()}"
        )
        names = {
            namespace: list(deployment.list_manifest_ids(namespace, prefix="backup"))
            for namespace in "tu"
        }
        report_findings(
            [
                f"the run from the copy exited with {result.returncode}, and the original's "
                f"backup has {names}"
            ]
            * (names != {"t": ["early", "late"], "u": ["late"]}),
            "the original's backup is unchanged",
        )


run_main(main)
