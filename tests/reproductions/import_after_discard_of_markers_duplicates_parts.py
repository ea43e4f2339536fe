#!/usr/bin/env python3
"""MIG6, S104: a repeated import brings back no merged part.

Two parts are imported and merged. The segments with their import markers are lost, whereas the
table's log is intact. After the repair, the import is repeated with `--if-removed skip`.

With --control, no segment is lost.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import (
    create_source_directory,
    get_led_namespaces,
    list_names,
    merge_parts,
    put_empty_parts,
    report_merged_sources,
)
from _repair_helpers import list_slot_keys

MARKER_NAMESPACE = "~deed-import"


def changes_markers(deployment, key):
    metadata = deployment.run_json("inspect", key.removeprefix("pool/"))["metadata"]
    return MARKER_NAMESPACE in str(metadata.get("changes")) and all(
        change.get("header", change)["namespace_name"] == MARKER_NAMESPACE
        for change in metadata["changes"]
    )


def main():
    with OperatorDeployment() as deployment:
        nodes = [deployment.start_node(server_id) for server_id in "ab"]
        put_empty_parts(nodes[0], MARKER_NAMESPACE, ["first"])  # This only selects its leader.
        put_empty_parts(nodes[1], "t", ["first"])
        leaders = [get_led_namespaces(node) for node in nodes]
        check_setup(leaders == [[MARKER_NAMESPACE], ["t"]], f"the nodes lead {leaders}")
        source_directory = create_source_directory(deployment, "source", ["p0"])
        deployment.run_json("import", "t", source_directory, "--first-import")
        list_names(deployment, MARKER_NAMESPACE)
        earlier_keys = list_slot_keys(deployment)
        create_source_directory(deployment, "source", ["p1", "p2"])
        deployment.run_json("import", "t", source_directory)
        merge_parts(nodes[1], "t", "merged", "p1", "p2")
        new_keys = list_slot_keys(deployment) - earlier_keys
        keys = [key for key in new_keys if changes_markers(deployment, key)]
        check_setup(keys, "no segment has a marker")
        put_empty_parts(nodes[0], MARKER_NAMESPACE, ["last"])  # It makes the loss a gap.
        for node in nodes:
            node["process"].kill()
            node["process"].wait()
        for key in [] if IS_CONTROL else keys:
            deployment.send_store_request("DELETE", key)
        deployment.run_json("repair", "--discard-lost", "--divide-transactions", "--timeout", "2")
        result = deployment.run_command("import", "t", source_directory, "--if-removed", "skip")
        report_merged_sources(result, list_names(deployment, "t"), "merged", ["p1", "p2"])


run_main(main)
