"""The upgrade of docs/operations.md, with real processes of earlier releases."""

import contextlib
import json
import os
import re
import signal
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pytest
from harness import (
    DEED,
    create_environment,
    create_files,
    create_operation_id,
    format_path,
    is_running,
    run_deed,
    send_request,
    wait_until,
)
from pool_contents import assert_pool_has, list_parts, publish_parts
from signed_request import list_objects, request_object, sign_request

FAST_COLLECTOR = ("--gc-interval", "0.1", "--gc-retention", "0")


def create_garbage(node, environment):
    """Returns the key of a blob that no part uses any longer."""
    earlier_keys = list_objects(environment)
    node.publish("table_0", "garbage", {"data": os.urandom(1 << 20)}).expect(200)
    [key] = (key for key in list_objects(environment) - earlier_keys.keys() if "blobs/" in key)
    node.commit({"type": "remove", "namespace": "table_0", "name": "garbage"}).expect(200)
    return key


def wait_for_marker(previous_deed, environment):
    """Within three rounds, a marker names the blob of `create_garbage`."""

    def get_collector_status():
        result = run_deed("gc", "status", "--json", env=environment, executable=previous_deed)
        return json.loads(result.stdout)

    wait_until(lambda: get_collector_status()["reclaimable_bytes"] >= 1 << 20)
    marker_round = get_collector_status()["committed_round"] + 3
    wait_until(lambda: get_collector_status()["committed_round"] >= marker_round)


def test_nodes_execute_a_pending_marker_without_a_command(start_node, previous_deed, environment):
    old_node = start_node(previous_deed, "old", "--gc-interval", "0.1", "--gc-retention", "15")
    parts = publish_parts([old_node], "old")
    garbage_key = create_garbage(old_node, environment)
    wait_for_marker(previous_deed, environment)
    old_node.kill()
    assert garbage_key in list_objects(environment)

    node = start_node(DEED, "new", *FAST_COLLECTOR)
    wait_until(lambda: garbage_key not in list_objects(environment))
    assert_pool_has(node, environment, parts)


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
    wait_for_marker(previous_deed, environment)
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
    assert garbage_key in list_objects(environment)  # The old retention period still counts (S82).
    assert_pool_has(nodes[0], environment, parts)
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


@pytest.mark.xfail(
    strict=True, raises=RuntimeError, reason="0.6 and earlier try to open a log without end"
)
def test_resumed_process_exits(start_node, previous_deed, tmp_path):
    old_node = start_node(previous_deed, "old")
    old_node.send_signal(signal.SIGSTOP)
    start_node(DEED, "new")
    old_node.send_signal(signal.SIGCONT)
    assert old_node.publish("table", "late", {"a": b"late"}, timeout_ms=5000).status in (503, 504)
    assert "format version" in (tmp_path / "old.log").read_text()
    wait_until(lambda: not is_running(old_node.description["pid"]), timeout_s=10)


def test_resumed_process_gives_no_wrong_answer(start_node, previous_deed):
    leader, survivor = (start_node(previous_deed, name) for name in "ab")
    leader.publish("table", "part", create_files()).expect(200)
    assert survivor.list_names("table") == ["part"]
    survivor.send_signal(signal.SIGSTOP)
    leader.kill(signal.SIGTERM)
    node = start_node(DEED, "a", peer_address=leader.description["peer_address"])
    node.publish("table", "later", create_files()).expect(200)

    survivor.send_signal(signal.SIGCONT)
    assert survivor.request("GET", format_path("table", "parts"), timeout_ms=2000).status == 503
    assert survivor.resolve("table", "part", timeout_ms=2000).status == 503


def test_copy_is_upgraded_and_used_beside_its_original(start_node, previous_deed, environment):
    original = start_node(previous_deed, "a")
    original.publish("table", "copied", create_files()).expect(200)
    original.kill(signal.SIGTERM)
    copy_environment = environment | {"DEED_POOL": "s3://deed/copy"}
    for key in list_objects(environment):
        request_object(copy_environment, "PUT", key, request_object(environment, "GET", key))
    original = start_node(previous_deed, "a", peer_address=original.description["peer_address"])
    original.publish("table", "later", create_files()).expect(200)

    copy = start_node(DEED, "rehearsal", "--no-gc", "--pool", copy_environment["DEED_POOL"])
    assert copy.list_names("table") == ["copied"]
    copy.commit({"type": "drop", "namespace": "table"}).expect(200)
    assert copy.list_names("table") == []
    assert original.list_names("table") == ["copied", "later"]


def test_commands_without_a_log_change_nothing(start_node, previous_deed, environment):
    node = start_node(previous_deed, "a", "--gc-interval", "0.1")
    publish_parts([node], "old")
    wait_until(lambda: "gc/state" in list_objects(environment))
    node.kill()

    def read_objects():
        return {key: request_object(environment, "GET", key) for key in list_objects(environment)}

    objects = read_objects()
    run_deed("fsck", "--verify-data", env=environment)
    for command in [("gc", "pause"), ("fsck", "--rebuild-index"), ("repair",)]:
        result = run_deed(*command, env=environment, exit_code=None)
        assert result.returncode != 0
        assert b"format version below 6" in result.stderr
    assert read_objects() == objects


