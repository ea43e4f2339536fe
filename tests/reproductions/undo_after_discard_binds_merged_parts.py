#!/usr/bin/env python3
"""S175, VIEW8: an undo binds no part beside its merged form.

A drop is undone, and two of its parts are merged. The segment of the undo is then damaged, and a
repair discards it. The operator repeats the undo, without --restart, to get the other part back.

With --other-state, the lost segment has the restore of an earlier view, and the undo runs once.
With --control, no segment is damaged.
"""

import sys

from _backup import IS_CONTROL, OperatorDeployment, check_setup, commit_mutations, run_main
from _backups_helpers import (
    list_names,
    merge_parts,
    open_view,
    put_empty_parts,
    report_merged_sources,
)
from _repair_helpers import list_slot_keys

HAS_OTHER_STATE = "--other-state" in sys.argv


def binds_part(deployment, key, name):
    result = deployment.run_json("inspect", key.removeprefix("pool/"))
    return any(
        part["name"] == name
        for change in result["metadata"].get("changes", [])
        for part in change["added"]
    )


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_empty_parts(node, "t", ["p1", "p2", "p3"])
        revision = open_view(deployment, "t")
        if HAS_OTHER_STATE:
            merge_parts(node, "t", "first_merge", "p1", "p2")
        drop_id = commit_mutations(node, {"type": "drop", "namespace": "t"})["operation_id"]
        undo = ("restore", "t", "--before", drop_id, "--to", "t", "--keep-existing")
        earlier_keys = list_slot_keys(deployment)
        restore = ("restore", "t", "--revision", revision, "--to", "t")
        deployment.run_json(*(restore if HAS_OTHER_STATE else undo), "--node", node["url"])
        keys = [
            k for k in list_slot_keys(deployment) - earlier_keys if binds_part(deployment, k, "p1")
        ]
        check_setup(len(keys) == 1, f"{len(keys)} segments bind p1")
        merge_parts(node, "t", "merged", "p1", "p2")
        node["process"].kill()
        node["process"].wait()
        if not IS_CONTROL:
            deployment.send_store_request("DELETE", keys[0])
        result = deployment.run_command("repair", "--discard-lost", "--timeout", "2")
        if "--divide-transactions" in result.stderr:
            print("the repair needs --divide-transactions")
            deployment.run_json(
                "repair", "--discard-lost", "--divide-transactions", "--timeout", "2"
            )
        print("after the repair:", list_names(deployment, "t"))
        result = deployment.run_command(*undo)
        sources = ["first_merge"] if HAS_OTHER_STATE else ["p1", "p2"]
        report_merged_sources(result, list_names(deployment, "t"), "merged", sources)


run_main(main)
