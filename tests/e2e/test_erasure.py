"""The bytes and manifests of removed parts leave the store, although they share objects."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from gateway_client import BucketClient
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


def get_erasure_error(cluster, *flags):
    error = json.loads(cluster.run_deed("gc", "erase", "--json", *flags, exit_code=1).stdout)
    return error["message"]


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
    assert '"dropped" (1), so pass --end-undo' in get_erasure_error(cluster)
    cluster.run_deed("gc", "erase", "--end-undo")
    assert find_secret_keys(cluster) == []
    assert get_unerased_bytes(cluster) == 0
    if has_servers:
        check_live_parts(cluster, live_parts)
    else:
        report = json.loads(cluster.run_deed("fsck", "--verify-data", "--json").stdout)
        assert report["part_count"] == 2 * LIVE_PART_COUNT


def test_refused_erasure_keeps_views_and_undo(start_cluster):
    cluster = start_cluster(1, "--gc-interval", "0.5")
    node = cluster.nodes[0]
    for namespace in ("dropped", "viewed"):
        node.publish(namespace, "part", {"f": SECRET_CONTENT}).expect(200)
    view = node.request("POST", format_path("viewed", "views"), lease_ms=600_000).expect(200).json
    node.request("DELETE", format_path("viewed", "parts", "part")).expect(200)
    drop = json.loads(cluster.run_deed("drop", "dropped", "--json", "--node", node.url).stdout)

    assert '"viewed" (1), so pass --end-views' in get_erasure_error(cluster, "--end-undo")
    assert '"dropped" (1), so pass --end-undo' in get_erasure_error(cluster, "--end-views")
    cluster.run_deed("restore", "dropped", "--before", drop["operation_id"], "--to", "dropped")
    cluster.run_deed("view", "renew", "viewed", view["view_id"])
    assert node.read_part("dropped", "part") == {"f": SECRET_CONTENT}

    cluster.run_deed("gc", "erase", "--end-undo", "--end-views")
    assert node.request("GET", format_path("viewed", "views")).json["views"] == []


def test_open_uploads_fail_an_erasure(start_cluster):
    cluster = start_cluster(1, "--gc-interval", "0.5")
    node = cluster.nodes[0]
    files = {"f": SECRET_CONTENT + os.urandom(2**21)}
    node.publish("events", "part", files).expect(200)
    node.stage("events", files)
    node.request("DELETE", format_path("events", "parts", "part")).expect(200)
    assert f'servers "{node.server_id}" (1)' in get_erasure_error(cluster)
    assert find_secret_keys(cluster)

    BucketClient(cluster, node, "bucket").request("POST", "key", uploads="").expect(200)
    assert 'multipart uploads in "bucket" (1)' in get_erasure_error(cluster)
    report = json.loads(cluster.run_deed("gc", "erase", "--json", "--keep-uploads").stdout)
    assert (report["staged_chunk_count"], report["multipart_upload_count"]) == (1, 1)


def test_dropped_table_leaves_the_store_after_the_erasure_period(start_cluster):
    options = ("--gc-interval", "0.5", "--gc-retention", "0", "--gc-erasure-period", "8")
    cluster = start_cluster(2, "--latency", "s3", "--gc-undo-period", "2", *options)
    live_parts = publish_and_drop(cluster)
    assert find_secret_keys(cluster)
    wait_until(lambda: not find_secret_keys(cluster), timeout_s=60)
    check_live_parts(cluster, live_parts)
