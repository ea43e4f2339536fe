#!/usr/bin/env python3
"""VIEW10, docs/views.md (Restoring beside merges): a drop is undone beside other parts only if the
namespace has had no restore since. Here that restore has finished and is never repeated, so the
operator frees `.deed-restore` as the same page describes.

With --control, the records remain.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, run_main
from _backups_helpers import (
    list_names,
    merge_parts,
    open_view,
    put_empty_parts,
    report_merged_sources,
)

SOURCE_NAMES = ["a", "b"]


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_empty_parts(node, "t", SOURCE_NAMES)
        revision = open_view(deployment, "t")
        merge_parts(node, "t", "merged", *SOURCE_NAMES)
        drop = commit_mutations(node, {"type": "drop", "namespace": "t"})
        deployment.run_json("restore", "t", "--revision", revision, "--to", "t")
        if not IS_CONTROL:
            deployment.run_json("drop", ".deed-restore", "--permanent")
        result = deployment.run_command(
            "restore", "t", "--before", drop["operation_id"], "--to", "t", "--keep-existing"
        )
        report_merged_sources(result, list_names(deployment, "t"), "merged", SOURCE_NAMES)


run_main(main)
