#!/usr/bin/env python3
"""BAK6: the export of a view of the backup and an import undo a mistaken update. Here the mistake
is the permanent deletion of a table without properties, and the commands are those of
docs/backup.md, Undoing an update.

With --control, the mistake is a permanent drop.
"""

from _backup import IS_CONTROL, OperatorDeployment, put_part, run_main
from _backups_helpers import BACKUP_COMMAND, describe_result, list_names
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        put_part(deployment.start_node("a"), "t", "p", {"data": b"rows"})
        deployment.run_json(*BACKUP_COMMAND)
        deployment.run_json("drop" if IS_CONTROL else "delete-namespace", "t", "--permanent")
        deployment.run_json(*BACKUP_COMMAND)
        view_id = deployment.run_json("view", "ls", "t", prefix="backup")["views"][0]["view_id"]
        output_directory = deployment.get_path("export")
        deployment.run_json("export", "t", output_directory, "--view", view_id, prefix="backup")
        result = deployment.run_command("import", "t", output_directory, "--restart")
        names = list_names(deployment, "t")
        summary = f"the import has {describe_result(result)}, and the table has {names}"
        report_findings([summary] * (names != ["p"]), summary)


run_main(main)
