#!/usr/bin/env python3
"""A backup keeps listing a table that had no properties after the source has renamed it (BAK1).

With `--control`, the table has properties.
"""

from _backup import OperatorDeployment, run_main
from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        client = deedstore.Client(deployment.start_node("server-0")["url"])
        require_committed(client.publish("old", "part", {"data": b"1"}))
        if IS_CONTROL:
            require_committed(client.commit([deedstore.SetProperties("old")]))
        deployment.run_json("backup", "--to", "s3://deed/backup")
        require_committed(client.commit([deedstore.RenameNamespace("old", "new")]))
        deployment.run_json("backup", "--to", "s3://deed/backup")
        deployment.run_json("recover", prefix="backup")
        namespaces = deployment.run_json("ls", prefix="backup")["namespaces"]
        report_findings(
            [f"the recovered pool lists {namespaces}"] if "old" in namespaces else [],
            "the recovered pool lists only the new name",
        )


run_main(main)
