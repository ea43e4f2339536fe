#!/usr/bin/env python3
"""docs/migration.md, "Repeating an import" (MIG1, SEQ3): a live table moves in three steps.

The source merges two parts between its two exports, and the output states the greatest sequence of
its sources, as docs/integrating.md advises. Step 2 imports the second export with --overwrite, and
then removes the parts that the source has dropped. With --control, that removal comes first.
"""

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    list_parts,
    run_main,
)
from _backups_helpers import create_empty_put, describe_result, put_empty_parts
from _deployment import report_findings


def list_sequences(node, namespace):
    return {part["name"]: part["sequence"] for part in list_parts(node, namespace)}


def create_removals(namespace):
    return [{"type": "remove", "namespace": namespace, "name": name} for name in ("p1", "p2")]


def main():
    with OperatorDeployment() as deployment:
        node, findings = deployment.start_node("server"), []
        put_empty_parts(node, "source", ["p1", "p2", "p3"])
        deployment.run_json("export", "source", deployment.get_path("first"))
        deployment.run_json("import", "target", deployment.get_path("first"))
        sequence = list_sequences(node, "source")["p2"]
        output = create_empty_put("source", "p1_2", sequence=sequence)
        commit_mutations(node, output, *create_removals("source"))
        put_empty_parts(node, "source", ["p4"])
        deployment.run_json("export", "source", deployment.get_path("second"))
        if IS_CONTROL:
            commit_mutations(node, *create_removals("target"))
        command = ("import", "target", deployment.get_path("second"), "--overwrite")
        result = deployment.run_command(*command)
        if result.returncode != 0:
            check_setup("--allow-reorder" in result.stderr, result.stderr)
            findings.append(f"step 2 has {describe_result(result)}")
            deployment.run_json(*command, "--allow-reorder")
        if not IS_CONTROL:
            commit_mutations(node, *create_removals("target"))
        expected, actual = list_sequences(node, "source"), list_sequences(node, "target")
    if sorted(expected, key=expected.get) != sorted(actual, key=actual.get):
        findings.append(f"the source has the sequences {expected}, and the target {actual}")
    report_findings(findings, f"the target has the sequences {actual}")


run_main(main)
