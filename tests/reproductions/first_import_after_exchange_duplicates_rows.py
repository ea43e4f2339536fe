#!/usr/bin/env python3
"""docs/migration.md, Repeating an import, and S104: `--first-import` is safe after an exchange.

A table is imported and merged, and is renamed to `saved`. A new attempt imports the first prefix
with --restart, and is abandoned: an exchange brings the saved table back. The operator then
imports a new part of the source with `--first-import --if-removed skip`. With --control, there is
no attempt with --restart. The import may refuse the merged names, but must bind the new part.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, commit_mutations, run_main
from _backups_helpers import (
    create_empty_put,
    create_source_directory,
    list_names,
    merge_parts,
    report_merged_sources,
)

SOURCE_NAMES = ["a1", "b1", "b2"]


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        source = create_source_directory(deployment, "source", SOURCE_NAMES)
        deployment.run_json("import", "table", source)
        merge_parts(node, "table", "merged", *SOURCE_NAMES)
        deployment.run_json("rename-namespace", "table", "saved")
        if IS_CONTROL:
            deployment.run_json("set-properties", "table")
            commit_mutations(node, create_empty_put("table", "other"))
        else:
            deployment.run_json("import", "table", source, "--restart", "--prefix", "a")
        deployment.run_json("exchange-namespaces", "table", "saved")
        create_source_directory(deployment, "source", ["c1"])
        options = ("--first-import", "--if-removed", "skip")
        result = deployment.run_command("import", "table", source, *options)
        check_setup("c1" in list_names(deployment, "table"), "the new part is absent")
        if result.returncode != 0:
            check_setup("--prefix" in result.stderr, "the refusal does not name --prefix")
            deployment.run_json("import", "table", source, *options, "--prefix", "c")
        report_merged_sources(result, list_names(deployment, "table"), "merged", SOURCE_NAMES)


run_main(main)
