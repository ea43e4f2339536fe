"""Pools are copied, deleted and restored beside running nodes (S25-S27)."""

import signal

import pytest
from backups import pause_process
from harness import create_files, run_deed, run_node, wait_until
from pool_objects import PoolObjects
from sample_pool import copy_objects


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(1, "--no-gc")
    cluster.nodes[0].publish("table", "first", create_files()).expect(200)
    return cluster


def copy_pool(cluster):
    """Returns the environment of a copy of the cluster's pool."""
    environment = cluster.env | {"DEED_POOL": "s3://deed/copy"}
    with pause_process(cluster.nodes[0]):  # The copy is not atomic.
        copy_objects(cluster, cluster.env["DEED_POOL"], environment["DEED_POOL"])
    environment.pop("DEED_NODE", None)
    return environment


def assert_node_stops(node):
    wait_until(lambda: not node.is_ready(), "the node to fail /healthz")
    assert node.publish("table", "late", create_files(), timeout_ms=2000).status != 200
    assert node.resolve("table", "first").expect(503).json["error"] == "corrupt"


def test_drop_in_a_copy_leaves_the_original(cluster):
    environment = copy_pool(cluster)
    run_deed("drop", "table", env=environment)
    assert b"first" not in run_deed("ls", "table", env=environment).stdout
    assert cluster.nodes[0].list_names("table") == ["first"]


def test_copy_and_original_bind_one_name_independently(cluster, tmp_path):
    environment = copy_pool(cluster)
    arguments = ("--listen", "127.0.0.1:0", "--server-id", "copy")
    with run_node(tmp_path / "copy.log", *arguments, env=environment) as copy_node:
        parts = {node: create_files() for node in (copy_node, cluster.nodes[0])}
        for node, files in parts.items():
            node.publish("table", "second", files).expect(200)
        for node, files in parts.items():
            assert node.read_part("table", "second") == files


def test_node_stops_when_its_pool_is_deleted(cluster):
    objects = PoolObjects(cluster)
    for key in objects.list_keys():
        objects.delete(key)
    assert_node_stops(cluster.nodes[0])
    assert "this process has stopped" in cluster.read_log(cluster.nodes[0])


def test_node_stops_when_its_pool_is_restored_and_serves_it_after_a_restart(cluster):
    node = cluster.nodes[0]
    objects = PoolObjects(cluster)
    node.send_signal(signal.SIGSTOP)
    backup = {key: objects.read_if_present(key) for key in objects.list_keys()}
    node.send_signal(signal.SIGCONT)
    node.publish("table", "second", create_files()).expect(200)

    node.send_signal(signal.SIGSTOP)
    for key in set(objects.list_keys()) - backup.keys():
        objects.delete(key)
    for key, body in backup.items():
        if body is not None:
            objects.write(key, body)
    node.send_signal(signal.SIGCONT)
    assert_node_stops(node)

    node.kill()
    cluster.restart_node(node)
    assert cluster.nodes[0].list_names("table") == ["first"]
