#!/usr/bin/env python3
"""MIG1, MIG6: an import can be repeated, and then brings back no merged part. Here a table with two
sources is dropped and imported again. The second source is imported with --restart if that works,
and otherwise with the `--if-removed` that docs/migration.md names. That command is repeated after
a merge, as after a kill.

With --control, the table has only that source.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import create_source_directory, list_names, merge_parts, report_merged_sources


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        other_directories = [create_source_directory(deployment, "first", ["a1"])] * (
            not IS_CONTROL
        )
        source_directory = create_source_directory(deployment, "second", ["p1", "p2", "p3"])
        for directory in (*other_directories, source_directory):
            deployment.run_json("import", "t", directory)
        deployment.run_json("drop", "t")
        for directory in other_directories:
            deployment.run_json("import", "t", directory, "--restart")
        for options in (["--restart"], ["--if-removed", "import-once"], ["--if-removed", "import"]):
            command = ("import", "t", source_directory, *options)
            if deployment.run_command(*command).returncode == 0:
                break
        check_setup("p1" in list_names(deployment, "t"), "no import has bound the second source")
        print(f"the second source needs {options}")
        merge_parts(node, "t", "merged", "p1", "p2")
        result = deployment.run_command(*command)
        report_merged_sources(result, list_names(deployment, "t"), "merged", ["p1", "p2"])


run_main(main)
