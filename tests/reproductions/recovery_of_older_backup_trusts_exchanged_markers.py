#!/usr/bin/env python3
"""MIG6: a repeated import brings back no merged part, "also in a recovered backup". Here 0.5.0
reloads a table through an exchange, merges two parts, and writes a backup. The current release
recovers that backup, and repeats the import.

With --control, the current release writes the backup. It needs the build of 0.5.0 in
build/release-0.5.
"""

import _backup
import _deployment
from _backup import IS_CONTROL, OperatorDeployment, run_main
from _backups_helpers import (
    BACKUP_COMMAND,
    create_source_directory,
    list_names,
    merge_parts,
    report_merged_sources,
    stop_node,
)
from _deployment import BIN_DIRECTORY
from _leads_helpers import select_previous_release


def main():
    older_directory = select_previous_release("release-0.5", "0.5.0").parent
    with OperatorDeployment() as deployment:
        if not IS_CONTROL:
            _backup.BIN_DIRECTORY = _deployment.BIN_DIRECTORY = older_directory
        node = deployment.start_node("a")
        deployment.run_json("import", "t", create_source_directory(deployment, "old", ["old"]))
        source_directory = create_source_directory(deployment, "new", ["p1", "p2", "p3"])
        deployment.run_json("import", "t_new", source_directory)
        deployment.run_json("exchange-namespaces", "t", "t_new")
        merge_parts(node, "t", "merged", "p1", "p2")
        deployment.run_json(*BACKUP_COMMAND)
        stop_node(node)
        _backup.BIN_DIRECTORY = _deployment.BIN_DIRECTORY = BIN_DIRECTORY
        deployment.run_json("recover", prefix="backup")
        result = deployment.run_command(
            "import", "t", source_directory, "--if-removed", "skip", prefix="backup"
        )
        report_merged_sources(result, list_names(deployment, "t", "backup"), "merged", ["p1", "p2"])


run_main(main)
