#!/usr/bin/env python3
"""A refused `deed backup --adopt` of an older copy makes the backup refuse its original source.

The run stores the copy's address in the claim before it checks the marker. The control runs the
copy's backup without --adopt.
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
        for key, content in deployment.download_objects("pool/").items():
            deployment.send_store_request("PUT", "copy/" + key.removeprefix("pool/"), content)
        publish_part("late")
        deployment.run_json(*BACKUP_COMMAND)
        options = () if IS_CONTROL else ("--adopt",)
        refused = deployment.run_command(*BACKUP_COMMAND, *options, prefix="copy")
        print(f"from the copy: exit code {refused.returncode} {refused.stderr.strip()}")
        check_setup(refused.returncode == 1, "the older copy was not refused")
        result = deployment.run_command(*BACKUP_COMMAND)
        report_findings(
            [f"the original's run exits with {result.returncode}: {result.stderr.strip()}"]
            * (result.returncode != 0),
            "the refused run has changed nothing",
        )


run_main(main)
