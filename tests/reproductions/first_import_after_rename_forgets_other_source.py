#!/usr/bin/env python3
"""MIG6: a repeated import brings back no merged part. Here a source is imported into `t_new`, which
is renamed to `t`. No imported part has been removed, so a second source is imported with
--first-import, as docs/migration.md says. After a merge, the first import is repeated.

With --control, the second source is not imported.
"""

from _backup import IS_CONTROL, OperatorDeployment, run_main
from _backups_helpers import create_source_directory, list_names, merge_parts, report_merged_sources

SOURCE_NAMES = ["a1", "a2"]


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        source_directory = create_source_directory(deployment, "first", SOURCE_NAMES)
        deployment.run_json("import", "t_new", source_directory)
        deployment.run_json("rename-namespace", "t_new", "t")
        if not IS_CONTROL:
            second_directory = create_source_directory(deployment, "second", ["b1"])
            deployment.run_json("import", "t", second_directory, "--first-import")
        merge_parts(node, "t", "merged", *SOURCE_NAMES)
        result = deployment.run_command("import", "t", source_directory, "--if-removed", "skip")
        report_merged_sources(result, list_names(deployment, "t"), "merged", SOURCE_NAMES)


run_main(main)
