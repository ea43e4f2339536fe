#!/usr/bin/env python3
"""MIG6, S104: a repeated import brings back no merged part after the undo of a backup's update.

Two parts are imported, merged, backed up and dropped. The operator first restarts the original
import, which binds only one part, and drops that again. They then follow "Undoing an update" of
docs/backup.md, and later repeat the original import with `--if-removed skip`. With --control, the
abandoned restart is omitted.
"""

from _backup import IS_CONTROL, OperatorDeployment, run_main
from _backups_helpers import (
    BACKUP_COMMAND,
    create_source_directory,
    list_names,
    merge_parts,
    report_merged_sources,
)

SOURCE_NAMES = ["p1", "p2"]


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        source_directory = create_source_directory(deployment, "source", SOURCE_NAMES)
        command = ("import", "events", source_directory)
        deployment.run_json(*command)
        merge_parts(node, "events", "merged", *SOURCE_NAMES)
        deployment.run_json(*BACKUP_COMMAND)
        deployment.run_json("drop", "events", "--permanent")
        deployment.run_json(*BACKUP_COMMAND)
        if not IS_CONTROL:
            deployment.run_json(*command, "--restart", "--prefix", "p1")  # As if it was killed.
            deployment.run_json("drop", "events")
        view_id = deployment.run_json("view", "ls", "events", prefix="backup")["views"][0][
            "view_id"
        ]
        export_directory = deployment.get_path("export")
        deployment.run_json(
            "export", "events", export_directory, "--view", view_id, prefix="backup"
        )
        deployment.run_json("import", "events", export_directory, "--restart")
        result = deployment.run_command(*command, "--if-removed", "skip")
        report_merged_sources(result, list_names(deployment, "events"), "merged", SOURCE_NAMES)


run_main(main)
