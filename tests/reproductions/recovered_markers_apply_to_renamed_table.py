#!/usr/bin/env python3
"""MIG6: a repeated import brings back no merged part, also in a recovered backup.

`t` is imported and dropped, and the pool is backed up and recovered. There, its replacement is
imported into `t_new`, merged, and renamed to `t`. Then that import is repeated into `t`.

With --control, the same steps run in the source pool.
"""

from _backup import IS_CONTROL, OperatorDeployment, run_main
from _backups_helpers import (
    BACKUP_COMMAND,
    create_source_directory,
    list_names,
    merge_parts,
    report_merged_sources,
)


def main():
    with OperatorDeployment() as deployment:
        deployment.run_json("import", "t", create_source_directory(deployment, "old", ["old"]))
        deployment.run_json("drop", "t")
        deployment.run_json(*BACKUP_COMMAND)
        deployment.run_json("recover", prefix="backup")
        prefix = "pool" if IS_CONTROL else "backup"
        source_directory = create_source_directory(deployment, "new", ["p1", "p2", "p3"])
        # The first part that the import binds, p1, must remain.
        command = ("import", "t_new", source_directory, "--concurrency", "1")
        deployment.run_json(*command, prefix=prefix)
        merge_parts(deployment.start_node("a", prefix=prefix), "t_new", "merged", "p2", "p3")
        deployment.run_json("rename-namespace", "t_new", "t", prefix=prefix)
        command = ("import", "t", source_directory, "--if-removed", "skip")
        result = deployment.run_command(*command, prefix=prefix)
        report_merged_sources(result, list_names(deployment, "t", prefix), "merged", ["p2", "p3"])


run_main(main)
