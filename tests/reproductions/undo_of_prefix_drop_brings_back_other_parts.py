#!/usr/bin/env python3
"""VIEW3: the undo of a drop restores the dropped parts, and duplicates no others.

A program drops the prefix "2026_", and a writer then merges two parts of "2027_". The operator
runs the command that docs/views.md gives for a program's drop. With --control, it has --prefix.
"""

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    commit_mutations,
    list_parts,
    put_parts,
    run_main,
)
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        put_parts(node, "table", {name: {"data": b"1"} for name in ("2026_1", "2027_1", "2027_2")})
        drop = commit_mutations(node, {"type": "drop", "namespace": "table", "prefix": "2026_"})
        merge = {"sources": [{"name": "2027_1"}, {"name": "2027_2"}], "to_name": "2027_merged"}
        commit_mutations(node, {"type": "concatenate", "namespace": "table", **merge})
        arguments = ["--before", drop["operation_id"], "--to", "table", "--keep-existing"]
        arguments += ["--prefix", "2026_"] * IS_CONTROL
        result = deployment.run_command("restore", "table", *arguments)
        names = [part["name"] for part in list_parts(node, "table")]
    summary = f"the undo exited with {result.returncode}, and the table has {names}"
    report_findings([summary] * ("2027_1" in names), summary)


run_main(main)
