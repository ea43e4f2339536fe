#!/usr/bin/env python3
"""docs/tables.md (Deleting a namespace): a restore and an import "both fail if the target's
properties have other attributes". Here a table without properties is exported, deleted, and
created again with a schema. The restore of its state is refused, and then the export is imported.

With --control, the exported table has properties without attributes.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, commit_mutations, run_main
from _backups_helpers import describe_result, list_names, put_empty_parts
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_empty_parts(node, "t", ["old"])
        set_properties = {"type": "set_properties", "namespace": "t"}
        if IS_CONTROL:
            commit_mutations(node, set_properties)
        output_directory = deployment.get_path("export")
        deployment.run_json("export", "t", output_directory)
        deletion = commit_mutations(node, {"type": "delete_namespace", "namespace": "t"})
        commit_mutations(node, set_properties | {"attributes": {"schema": "2"}})
        restore = deployment.run_command(
            "restore", "t", "--before", deletion["operation_id"], "--to", "t"
        )
        check_setup("other attributes" in restore.stderr, describe_result(restore))
        result = deployment.run_command("import", "t", output_directory)
        names = list_names(deployment, "t")
        finding = f"{describe_result(result)}, and {names} are under the newer schema"
        report_findings([finding] * bool(names), describe_result(result))


run_main(main)
