#!/usr/bin/env python3
"""BAK9: erased data leaves the backup with the next run and an erasure there.

A node with a `memory-limit` of 256 MiB leads the backup, so an update replaces a table by an
exchange. The table is then emptied and deleted permanently in the source. After the next runs and
an erasure, no namespace of the backup may have its properties. With --control, the limit is 2 GiB.
"""

import os

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, run_main
from _backups_helpers import BACKUP_COMMAND, get_properties, put_empty_parts, send_transaction
from _deployment import report_findings

ATTRIBUTES = {"schema": "confidential"}


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        set_properties = {"type": "set_properties", "namespace": "t", "attributes": ATTRIBUTES}
        commit_mutations(node, set_properties)
        deployment.run_json(*BACKUP_COMMAND)
        limit = "2GiB" if IS_CONTROL else "256MiB"
        backup_node = deployment.start_node("backup", "--memory-limit", limit, prefix="backup")
        for namespace in ("t", ".deed-backup"):  # This only selects their leader.
            removal = {"type": "remove", "namespace": namespace, "name": "none"}
            send_transaction(backup_node, removal | {"ignore_missing": True})
        for index in range(10):
            names = [f"{index}_{number}" for number in range(250)]
            put_empty_parts(node, "t", names, attributes={"statistics": os.urandom(7500).hex()})
        deployment.run_json(*BACKUP_COMMAND)
        backup_node["process"].terminate()
        backup_node["process"].wait()
        backup_node = deployment.start_node("backup", prefix="backup")
        deployment.run_json("delete-namespace", "t", "--permanent")
        for _ in range(2):
            deployment.run_json(*BACKUP_COMMAND)
        deployment.run_json("gc", "erase", "--end-views", "--end-undo", prefix="backup")
        findings = [
            f"after the erasure, {namespace} has the properties of the deleted table"
            for namespace in deployment.run_json("ls", prefix="backup")["namespaces"]
            if (get_properties(backup_node, namespace) or {}).get("attributes") == ATTRIBUTES
        ]
        report_findings(findings, "no namespace has the properties")


run_main(main)
