"""An update completes whatever the shards and the memory of the backup's leaders."""

import contextlib
import os

import pytest
from backups import Backup, list_manifest_ids
from harness import format_path, run_node, wait_until
from migration import publish_parts, run_json


@pytest.fixture
def source(start_cluster):
    return start_cluster(1, "--in-memory")


@pytest.fixture
def backup(start_cluster, tmp_path):
    return Backup(start_cluster(1, "--in-memory"), tmp_path / "node.log")


def run_backup_node(backup, server_id, *options):
    arguments = ("--server-id", server_id, "--listen", "127.0.0.1:0", *backup.options, *options)
    log_path = backup.log_path.with_name(f"{server_id}.log")
    return run_node(log_path, *arguments, env=backup.store.env)


def lead_table(node):
    """A refused write makes `node` the leader, and changes no part."""
    for namespace in ("t", ".deed-backup"):  # The second is the home of a switch.
        node.commit({"type": "remove", "namespace": namespace, "name": "absent"}).expect(412)


@pytest.mark.parametrize("keeps_nodes", [False, True])
def test_split_table_gets_another_delimiter(source, backup, keeps_nodes):
    publish_parts(source.nodes[0], "t", {f"key/{index}": {} for index in range(8)})
    run_json(source, *backup.command)
    with contextlib.ExitStack() as stack:
        nodes = [
            stack.enter_context(run_backup_node(backup, name, "--split-load", 2)) for name in "ab"
        ]

        def is_split_after_load():
            for node in nodes:
                lead_table(node)
            return any(node.get_status()["counters"]["shard.splits"] for node in nodes)

        wait_until(is_split_after_load)
        if not keeps_nodes:
            stack.close()
        properties = {"attributes": {"schema": "2"}, "max_shards": 4, "shard_key_delimiter": "/"}
        mutation = {"type": "set_properties", "namespace": "t"} | properties
        source.nodes[0].commit(mutation).expect(200)
        publish_parts(source.nodes[0], "t", {"key/new": {}})
        run_json(source, *backup.command)
    assert run_json(source, *backup.command)["copied_parts"] == 0
    backup.run_deed("recover")
    assert properties.items() <= run_json(backup, "properties", "t").items()
    assert list_manifest_ids(backup, "t") == list_manifest_ids(source, "t")


def test_update_exceeds_the_snapshot_memory_of_its_leader(source, backup):
    writer = source.nodes[0]
    publish_parts(writer, "t", {"kept": {"f": b"1"}, "removed": {}})
    run_json(source, *backup.command)
    with run_backup_node(backup, "small", "--memory-limit", "256MiB") as node:
        lead_table(node)
        writer.request("DELETE", format_path("t", "parts", "removed")).expect(200)
        put = {"type": "put", "namespace": "t", "empty": True}
        for batch in range(16):
            put["attributes"] = {"columns": os.urandom(1000).hex()}
            writer.commit(*(put | {"name": f"{batch}_{row}"} for row in range(1000))).expect(200)
        run_json(source, *backup.command)
        assert run_json(source, *backup.command)["copied_parts"] == 0
        assert list_manifest_ids(backup, "t") == list_manifest_ids(source, "t")
        writer.commit({"type": "drop", "namespace": "t"}).expect(200)
        run_json(source, *backup.command)
        backup.run_deed("recover")
        node.publish("t", "after_recovery", {}).expect(200)  # The emptied table is not deleted.


def test_exchange_leaves_no_attributes_in_the_assembly(source, backup):
    writer = source.nodes[0]
    attributes = {"schema": "confidential"}
    set_properties = {"type": "set_properties", "namespace": "t", "attributes": attributes}
    writer.commit(set_properties).expect(200)
    run_json(source, *backup.command)
    put = {"type": "put", "namespace": "t", "empty": True}
    for batch in range(10):
        put["attributes"] = {"columns": os.urandom(7500).hex()}
        writer.commit(*(put | {"name": f"{batch}_{row}"} for row in range(250))).expect(200)
    with run_backup_node(backup, "small", "--memory-limit", "256MiB") as node:
        lead_table(node)
        run_json(source, *backup.command)
    names = run_json(backup, "ls")["namespaces"]
    (assembly_name,) = (name for name in names if name.startswith(".deed-backup/"))
    assert run_json(backup, "properties", assembly_name)["attributes"] == {}
    assert run_json(backup, "properties", "t")["attributes"] == attributes


