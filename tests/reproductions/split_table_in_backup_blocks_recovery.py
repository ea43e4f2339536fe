#!/usr/bin/env python3
"""BAK1, BAK3, BAK7: no transaction is divided, and the next run or `deed recover` commits the rest
of an update. Here a node on the backup has split a table, whose delimiter then changes in the
source, where it is not split. The same update changes 20 tables, and moves the part `moved` from
the first to the last. No process is killed.

With --control, the new properties have the same delimiter.
"""

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    commit_mutations,
    put_part,
    run_main,
)
from _backups_helpers import (
    BACKUP_COMMAND,
    BackgroundLoop,
    create_empty_put,
    describe_result,
    get_led_namespaces,
    list_names,
    stop_node,
)
from _deployment import read_part, report_findings, wait_until

TABLES = [f"t{index:02}" for index in range(20)]
SPLIT_TABLE = TABLES[-1]


def split_table_in_backup(deployment):
    """Returns the nodes of the backup, which have split SPLIT_TABLE because of reads."""
    nodes = [
        deployment.start_node(server_id, "--split-load", "5", "--gc-interval", "1", prefix="backup")
        for server_id in ("b", "c")
    ]
    deployment.run_json(*BACKUP_COMMAND)
    with BackgroundLoop(lambda index: read_part(nodes[index % 2], SPLIT_TABLE, "old"), 0.01):
        wait_until(
            lambda: any(f"{SPLIT_TABLE}#" in str(get_led_namespaces(node)) for node in nodes),
            "the split in the backup",
            100,
        )
    return nodes


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_part(node, TABLES[0], "moved", {"data": b"rows"})
        put_part(node, SPLIT_TABLE, "old", {"data": b"old rows"})
        deployment.run_json(*BACKUP_COMMAND)
        backup_nodes = split_table_in_backup(deployment)

        properties = {"type": "set_properties", "namespace": SPLIT_TABLE, "attributes": {"v": "2"}}
        commit_mutations(node, properties | ({} if IS_CONTROL else {"shard_key_delimiter": "/"}))
        rename = {"type": "rename", "namespace": TABLES[0], "name": "moved", "to_name": "moved"}
        commit_mutations(node, rename | {"to_namespace": SPLIT_TABLE})
        for table in TABLES:
            commit_mutations(node, create_empty_put(table, "new"))

        findings = []
        for description in ("the update", "the next run"):
            result = deployment.run_command(*BACKUP_COMMAND)
            print(f"{description}: {describe_result(result)}")
        findings += ["the update and the next run fail"] * (result.returncode != 0)
        for backup_node in backup_nodes:
            stop_node(backup_node)
        recovery = deployment.run_command("recover", prefix="backup")
        print(f"deed recover: {describe_result(recovery)}")
        findings += [f"deed recover exits with {recovery.returncode}"] * (recovery.returncode != 0)
        owners = [
            table
            for table in (TABLES[0], SPLIT_TABLE)
            if "moved" in list_names(deployment, table, prefix="backup")
        ]
        findings += [f"the backup has the renamed part in {owners}"] * (len(owners) != 1)
        report_findings(findings, f"the recovered backup has the renamed part in {owners}")


run_main(main)
