"""Two drops hold the same rows if an earlier state was restored between them, and both are undone.

The first drop has a merged part, and the second has its restored source.
"""

import json

from _backup import OperatorDeployment, commit_mutations, run_main
from _deployment import report_findings, send_request


def create_put(name):
    return {"type": "put", "namespace": "t", "name": name, "empty": True}


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        commit_mutations(node, create_put("source"))
        view = json.loads(send_request(node["url"], "POST", "/v1/namespaces/t/views")[1])
        commit_mutations(
            node, create_put("merged"), {"type": "remove", "namespace": "t", "name": "source"}
        )
        drop_ids = [deployment.run_json("drop", "t")["operation_id"]]
        deployment.run_json("restore", "t", f"--revision={view['revision']}", "--to=t")
        drop_ids.append(deployment.run_json("drop", "t")["operation_id"])
        exit_codes = [
            deployment.run_command(
                "restore", "t", f"--before={drop_id}", "--to=t", "--keep-existing"
            ).returncode
            for drop_id in drop_ids
        ]
        names = sorted(deployment.list_manifest_ids("t"))
        summary = f"the undos exited with {exit_codes}, and the table has {names}"
        report_findings([summary] if names != ["merged"] else [], summary)


run_main(main)
