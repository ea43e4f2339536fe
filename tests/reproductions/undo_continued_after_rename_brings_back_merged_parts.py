#!/usr/bin/env python3
"""VIEW8, NS8: the repetition of an interrupted restore brings back no merged part, and
docs/tables.md says to undo an earlier drop of a renamed table with `--to NEW --keep-existing`.
Here the undo of a drop is killed, two of its parts are merged, and the table is renamed.

With --control, the table is not renamed.
"""

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    list_parts,
    run_main,
)
from _backups_helpers import list_names, merge_parts, put_empty_parts, report_merged_sources
from _deployment import wait_until

NAMES = [f"p{index:05}" for index in range(10_000)]
TARGET = "t" if IS_CONTROL else "renamed"


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        put_empty_parts(node, "t", NAMES)
        drop_id = commit_mutations(node, {"type": "drop", "namespace": "t"})["operation_id"]
        undo_command = ("restore", "t", "--before", drop_id, "--keep-existing", "--to")
        undo = deployment.start_command(*undo_command, "t")
        wait_until(lambda: list_parts(node, "t", prefix=NAMES[0]), "the first restored part")
        undo.kill()
        check_setup(undo.wait() != 0, "the undo has finished before the kill")
        merge_parts(node, "t", "merged", *NAMES[:2])
        if not IS_CONTROL:
            rename = {"type": "rename_namespace", "namespace": "t", "to_namespace": TARGET}
            commit_mutations(node, rename)
        result = deployment.run_command(*undo_command, TARGET)
        report_merged_sources(result, list_names(deployment, TARGET), "merged", NAMES[:2])


run_main(main)