def test_head_of_a_killed_start_is_no_damage(start_node, previous_deed, store, environment):
    old_node = start_node(previous_deed, "a")
    parts = publish_parts([old_node], "old")
    old_node.kill(signal.SIGTERM)

    def count_heads():
        return sum(key.endswith("/head") for key in list_objects(environment))

    # The process creates its head, and cannot register its log.
    store.set_faults(key_prefix="upgraded/members/", methods=["PUT"], error_before_apply=1)
    command = [previous_deed, "node", "--server-id", "b"]
    command += ["--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0"]
    with subprocess.Popen(command, env=create_environment(environment)) as process:
        try:
            wait_until(lambda: count_heads() == 2)
        finally:
            process.kill()
    store.set_faults()

    node = start_node(DEED, "a", *FAST_COLLECTOR)
    run_deed("gc", "run", env=environment)
    assert_pool_has(node, environment, parts)


def flip_bit(environment, key):
    body = bytearray(request_object(environment, "GET", key))
    body[-40] ^= 1  # In the metadata, before the trailer.
    request_object(environment, "PUT", key, bytes(body))


def delete_object(environment, key):
    request_object(environment, "DELETE", key)


@pytest.mark.parametrize(
    ("key_pattern", "damage"),
    [
        ("gc/state", flip_bit),
        ("secret", flip_bit),
        ("members/.*", flip_bit),
        ("members/.*", delete_object),
        ("logs/.*/head", flip_bit),
        ("logs/.*/head", delete_object),
        (f"namespaces/{b'table_0'.hex()}.ns", delete_object),
    ],
)
def test_damaged_pool_is_upgraded_and_repaired(
    key_pattern, damage, start_node, previous_deed, environment
):
    old_node = start_node(previous_deed, "old", "--gc-interval", "0.1")
    parts = publish_parts([old_node], "old")
    wait_until(lambda: "gc/state" in list_objects(environment))
    old_node.send_signal(signal.SIGSTOP)
    keys = [key for key in list_objects(environment) if re.fullmatch(key_pattern, key)]
    # The largest member shard is the one with the log.
    damage(environment, max(keys, key=lambda key: len(request_object(environment, "GET", key))))

    assert b"deed node" in run_deed("repair", env=environment, exit_code=None).stderr
    with contextlib.suppress(ChildProcessError):  # It may need the object to open its log.
        node = start_node(DEED, "a", "--timeout", "3", *FAST_COLLECTOR)
        assert node.resolve("table_0", "old_0", timeout_ms=1000).status != 404
        run_deed(
            "gc", "run", "--retention", 0, "--max-duration", 2, env=environment, exit_code=None
        )
        node.kill()
    old_node.send_signal(signal.SIGCONT)
    assert old_node.publish("table_0", "late", {"a": b"late"}, timeout_ms=1000).status >= 500
    old_node.kill()
    run_deed("repair", env=environment)
    assert_pool_has(start_node(DEED, "a", *FAST_COLLECTOR), environment, parts)


def test_retries_of_multipart_calls_get_their_first_answers(start_node, last_deed, environment):
    credentials = {"AWS_ACCESS_KEY_ID": "gateway", "AWS_SECRET_ACCESS_KEY": "gateway-secret"}
    environment["DEED_S3_ACCESS_KEY_ID"], environment["DEED_S3_SECRET_ACCESS_KEY"] = (
        credentials.values()
    )
    node = start_node(last_deed, "a", "--s3-listen", "127.0.0.1:0")
    answers = {}

    def send_call(invocation_id, method, target, body, try_number):
        url = node.description["s3_url"]
        headers = {
            "amz-sdk-invocation-id": invocation_id,
            "amz-sdk-request": f"attempt={try_number}",
        }
        client_environment = environment | credentials | {"AWS_ENDPOINT_URL": url}
        headers = sign_request(client_environment, method, target, body, headers)
        response = send_request(url, method, target, body, headers)
        document = ElementTree.fromstring(response.body or "<Empty/>")
        text = document.findtext("{*}UploadId") or document.findtext("{*}ETag")
        return response.status, text or response.headers["ETag"]

    def run_call(method, target, body=b""):
        call = str(uuid.uuid4()), method, target, body
        status, text = answers[call] = send_call(*call, try_number=1)
        assert status in (200, 204)
        return text

    upload_ids = {key: run_call("POST", f"/bucket/{key}?uploads=") for key in ("a", "b", "c")}
    etags = {
        key: run_call("PUT", f"/bucket/{key}?partNumber=1&uploadId={upload_id}", b"data")
        for key, upload_id in upload_ids.items()
    }
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etags['a']}</ETag></Part>"
    document = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"
    run_call("POST", f"/bucket/a?uploadId={upload_ids['a']}", document.encode())
    run_call("DELETE", f"/bucket/b?uploadId={upload_ids['b']}")
    node.kill()

    node = start_node(DEED, "a", "--s3-listen", "127.0.0.1:0")
    listing = list_parts(node)
    assert {call: send_call(*call, try_number=2) for call in answers} == answers
    for invocation_id, method, target, _ in answers:
        if method == "PUT":
            assert send_call(invocation_id, method, target, b"other", try_number=2)[0] == 400
    assert list_parts(node) == listing
