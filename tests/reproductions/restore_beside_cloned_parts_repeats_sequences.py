#!/usr/bin/env python3
"""docs/tables.md: sequences are unique within a namespace (SEQ1, S151).

Two parts of a view are cloned into a new table under their names, which gives them new sequences.
A restore without options then binds the other parts of that view there. With --control, those two
parts arrive by a restore of their prefix, which keeps their sequences.
"""

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    commit_mutations,
    list_parts,
    put_part,
    run_main,
)
from _backups_helpers import describe_result, open_view
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        names = ["202701/a", "202701/b", "202702/a", "202702/b"]
        for name in names:
            put_part(node, "events", name, {"data": name.encode()})
        restore = (
            "restore",
            "events",
            "--revision",
            open_view(deployment, "events"),
            "--to",
            "copy",
        )
        if IS_CONTROL:
            deployment.run_json(*restore, "--prefix", "202702/")
        else:
            clone = {"type": "clone", "namespace": "events", "to_namespace": "copy"}
            for name in names[2:]:
                commit_mutations(node, clone | {"name": name, "to_name": name})
        result = deployment.run_command(*restore)
        sequences = {part["name"]: part["sequence"] for part in list_parts(node, "copy")}
        has_repetition = len(set(sequences.values())) < len(sequences)
        report_findings(
            [f"the restore got {describe_result(result)}, and the sequences are {sequences}"]
            * has_repetition,
            f"the sequences are {sequences}",
        )


run_main(main)
