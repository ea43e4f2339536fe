#!/usr/bin/env python3
"""docs/views.md: a repetition of a restore brings back no merged part (VIEW8, S175).

The undo of one partition binds two parts, which are then merged. The segments with that progress in
`.deed-restore` are lost, whereas the table's log is intact. After the repair, the undo of the whole
drop follows. With --control, no segment is lost.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import (
    get_led_namespaces,
    list_names,
    merge_parts,
    put_empty_parts,
    report_merged_sources,
)
from _repair_helpers import list_slot_keys

RECORD_NAMESPACE = ".deed-restore"


def changes_record(deployment, key):
    changes = deployment.run_json("inspect", key.removeprefix("pool/"))["metadata"].get("changes")
    return bool(changes) and all(
        change.get("header", change)["namespace_name"] == RECORD_NAMESPACE for change in changes
    )


def main():
    with OperatorDeployment() as deployment:
        nodes = [deployment.start_node(server_id) for server_id in "ab"]
        put_empty_parts(nodes[0], RECORD_NAMESPACE, ["first"])  # This only selects its leader.
        put_empty_parts(nodes[1], "t", ["1/p0", "2/p1", "2/p2", "3/p3"])
        leaders = [get_led_namespaces(node) for node in nodes]
        check_setup(leaders == [[RECORD_NAMESPACE], ["t"]], f"the nodes lead {leaders}")
        operation_id = deployment.run_json("drop", "t")["operation_id"]
        undo = ("restore", "t", "--before", operation_id, "--to", "t", "--keep-existing")
        deployment.run_json(*undo, "--prefix", "1/")
        list_names(deployment, RECORD_NAMESPACE)
        earlier_keys = list_slot_keys(deployment)
        deployment.run_json(*undo, "--prefix", "2/")
        merge_parts(nodes[1], "t", "2/merged", "2/p1", "2/p2")
        new_keys = list_slot_keys(deployment) - earlier_keys
        keys = [key for key in new_keys if changes_record(deployment, key)]
        check_setup(keys, "no segment has the progress")
        put_empty_parts(nodes[0], RECORD_NAMESPACE, ["last"])  # It makes the loss a gap.
        for node in nodes:
            node["process"].kill()
            node["process"].wait()
        for key in [] if IS_CONTROL else keys:
            deployment.send_store_request("DELETE", key)
        deployment.run_json("repair", "--discard-lost", "--divide-transactions", "--timeout", "2")
        result = deployment.run_command(*undo)
        report_merged_sources(result, list_names(deployment, "t"), "2/merged", ["2/p1", "2/p2"])


run_main(main)