@pytest.mark.parametrize(("large_count", "small_count"), [(9, 0), (9, 1500), (11, 0)])
def test_clones_exceed_the_memory_of_their_leader(source, backup, large_count, small_count):
    """The update has one transaction, several, or an assembled state."""
    writer = source.nodes[0]
    publish_parts(writer, "a", {"moved": {"f": b"1"}})
    publish_parts(writer, "t", {"kept": {"f": b"2"}, "removed": {}})
    run_json(source, *backup.command)
    writer.commit(
        {"type": "rename", "namespace": "a", "name": "moved"}
        | {"to_namespace": "t", "to_name": "moved"},
        {"type": "remove", "namespace": "t", "name": "removed"},
        *(
            {"type": "put", "namespace": "a", "name": f"small_{row}", "empty": True}
            for row in range(small_count)
        ),
    ).expect(200)
    put = {"type": "put", "namespace": "t", "empty": True}
    for batch in range(large_count):
        put["attributes"] = {"columns": os.urandom(1500).hex()}
        writer.commit(*(put | {"name": f"{batch}_{row}"} for row in range(1000))).expect(200)
    with run_backup_node(backup, "small", "--memory-limit", "256MiB") as node:
        lead_table(node)
        run_json(source, *backup.command)
        assert run_json(source, *backup.command)["copied_parts"] == 0
        backup.run_deed("recover")
    for namespace in ("a", "t"):
        assert list_manifest_ids(backup, namespace) == list_manifest_ids(source, namespace)


def test_kept_parts_exceed_the_clones_of_one_transaction(source, backup):
    writer = source.nodes[0]
    files = {"/".join([f"{index:04}" * 50] * 5): b"" for index in range(2000)}
    writer.publish("t", "wide", files).expect(200)  # Its manifest has 2 MB.
    for index in range(70):
        clone = {"type": "clone", "namespace": "t", "name": "wide", "to_name": f"wide_{index}"}
        writer.commit(clone).expect(200)
    run_json(source, *backup.command)
    put = {"type": "put", "namespace": "t", "empty": True}
    writer.commit(*(put | {"name": f"new_{row}"} for row in range(10_001))).expect(200)
    with run_backup_node(backup, "small", "--memory-limit", "256MiB") as node:
        lead_table(node)
        run_json(source, *backup.command)
    assert list_manifest_ids(backup, "t") == list_manifest_ids(source, "t")


@pytest.mark.parametrize("mutation_type", ["drop", "delete_namespace"])
@pytest.mark.parametrize("part_count", [6000, 10_400])
def test_dropped_parts_exceed_the_memory_of_their_leader(source, backup, part_count, mutation_type):
    """The planned switch has a removal for each part, or one drop for over 10,000 parts."""
    writer = source.nodes[0]
    publish_parts(writer, "a", {"moved": {"f": b"1"}})
    put = {"type": "put", "namespace": "t", "empty": True}
    for batch in range(part_count // 200):
        put["attributes"] = {"columns": os.urandom(6000).hex()}
        writer.commit(*(put | {"name": f"{batch}_{row}"} for row in range(200))).expect(200)
    run_json(source, *backup.command)
    writer.commit({"type": mutation_type, "namespace": "t"}).expect(200)
    rename = {"type": "rename", "namespace": "a", "name": "moved", "to_name": "moved"}
    writer.commit(rename | {"to_namespace": "z"}).expect(200)
    with run_backup_node(backup, "small", "--memory-limit", "256MiB") as node:
        lead_table(node)
        for namespace in ("a", "z"):
            node.commit({"type": "remove", "namespace": namespace, "name": "absent"}).expect(412)
        run_json(source, *backup.command)
        assert run_json(source, *backup.command)["copied_parts"] == 0
        backup.run_deed("recover")
        assert list_manifest_ids(backup, "z") == list_manifest_ids(source, "z")
        assert not list_manifest_ids(backup, "a")
        assert not list_manifest_ids(backup, "t")
        node.publish("t", "after_recovery", {}).expect(200 if mutation_type == "drop" else 412)
