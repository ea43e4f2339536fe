#!/usr/bin/env python3
"""BAK4: a backup refuses a copy of its pool in another store, also if the copy has kept the
modification times.

The second store serves a copy of the first store's disk. With --control, it gets the objects by
PUT.
"""

import subprocess
import time

from _backup import IS_CONTROL, OperatorDeployment, put_part, run_main
from _deployment import Deployment, report_findings, wait_until


def main():
    with OperatorDeployment() as deployment:
        backup_endpoint = deployment.endpoint
        backup_command = ("backup", "--to", "s3://deed/backup", "--to-endpoint", backup_endpoint)

        def start_store(name):
            store = Deployment.start_process(
                deployment,
                [
                    "deed-emulator",
                    "--listen",
                    "127.0.0.1:0",
                    "--latency",
                    "none",
                    "--data-dir",
                    deployment.get_path(name),
                ],
            )
            deployment.endpoint = store["endpoint"]
            return store

        def publish_parts(*names):
            node = deployment.start_node("a")
            for name in names:
                put_part(node, "t", name, {"data": name.encode()})
            node["process"].terminate()
            node["process"].wait()

        start_store("original")
        publish_parts("early")
        next_second = int(time.time()) + 1  # The resolution of LastModified.
        wait_until(lambda: time.time() > next_second, "the next second")
        objects = deployment.download_objects("pool/") if IS_CONTROL else {}
        if not IS_CONTROL:
            subprocess.run(
                ["cp", "-r", deployment.get_path("original"), deployment.get_path("copy")],
                check=True,
            )
        publish_parts("late")
        deployment.run_json(*backup_command)

        start_store("copy")
        for key, content in objects.items():
            deployment.send_store_request("PUT", key, content)
        publish_parts("test")
        result = deployment.run_command(*backup_command)
        print(f"backup from the copy: exit code {result.returncode} {result.stderr.strip()}")
        deployment.endpoint = backup_endpoint
        names = list(deployment.list_manifest_ids("t", prefix="backup"))
        report_findings(
            [
                f"the run from the copy exited with {result.returncode}, and the original's "
                f"backup has {names}"
            ]
            * (names != ["early", "late"]),
            "the original's backup is unchanged",
        )


run_main(main)
