#!/usr/bin/env python3
"""VIEW10, docs/views.md (Restoring beside merges): if the source was renamed since a state, its
absent parts come back only if the target has no part that the state lacks. Here a restore with
--keep-existing undoes a removal in a renamed table, and a merge in one transaction commits while
the restore runs.

With --control, the table is not renamed.
"""

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    finish_command,
    list_parts,
    run_main,
)
from _backups_helpers import (
    list_names,
    merge_parts,
    open_view,
    put_empty_parts,
    report_merged_sources,
)
from _deployment import wait_until

NAMES = [f"p{index:05}" for index in range(30_000)]
TARGET = "t" if IS_CONTROL else "renamed"


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        put_empty_parts(node, "t", NAMES)
        revision = open_view(deployment, "t")
        commit_mutations(node, {"type": "remove", "namespace": "t", "name": NAMES[0]})
        if not IS_CONTROL:
            rename = {"type": "rename_namespace", "namespace": "t", "to_namespace": TARGET}
            commit_mutations(node, rename)
        restore = deployment.start_command(
            "restore", "t", "--revision", revision, "--to", TARGET, "--keep-existing"
        )
        wait_until(
            lambda: restore.poll() is not None or list_parts(node, TARGET, prefix=NAMES[0]),
            "the first restored part",
        )
        check_setup(restore.poll() != 0, "the restore has finished before the merge")
        merge_parts(node, TARGET, "merged", *NAMES[-2:])
        result = finish_command(restore)
        report_merged_sources(result, list_names(deployment, TARGET), "merged", NAMES[-2:])


run_main(main)
