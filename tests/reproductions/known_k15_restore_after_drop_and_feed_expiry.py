#!/usr/bin/env python3
"""VIEW10: a restore with --keep-existing binds no part beside its merged form. Here a merge follows
the restored state, the table is then dropped, that drop is undone, and the feed expires.

With --control, the table is not dropped.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, run_main
from _backups_helpers import (
    list_names,
    merge_parts,
    open_view,
    put_empty_parts,
    report_merged_sources,
    wait_for_feed_expiry,
)


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a", "--gc-interval", "1", "--gc-retention", "3")
        put_empty_parts(node, "t", ["p1", "p2", "p3"])
        revision = open_view(deployment, "t")
        merge_parts(node, "t", "merged", "p1", "p2")
        if not IS_CONTROL:
            drop_id = commit_mutations(node, {"type": "drop", "namespace": "t"})["operation_id"]
            deployment.run_json("restore", "t", "--before", drop_id, "--to", "t", "--keep-existing")
        wait_for_feed_expiry(node, "t", revision)
        result = deployment.run_command(
            "restore", "t", "--revision", revision, "--to", "t", "--keep-existing"
        )
        report_merged_sources(result, list_names(deployment, "t"), "merged", ["p1", "p2"])


run_main(main)
