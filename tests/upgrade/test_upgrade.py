"""The upgrade of docs/operations.md, with real processes of the previous release."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import DEED, create_files, create_operation_id, format_path, run_deed, wait_until
from signed_request import list_objects

FAST_COLLECTOR = ("--gc-interval", "0.1", "--gc-retention", "0")


def publish_parts(nodes, label):
    """Returns the files of parts in segments, packs and blobs, by namespace and name."""
    parts = {}
    for index, file_bytes in enumerate([0, 1000, 300_000, 1 << 20] * 2):
        key = f"table_{index % 3}", f"{label}_{index}"
        parts[key] = create_files(file_bytes=file_bytes)
        nodes[index % len(nodes)].publish(*key, parts[key]).expect(200)
    return parts


def create_garbage(node, environment):
    """Returns the key of a blob that no part uses any longer."""
    earlier_keys = list_objects(environment)
    node.publish("table_0", "garbage", {"data": os.urandom(1 << 20)}).expect(200)
    [key] = (key for key in list_objects(environment) - earlier_keys.keys() if "blobs/" in key)
    node.commit({"type": "remove", "namespace": "table_0", "name": "garbage"}).expect(200)
    return key


def list_parts(node):
    namespaces = node.request("GET", "/v1/namespaces").expect(200).json["namespaces"]
    return {
        (namespace, part["name"]): (part["version"], part["owner"], part["manifest_id"])
        for namespace in namespaces
        for part in node.request("GET", format_path(namespace, "parts")).expect(200).json["parts"]
    }


def assert_pool_has(node, environment, parts):
    run_deed("gc", "run", "--retention", 0, env=environment)
    run_deed("fsck", "--verify-data", env=environment)
    assert {key: node.read_part(*key) for key in list_parts(node)} == parts


def test_pool_with_unsealed_logs_and_a_pending_marker_is_upgraded(
    start_node, previous_deed, environment
):
    old_nodes = [start_node(previous_deed, name, "--gc-interval", "0.1") for name in "abc"]
    parts = publish_parts(old_nodes, "old")
    parts["table_0", "retried"] = create_files()
    request = "table_0", "retried", parts["table_0", "retried"]
    headers = {"Idempotency-Key": create_operation_id()}
    version = old_nodes[0].publish(*request, headers).get_version()
    garbage_key = create_garbage(old_nodes[0], environment)

    def get_collector_status():
        result = run_deed("gc", "status", "--json", env=environment, executable=previous_deed)
        return json.loads(result.stdout)

    # Within three rounds, a marker names the blob. It then waits for the retention period.
    wait_until(lambda: get_collector_status()["reclaimable_bytes"] >= 1 << 20)
    marker_round = get_collector_status()["committed_round"] + 3
    wait_until(lambda: get_collector_status()["committed_round"] >= marker_round)
    with pytest.raises(ChildProcessError, match="still runs an earlier version"):
        start_node(DEED, "early")
    parts |= publish_parts(old_nodes, "after_refusal")
    listing = list_parts(old_nodes[0])
    old_nodes[0].kill(signal.SIGTERM)
    for node in old_nodes[1:]:
        node.kill()
    assert garbage_key in list_objects(environment)

    nodes = [start_node(DEED, name, *FAST_COLLECTOR) for name in ("b", "new")]
    assert list_parts(nodes[1]) == listing
    assert nodes[1].publish(*request, headers).get_version() == version
    parts |= publish_parts(nodes, "new")
    wait_until(lambda: garbage_key not in list_objects(environment))
    assert_pool_has(nodes[0], environment, parts)
    with pytest.raises(ChildProcessError, match="format version"):
        start_node(previous_deed, "late")


@pytest.mark.parametrize("is_log_retired", [False, True])
def test_resumed_process_commits_and_deletes_nothing(
    is_log_retired, start_node, previous_deed, environment, tmp_path
):
    old_node = start_node(previous_deed, "old", "--gc-interval", "0.1", "--gc-retention", "2")
    parts = publish_parts([old_node], "old")
    old_log_id = old_node.get_status()["log_id"]
    garbage_key = create_garbage(old_node, environment)
    old_node.send_signal(signal.SIGSTOP)

    node = start_node(DEED, "new", "--no-gc", *FAST_COLLECTOR)
    while is_log_retired and old_log_id.encode() in run_deed("status", env=environment).stdout:
        run_deed("gc", "run", "--retention", 0, env=environment)
    keys = list_objects(environment).keys()
    assert is_log_retired or garbage_key in keys

    def publish_late(namespace):
        return old_node.publish(namespace, "late", {"a": b"late"}, timeout_ms=5000).status

    old_node.send_signal(signal.SIGCONT)
    namespaces = ["table_0", "written_later", "left_empty"]
    with ThreadPoolExecutor() as executor:
        assert set(executor.map(publish_late, namespaces)) <= {503, 504}
    assert "format version" in (tmp_path / "old.log").read_text()
    old_node.kill()
    own_prefixes = ("probe/", f"logs/{node.get_status()['log_id']}/")
    deleted_keys = keys - list_objects(environment).keys()
    assert [key for key in deleted_keys if not key.startswith(own_prefixes)] == []

    # The process may have bound the new namespaces to its sealed log.
    run_deed("fsck", "--verify-data", env=environment)
    parts["written_later", "part"] = create_files()
    node.publish("written_later", "part", parts["written_later", "part"]).expect(200)
    assert_pool_has(node, environment, parts)
