#!/usr/bin/env python3
"""MIG4: an export that exits with 0 has one instant of its table. A finished export of an earlier
instant must be refused. Here the table's properties change between two exports into one directory.

With --control, the same transaction also binds a part.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, put_part, run_main
from _backups_helpers import create_empty_put, describe_result, get_properties
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        change = {"type": "set_properties", "namespace": "t", "overwrite": True}
        commit_mutations(node, change | {"attributes": {"schema": "id UInt32"}})
        put_part(node, "t", "p1", {"data": b"rows"})
        output_directory = deployment.get_path("export")
        deployment.run_json("export", "t", output_directory)
        expected = {"schema": "user_id UInt32"}
        commit_mutations(
            node, change | {"attributes": expected}, *[create_empty_put("t", "p2")] * IS_CONTROL
        )
        result = deployment.run_command("export", "t", output_directory)
        if result.returncode != 0:
            report_findings([], f"the second export has {describe_result(result)}")
        deployment.run_json("import", "copy", output_directory)
        actual = get_properties(node, "copy")["attributes"]
        finding = f"the second export exited with 0, and has {actual} instead of {expected}"
        report_findings([finding] * (actual != expected), "the export has the current properties")


run_main(main)
