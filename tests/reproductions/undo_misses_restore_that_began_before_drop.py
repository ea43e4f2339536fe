#!/usr/bin/env python3
"""VIEW10, docs/views.md (Restoring beside merges): a drop is undone beside other parts only if the
namespace has had no restore since. Here the output of a merge is dropped while a restore runs,
which then binds the sources of that merge.

With --control, the restore starts after the drop.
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
    describe_result,
    list_names,
    merge_parts,
    open_view,
    put_empty_parts,
    report_merged_sources,
)
from _deployment import wait_until

NAMES = [f"p{index:05}" for index in range(30_000)]
DROP = {"type": "drop", "namespace": "t", "prefix": "merged/"}


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        put_empty_parts(node, "t", NAMES)
        revision = open_view(deployment, "t")
        merge_parts(node, "t", "merged/1", *NAMES[-2:])
        drop = commit_mutations(node, DROP) if IS_CONTROL else None
        restore = deployment.start_command(
            "restore", "t", "--revision", revision, "--to", "t", "--keep-existing"
        )
        wait_until(lambda: list_parts(node, ".deed-restore"), "the start of the restore")
        drop = drop or commit_mutations(node, DROP)
        result = finish_command(restore)
        check_setup(
            result.returncode == 0 or "precondition_failed" in result.stderr,
            f"the restore ended with {describe_result(result)}",
        )
        print(f"The restore ended with {describe_result(result)}")
        undo_options = ("--before", drop["operation_id"], "--prefix", "merged/", "--keep-existing")
        result = deployment.run_command("restore", "t", "--to", "t", *undo_options)
        report_merged_sources(result, list_names(deployment, "t"), "merged/1", NAMES[-2:])


run_main(main)
