#!/usr/bin/env python3
"""BAK5 and docs/backup.md (Recovery): "To keep the backup, pass --keep-backup, run `deed backup`
from the backup to another bucket, and recover that one". Namespaces keep their import markers.

An imported table grows until an update replaces it by an exchange, because its snapshot exceeds the
`--memory-limit 256MiB` of the backup's node. With --control, that limit is 2 GiB.
"""

import os

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import (
    BACKUP_COMMAND,
    create_source_directory,
    describe_result,
    get_led_namespaces,
    get_properties,
    list_names,
    merge_parts,
)
from _deployment import report_findings, wait_until
from _leads_helpers import fill_table


def list_import_markers(deployment, prefix):
    return {
        name for name in list_names(deployment, "~deed-import", prefix) if "/table-" not in name
    }


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("source")
        source_directory = create_source_directory(deployment, "files", ["p1", "p2", "p3"])
        deployment.run_json("import", "table", source_directory)
        merge_parts(node, "table", "merged", "p1", "p2")
        deployment.run_json(*BACKUP_COMMAND)
        options = ("--memory-limit", "2GiB" if IS_CONTROL else "256MiB", "--gc-interval", "2")
        backup_node = deployment.start_node("backup", *options, prefix="backup")
        deployment.run_json(*BACKUP_COMMAND)
        # The node does not always lead the snapshot. An exchange gives the table properties.
        for round_index in range(4):
            wait_until(lambda: "table" in get_led_namespaces(backup_node), "the takeover", 100)
            for index in range(16):
                attributes = {"columns": os.urandom(1000).hex()}
                name_prefix = f"part_{round_index}_{index}_"
                fill_table(node, "table", 1000, name_prefix, attributes=attributes)
            deployment.run_json(*BACKUP_COMMAND)
            if IS_CONTROL or get_properties(backup_node, "table") is not None:
                break
        else:
            check_setup(False, "no update has used an exchange")
        deployment.run_json("recover", "--keep-backup", prefix="backup")
        deployment.run_json("backup", "--to", "s3://deed/second", prefix="backup")
        deployment.run_json("recover", prefix="second")
        counts = [len(list_import_markers(deployment, p)) for p in ("pool", "backup", "second")]
        print("import markers in the source, the backup and the recovered pool:", counts)
        create_source_directory(deployment, "files", ["p4"])
        command = ("import", "table", source_directory, "--if-removed", "skip")
        result = deployment.run_command(*command, prefix="second")
        print(describe_result(result))
        finding = (
            f"the recovered pool has {counts[2]} of {counts[0]} import markers, and the repeated "
            f"import exits with {result.returncode}"
        )
        is_wrong = counts[2] != counts[0] or result.returncode != 0
        report_findings([finding] * is_wrong, "the recovered pool has all import markers")


run_main(main)
