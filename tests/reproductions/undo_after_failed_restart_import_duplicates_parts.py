#!/usr/bin/env python3
"""MIG6: a repeated import brings back no merged part.

A table is imported, merged and dropped. An import with --restart fails before its first part. The
operator undoes the drop instead, and later repeats the import with `--if-removed skip`.

With --control, the import with --restart is left out.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import create_source_directory, list_names, merge_parts, report_merged_sources


def main():
    with OperatorDeployment() as deployment:
        source_directory = create_source_directory(deployment, "source", ["p1", "p2", "p3"])
        deployment.run_json("import", "t", source_directory)
        merge_parts(deployment.start_node("a"), "t", "merged", "p1", "p2", "p3")
        drop_id = deployment.run_json("drop", "t")["operation_id"]
        if not IS_CONTROL:
            command = ("import", "t", source_directory, "--restart", "--prefix", "misspelled")
            check_setup(deployment.run_command(*command).returncode != 0, "the import succeeded")
        deployment.run_json("restore", "t", "--before", drop_id, "--to", "t", "--keep-existing")
        result = deployment.run_command("import", "t", source_directory, "--if-removed", "skip")
        report_merged_sources(result, list_names(deployment, "t"), "merged", ["p1", "p2", "p3"])


run_main(main)
