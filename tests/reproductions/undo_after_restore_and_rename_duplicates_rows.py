"""docs/views.md: a drop is not undone beside the restore of another state.

The table is renamed between that restore and the undo. With --control, it is not renamed.
"""

import json

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, run_main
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
        drop_id = deployment.run_json("drop", "t")["operation_id"]
        deployment.run_json("restore", "t", f"--revision={view['revision']}", "--to=t")
        target = "t" if IS_CONTROL else "renamed"
        if not IS_CONTROL:
            deployment.run_json("rename-namespace", "t", target)
        undo = deployment.run_command(
            "restore", "t", f"--before={drop_id}", f"--to={target}", "--keep-existing"
        )
        names = sorted(deployment.list_manifest_ids(target))
        summary = f"the undo exited with {undo.returncode}, and the table has {names}"
        report_findings([summary] if names != ["source"] else [], summary)


run_main(main)
