"""The bytes and manifests of removed parts leave the store, although they share objects."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import format_path, wait_until
from pool_objects import PoolObjects

SECRET_CONTENT = b"content-of-a-dropped-part"
SECRET_PATH = "path_of_a_dropped_part"
LIVE_PART_COUNT = 32


def publish_and_drop(cluster):
    """Drops a table whose parts are a twentieth of their segments, and returns the other parts."""
    node = cluster.nodes[0]
    live_parts = {f"part_{index}": {"f": os.urandom(2000)} for index in range(LIVE_PART_COUNT)}

    def publish_part(name):
        node.publish("live", name, live_parts[name]).expect(200)
        node.publish("dropped", name, {SECRET_PATH: SECRET_CONTENT + os.urandom(75)}).expect(200)

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(publish_part, live_parts))
    snapshot = json.dumps({"to_namespace": "backup"}).encode()
    cluster.nodes[1].request("POST", format_path("live", "snapshots"), snapshot).expect(200)
    cluster.run_deed("drop", "dropped", "--node", node.url)
    return live_parts


def find_secret_keys(cluster):
    pool = PoolObjects(cluster)
    bodies = {key: pool.read_if_present(key) for key in pool.list_keys()}
    secrets = (SECRET_CONTENT, SECRET_PATH.encode())
    return [key for key, body in bodies.items() if any(secret in body for secret in secrets)]


def get_unerased_bytes(cluster):
    return json.loads(cluster.run_deed("gc", "status", "--json").stdout)["unerased_bytes"]


def check_live_parts(cluster, live_parts):
    for namespace in ("live", "backup"):
        assert {
            name: cluster.nodes[0].read_part(namespace, name) for name in live_parts
        } == live_parts
    cluster.run_deed("fsck", "--verify-data")


@pytest.mark.parametrize("has_servers", [True, False])
def test_command_erases_a_dropped_table(start_cluster, has_servers):
    cluster = start_cluster(2, "--latency", "s3", "--gc-interval", "0.5")
    live_parts = publish_and_drop(cluster)
    assert find_secret_keys(cluster)
    if not has_servers:
        for node in cluster.nodes:
            node.kill()
    cluster.run_deed("gc", "erase")
    assert find_secret_keys(cluster) == []
    assert get_unerased_bytes(cluster) == 0
    if has_servers:
        check_live_parts(cluster, live_parts)
    else:
        report = json.loads(cluster.run_deed("fsck", "--verify-data", "--json").stdout)
        assert report["part_count"] == 2 * LIVE_PART_COUNT


def test_dropped_table_leaves_the_store_after_the_erasure_period(start_cluster):
    options = ("--gc-interval", "0.5", "--gc-retention", "0", "--gc-erasure-period", "8")
    cluster = start_cluster(2, "--latency", "s3", "--gc-undo-period", "2", *options)
    live_parts = publish_and_drop(cluster)
    assert find_secret_keys(cluster)
    wait_until(lambda: not find_secret_keys(cluster), timeout_s=60)
    check_live_parts(cluster, live_parts)
