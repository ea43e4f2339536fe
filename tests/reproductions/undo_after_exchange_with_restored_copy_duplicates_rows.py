"""docs/views.md: a repeated undo does not bring back parts that a writer has merged.

A drop is undone into a staging table, which is then exchanged with the table. After a merge, the
command that `deed drop` has printed is run.
"""

from _backup import OperatorDeployment, commit_mutations, run_main
from _deployment import report_findings


def create_put(name):
    return {"type": "put", "namespace": "t", "name": name, "empty": True}


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        commit_mutations(node, create_put("source"))
        before = f"--before={deployment.run_json('drop', 't')['operation_id']}"
        deployment.run_json("restore", "t", before, "--to=staging")
        deployment.run_json("exchange-namespaces", "t", "staging")
        commit_mutations(
            node, create_put("merged"), {"type": "remove", "namespace": "t", "name": "source"}
        )
        undo = deployment.run_command("restore", "t", before, "--to=t", "--keep-existing")
        names = sorted(deployment.list_manifest_ids("t"))
        summary = f"the undo exited with {undo.returncode}, and the table has {names}"
        report_findings([summary] if names != ["merged"] else [], summary)


run_main(main)
