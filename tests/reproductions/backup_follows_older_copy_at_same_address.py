#!/usr/bin/env python3
"""BAK4: a backup must not lose parts because its source was replaced by an older copy of itself.

The pool is stopped and restored from a copy of its objects, under the same URL and endpoint. With
--control, that copy is made after the latest run, so it has everything that the backup has.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, put_part, run_main
from _deployment import report_findings

BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")


def main():
    with OperatorDeployment() as deployment:

        def publish_part(name):
            node = deployment.start_node("a")
            put_part(node, "t", name, {"data": name.encode()})
            node["process"].terminate()
            node["process"].wait()

        publish_part("early")
        deployment.run_json(*BACKUP_COMMAND)
        objects = deployment.download_objects("pool/")
        publish_part("late")
        deployment.run_json(*BACKUP_COMMAND)
        if IS_CONTROL:
            objects = deployment.download_objects("pool/")

        for key in deployment.list_keys("pool/"):
            deployment.send_store_request("DELETE", key)
        for key, content in objects.items():
            deployment.send_store_request("PUT", key, content)
        publish_part("test")
        result = deployment.run_command(*BACKUP_COMMAND)
        print(f"backup from the copy: exit code {result.returncode} {result.stderr.strip()}")
        check_setup(result.returncode == 0 or not IS_CONTROL, "the complete copy was refused")
        names = list(deployment.list_manifest_ids("t", prefix="backup"))
        report_findings(
            [f"the run from the copy exited with {result.returncode}, and the backup has {names}"]
            * ("late" not in names),
            "the backup keeps the original's later part",
        )


run_main(main)
