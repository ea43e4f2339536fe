"""Copies and repetitions of restores, through the Python client and the command line."""

import os

import pytest
from client_fixtures import create_client, expect_committed
from deedstore import Concatenate, DeedError, Drop, Remove, Source


@pytest.mark.parametrize("sizes", [(3, 5, 1), (5 << 20, 100, 1 << 20), (4 << 20, 9 << 20, 7)])
def test_copy_of_a_concatenated_part_keeps_its_manifest_id(cluster, namespace, sizes):
    client = create_client(cluster.nodes[0].url)
    pieces = [os.urandom(size) for size in sizes]
    for index, piece in enumerate(pieces):
        expect_committed(client.publish(namespace, str(index), {"data": piece, "small": b"x"}))
    sources = [Source(str(index)) for index in range(len(pieces))]
    expect_committed(client.commit([Concatenate(namespace, sources, "joined")]))
    original = client.resolve(namespace, "joined")
    removal = expect_committed(client.commit([Remove(namespace, "joined")]))
    assert client.restore(namespace, namespace, before=removal.operation_id).copied_part_count == 1
    restored = client.resolve(namespace, "joined")
    assert restored.manifest_id == original.manifest_id
    assert client.read_part(restored) == {"data": b"".join(pieces), "small": b"xxx"}
    assert client.restore(namespace, namespace, before=removal.operation_id).skipped_part_count == 1


def test_command_fails_if_its_prefix_selects_no_part(cluster, namespace):
    client = create_client(cluster.nodes[0].url)
    expect_committed(client.publish(namespace, "part", {"data": b"1"}))
    command = ("restore", namespace, "--revision", client.get_revision(namespace))
    command += ("--to", namespace, "--prefix", "other")
    assert b"--allow-empty" in cluster.run_deed(*command, exit_code=1).stderr
    cluster.run_deed(*command, "--allow-empty")


def test_client_succeeds_if_its_prefix_selects_no_part(cluster, namespace):
    client = create_client(cluster.nodes[0].url)
    expect_committed(client.publish(namespace, "part", {"data": b"1"}))
    options = {"revision": client.get_revision(namespace), "prefix": "other"}
    assert client.restore(namespace, namespace, **options).part_count == 0


def test_finished_restore_binds_a_removed_name_only_with_restart(cluster, namespace):
    client = create_client(cluster.nodes[0].url)
    for name in "ab":
        expect_committed(client.publish(namespace, name, {"data": b"1"}))
    drop_id = expect_committed(client.commit([Drop(namespace)])).operation_id
    client.restore(namespace, namespace, before=drop_id)
    expect_committed(client.commit([Remove(namespace, "a")]))
    with pytest.raises(DeedError, match="restart"):
        client.restore(namespace, namespace, before=drop_id, keep_existing=True)
    assert [part.name for part in client.list_parts(namespace)] == ["b"]
    report = client.restore(namespace, namespace, before=drop_id, restart=True)
    assert (report.part_count, report.skipped_part_count) == (2, 1)

    expect_committed(client.commit([Remove(namespace, "b")]))
    cluster.run_deed("restore", namespace, "--before", drop_id, "--to", namespace, "--restart")
    assert [part.name for part in client.list_parts(namespace)] == ["a", "b"]


def test_undo_of_a_merge_binds_its_sources_only_without_its_output(cluster, namespace):
    client = create_client(cluster.nodes[0].url)
    for name in "ab":
        expect_committed(client.publish(namespace, name, {"data": b"1"}))
    sources = [Source("a"), Source("b")]
    merge_id = expect_committed(client.commit([Concatenate(namespace, sources, "ab")])).operation_id
    expect_committed(client.publish(namespace, "c", {"data": b"1"}))
    command = ("restore", namespace, "--before", merge_id, "--to", namespace, "--keep-existing")
    assert b"--restart" in cluster.run_deed(*command, exit_code=1).stderr
    assert [part.name for part in client.list_parts(namespace)] == ["ab", "c"]
    expect_committed(client.commit([Remove(namespace, "ab")]))
    assert b"--restart" in cluster.run_deed(*command, exit_code=1).stderr  # "c" may be a merge too.
    cluster.run_deed(*command, "--restart")
    assert [part.name for part in client.list_parts(namespace)] == ["a", "b", "c"]


def test_undo_covers_a_drop_whose_parts_an_earlier_drop_has_removed(cluster, namespace):
    node = cluster.nodes[0]
    node.commit({"type": "put", "namespace": namespace, "name": "p/1", "empty": True}).expect(200)
    drop = {"type": "drop", "namespace": namespace}
    operation_id = node.commit(drop | {"prefix": "p/"}, drop).expect(200).json["operation_id"]
    options = ("--before", operation_id, "--to", namespace, "--keep-existing")
    cluster.run_deed("restore", namespace, *options)
    assert node.list_names(namespace) == ["p/1"]
