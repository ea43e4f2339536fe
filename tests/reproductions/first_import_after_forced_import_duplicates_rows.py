#!/usr/bin/env python3
"""MIG6, S104: `--first-import` brings back no merged part in the cases that the manual calls safe.

A table has one part of another writer. An import fails there, and its error offers `--first-import`
or `--if-removed import`. The operator passes the second before any merge. The imported parts are
then merged, and the import is repeated with `--if-removed skip`. Its error recommends
`--first-import` under conditions that all hold. With --control, the first run has `--first-import`.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import (
    create_source_directory,
    describe_result,
    list_names,
    merge_parts,
    put_empty_parts,
    report_merged_sources,
)

SOURCE_NAMES = ["p1", "p2"]


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        source_directory = create_source_directory(deployment, "source", SOURCE_NAMES)
        put_empty_parts(node, "events", ["insert"])
        command = ("import", "events", source_directory)
        result = deployment.run_command(*command)
        check_setup(result.returncode == 1, f"the first import has {describe_result(result)}")
        options = ["--first-import"] if IS_CONTROL else ["--if-removed", "import"]
        deployment.run_json(*command, *options)
        merge_parts(node, "events", "merged", *SOURCE_NAMES)
        result = deployment.run_command(*command, "--if-removed", "skip")
        if "--first-import" in result.stderr:
            print(describe_result(result))
            result = deployment.run_command(*command, "--if-removed", "skip", "--first-import")
        report_merged_sources(result, list_names(deployment, "events"), "merged", SOURCE_NAMES)


run_main(main)
