#!/usr/bin/env python3
"""VIEW10, docs/views.md (Restoring beside merges): a restore must not bind a part beside its merged
form. Here a restore without --keep-existing undoes a removal in its own table, and a merge in one
transaction commits while the restore runs.

With --control, the restore has --keep-existing.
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


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        put_empty_parts(node, "t", NAMES)
        revision = open_view(deployment, "t")
        commit_mutations(node, {"type": "remove", "namespace": "t", "name": NAMES[0]})
        restore = deployment.start_command(
            "restore", "t", "--revision", revision, "--to", "t", *["--keep-existing"] * IS_CONTROL
        )
        wait_until(
            lambda: restore.poll() is not None or list_parts(node, "t", prefix=NAMES[0]),
            "the first restored part",
        )
        check_setup(restore.poll() != 0, "the restore has finished before the merge")
        merge_parts(node, "t", "merged", *NAMES[-2:])
        result = finish_command(restore)
        report_merged_sources(result, list_names(deployment, "t"), "merged", NAMES[-2:])


run_main(main)
