#!/usr/bin/env python3
"""SEQ3: an import keeps the sequences of its export, and later parts get higher ones.

The prefix `a` of an export is imported. A merge replaces its parts and states the greatest of their
sequences, as docs/integrating.md advises, and a writer adds a part. The import is then repeated
for all names. With --control, the merge states no sequence.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, run_main
from _backups_helpers import create_empty_put
from _deployment import report_findings

SEQUENCES = {"a1": 10, "a2": 20, "b": 30}


def main():
    with OperatorDeployment() as deployment:
        node, export = deployment.start_node("server"), deployment.get_path("export")
        puts = (create_empty_put("s", name, sequence=value) for name, value in SEQUENCES.items())
        commit_mutations(node, *puts)
        deployment.run_json("export", "s", export)
        deployment.run_json("import", "t", export, "--prefix", "a")
        commit_mutations(
            node,
            create_empty_put("t", "merged", **({} if IS_CONTROL else {"sequence": 20})),
            *({"type": "remove", "namespace": "t", "name": name} for name in ("a1", "a2")),
        )
        commit_mutations(node, create_empty_put("t", "later"))
        deployment.run_json("import", "t", export, "--if-removed", "skip", "--first-import")
        parts = deployment.run_json("ls", "t")["parts"]
    sequences = {part["name"]: part["sequence"] for part in parts}
    summary = f"the target has the sequences {sequences}"
    report_findings([] if sequences["b"] == 30 < sequences["later"] else [summary], summary)


run_main(main)
