#!/usr/bin/env python3
"""docs/tables.md: a copy adds one offset to all its sequences (SEQ3).

Two prefixes of a table have an export each. Only the second repeats a sequence of the target, and
it has the older part. With --control, one export has both prefixes. The second import may be
refused if it binds nothing, and if the ways out that it names work.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, list_parts, put_part, run_main
from _deployment import report_findings


def list_sequences(node, namespace):
    return {part["name"]: part["sequence"] for part in list_parts(node, namespace)}


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        for namespace, name in (("s", "p_old"), ("s", "p_new"), ("t", "own")):
            put_part(node, namespace, name, {"data": b"rows"})
        for prefix in ["p_"] if IS_CONTROL else ["p_new", "p_old"]:
            deployment.run_json("export", "s", deployment.get_path(prefix), "--prefix", prefix)
            result = deployment.run_command(
                "import", "t", deployment.get_path(prefix), "--first-import"
            )
        sequences = list_sequences(node, "t")
        if result.returncode != 0:
            check_setup("--allow-reorder" in result.stderr, result.stderr)
            check_setup(set(sequences) == {"own", "p_new"}, f"the target has {sequences}")
            deployment.run_json("import", "t", deployment.get_path("p_old"), "--allow-reorder")
            sequences = list_sequences(node, "t")
            check_setup(len(set(sequences.values())) == 3, f"the target has {sequences}")
            for prefix in ("p_new", "p_old"):
                deployment.run_json("import", "empty", deployment.get_path(prefix))
            sequences = list_sequences(node, "empty")
    summary = f"the target has the sequences {sequences}"
    report_findings([summary] * (sequences["p_old"] > sequences["p_new"]), summary)


run_main(main)
