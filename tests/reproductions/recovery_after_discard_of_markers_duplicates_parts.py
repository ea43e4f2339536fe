#!/usr/bin/env python3
"""MIG6, S104: a repeated import brings back no merged part.

A backup gets a merged part and the import markers of its sources. The backup's segments with those
markers are lost. After a repair and the recovery, the import is repeated with `--if-removed skip`.

With --control, no segment is lost.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import (
    create_source_directory,
    merge_parts,
    put_empty_parts,
    report_merged_sources,
)

MARKER_NAMESPACE = "~deed-import"
BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")


def list_segment_keys(deployment):
    keys = deployment.list_keys("backup/logs/")
    return {key for key in keys if key.count("/") == 3 and not key.endswith("head")}


def changes_only_markers(deployment, key):
    report = deployment.run_json("inspect", key.removeprefix("backup/"), prefix="backup")
    changes = report.get("metadata", {}).get("changes", [])
    names = {change.get("header", change)["namespace_name"] for change in changes}
    return names == {MARKER_NAMESPACE}


def put_and_remove_part(deployment, node, namespace):
    put_empty_parts(node, namespace, ["temporary"])
    deployment.run_json("rm", namespace, "temporary", prefix="backup")


def check_recovery(updates_other_prefix):
    with OperatorDeployment() as deployment:
        node = deployment.start_node("source")
        put_empty_parts(node, "other", ["part"])
        deployment.run_json(*BACKUP_COMMAND)
        nodes = [deployment.start_node(server_id, prefix="backup") for server_id in "ab"]
        put_and_remove_part(deployment, nodes[0], MARKER_NAMESPACE)  # This selects its leader.
        put_and_remove_part(deployment, nodes[1], "t")
        source_directory = create_source_directory(deployment, "source", ["p0"])
        deployment.run_json("import", "t", source_directory)
        deployment.run_json(*BACKUP_COMMAND)
        deployment.run_json("ls", MARKER_NAMESPACE, prefix="backup")
        earlier_keys = list_segment_keys(deployment)
        create_source_directory(deployment, "source", ["p1", "p2"])
        deployment.run_json("import", "t", source_directory)
        merge_parts(node, "t", "merged", "p1", "p2")
        deployment.run_json(*BACKUP_COMMAND)
        deployment.run_json("ls", MARKER_NAMESPACE, prefix="backup")
        new_keys = list_segment_keys(deployment) - earlier_keys
        keys = [key for key in new_keys if changes_only_markers(deployment, key)]
        check_setup(keys, "no segment has only markers")
        put_and_remove_part(deployment, nodes[0], MARKER_NAMESPACE)  # It makes the loss a gap.
        for backup_node in nodes:
            backup_node["process"].kill()
            backup_node["process"].wait()
        for key in [] if IS_CONTROL else keys:
            deployment.send_store_request("DELETE", key)
        options = ("--discard-lost", "--divide-transactions", "--timeout", "2")
        deployment.run_json("repair", *options, prefix="backup")
        if updates_other_prefix:
            deployment.run_json("import", "u", source_directory)
            deployment.run_json(*BACKUP_COMMAND, "--prefix", "u")
        deployment.run_json("recover", prefix="backup")
        command = ("import", "t", source_directory, "--if-removed", "skip")
        result = deployment.run_command(*command, prefix="backup")
        names = list(deployment.list_manifest_ids("t", prefix="backup"))
        report_merged_sources(result, names, "merged", ["p1", "p2"])


if __name__ == "__main__":
    run_main(lambda: check_recovery(updates_other_prefix=False))
