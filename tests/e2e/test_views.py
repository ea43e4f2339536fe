"""Views and restores through the command line, the HTTP API and the Python client."""

import json
import os
import shlex
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from client_fixtures import create_client, expect_committed, list_names
from deedstore import Clone, Drop, ExpiredError, Remove
from documents import find_code_block, replace_placeholders
from harness import DEED, create_environment, create_operation_id, format_path, wait_until

FAST_COLLECTOR_OPTIONS = ("--gc-interval", "0.2", "--gc-retention", "0")
CLONE_COUNT = 20_000


def run_json(cluster, *arguments, **options):
    return json.loads(cluster.run_deed(*arguments, "--json", **options).stdout)


def wait_for_collection(cluster):
    """Returns once the collector has deleted whatever was unreferenced at the call."""
    last_round = run_json(cluster, "gc", "status")["committed_round"] + 6
    wait_until(lambda: run_json(cluster, "gc", "status")["committed_round"] >= last_round)


def test_view_keeps_removed_parts_from_the_collector(start_cluster):
    cluster = start_cluster(2, *FAST_COLLECTOR_OPTIONS)
    client = create_client(cluster.nodes[1].url)
    files = {"data.bin": os.urandom(2 << 20)}
    cluster.nodes[0].publish("t", "part", files).expect(200)
    with client.hold_view("t", lease_s=30) as view:
        expect_committed(client.commit([Drop("t", permanent=True)]))
        wait_for_collection(cluster)
        (part,) = client.list_parts("t", revision=view.revision)
        assert client.read_part(part) == files
        assert client.renew_view(view).revision == view.revision
        assert [listed.view_id for listed in client.list_views("t").views] == [view.view_id]
    assert not client.release_view(view)
    with pytest.raises(ExpiredError):
        client.renew_view(view)
    wait_until(lambda: run_json(cluster, "gc", "status")["physical_bytes"] < 1 << 20)


@pytest.mark.parametrize("is_embedded", [True, False])
def test_view_commands(cluster, namespace, is_embedded):
    options = () if is_embedded else ("--node", cluster.nodes[1].url)
    cluster.nodes[0].publish(namespace, "part", {"f": b"old"}).expect(200)
    view = run_json(cluster, "view", "open", namespace, "--lease", "600", *options)
    assert view["lease_ms"] == 600_000
    cluster.run_deed("rm", namespace, "part", *options)
    assert run_json(cluster, "view", "ls", namespace, *options) == {"views": [view], "drops": []}
    restore = ("restore", namespace, "--revision", view["revision"], "--to", namespace, *options)
    assert run_json(cluster, *restore)["copied_part_count"] == 0
    assert cluster.nodes[2].read_part(namespace, "part") == {"f": b"old"}
    cluster.run_deed("view", "renew", namespace, view["view_id"], *options)
    assert run_json(cluster, "view", "release", namespace, view["view_id"], *options)["was_open"]
    renewal = run_json(cluster, "view", "renew", namespace, view["view_id"], *options, exit_code=1)
    assert renewal["error"] == "expired"


@pytest.mark.parametrize("is_embedded", [True, False])
def test_drop_prints_the_command_that_undoes_it(cluster, namespace, is_embedded):
    namespace += " it's"
    options = () if is_embedded else ("--node", cluster.nodes[1].url)
    for name in ("a1", "a2", "b"):
        cluster.nodes[0].publish(namespace, name, {"f": b"12345"}).expect(200)
    outcome = run_json(cluster, "drop", namespace, "--prefix", "a", *options)
    assert (outcome["removed_part_count"], outcome["removed_bytes"]) == (2, 10)
    undo = shlex.split(outcome["undo"])
    assert undo[0] == "deed" and str(cluster.directory) in undo
    subprocess.run([DEED, *undo[1:]], env=create_environment(), check=True, capture_output=True)
    assert cluster.nodes[0].list_names(namespace) == ["a1", "a2", "b"]
    outcome = run_json(cluster, "drop", namespace, "--permanent", *options)
    assert outcome["removed_part_count"] == 3 and "undo" not in outcome


def test_restore_copies_a_removed_part(cluster, namespace):
    client = create_client(cluster.nodes[1].url)
    files = {"empty": b"", "large": os.urandom(5 << 20), "small": b"1"}
    expect_committed(client.publish(namespace, "part", files))
    original = client.resolve(namespace, "part")
    removal = expect_committed(client.commit([Remove(namespace, "part")]))
    report = client.restore(namespace, namespace, before=removal.operation_id)
    assert (report.copied_part_count, report.copied_bytes) == (1, original.size)
    restored = client.resolve(namespace, "part")
    assert restored.manifest_id == original.manifest_id and client.read_part(restored) == files
    with pytest.raises(ExpiredError):
        client.restore(namespace, namespace, at=datetime(2020, 1, 1, tzinfo=UTC))


@pytest.mark.parametrize(
    ("method", "segments", "body", "query", "status", "message"),
    [
        ("POST", ["views"], None, {"lease_ms": 0}, 400, "lease_ms"),
        ("POST", ["views"], None, {"lease_ms": 86_400_001}, 400, "lease_ms"),
        ("POST", ["views", "abc"], None, {}, 400, "not the id of a view"),
        ("DELETE", ["views", "f" * 32], None, {}, 400, "not the id of a view"),
        ("POST", ["restores"], {"to_namespace": "x"}, {}, 400, "exactly one"),
        ("POST", ["restores"], {"time_ms": 1}, {}, 400, "to_namespace"),
        ("POST", ["restores"], {"to_namespace": "x", "time_ms": -1}, {}, 400, "time_ms"),
        ("POST", ["restores"], {"to_namespace": "x", "revision": "x"}, {}, 400, "revision"),
        ("POST", ["restores"], {"to_namespace": "x", "befor": "x"}, {}, 400, "befor"),
    ],
)
def test_bad_request(cluster, namespace, method, segments, body, query, status, message):
    response = cluster.nodes[0].request(method, format_path(namespace, *segments), body, **query)
    assert message in response.expect(status).json["message"]


def test_restore_before_an_unknown_operation_fails(cluster, namespace):
    arguments = ("restore", namespace, "--before", create_operation_id(), "--to", namespace)
    assert run_json(cluster, *arguments, exit_code=1)["error"] == "not_found"


def publish_until(client, has_ended):
    names = []
    while not has_ended.is_set():
        names.append(f"new_{len(names):06}")
        expect_committed(client.publish("db.events", names[-1], {"f": b"new"}))
    return names


def test_manual_undoes_a_drop_under_load_while_processes_are_killed(start_cluster):
    cluster = start_cluster(3, "--latency", "s3", *FAST_COLLECTOR_OPTIONS)
    leader, other, _ = cluster.nodes
    client = create_client(other.url)
    contents = {f"source_{index}": {"f": os.urandom(1000 << 3 * index)} for index in range(5)}
    for name, files in contents.items():
        leader.publish("db.events", name, files).expect(200)
    clones = (Clone("db.events", f"source_{i % 5}", f"clone_{i:05}") for i in range(CLONE_COUNT))
    expect_committed(client.commit(clones))
    manifest_ids = {part.name: part.manifest_id for part in client.list_parts("db.events")}
    expect_committed(client.commit([Drop("db.events")]))

    has_ended = threading.Event()
    with ThreadPoolExecutor() as executor:
        load = executor.submit(publish_until, create_client(other.url), has_ended)
        try:
            wait_for_collection(cluster)
            listing, restore = find_code_block("docs/views.md", "sh", "deed view ls").splitlines()
            (drop,) = run_json(cluster, *shlex.split(listing)[1:])["drops"]
            restore = replace_placeholders(restore, {"OPERATION_ID": drop["operation_id"]})
            arguments = shlex.split(restore)[1:]
            command = [DEED, *arguments, "--dir", cluster.directory]
            with subprocess.Popen(command, env=create_environment()) as interrupted:
                wait_until(lambda: other.resolve("db.events", "clone_00000").status == 200)
                interrupted.send_signal(signal.SIGKILL)
            leader.kill()
            report = run_json(cluster, *arguments)
        finally:
            has_ended.set()
    assert report["skipped_part_count"] > 0 and report["copied_part_count"] == 0
    assert list_names(client, "db.events") == sorted([*manifest_ids, *load.result()])
    restored = {part.name: part.manifest_id for part in client.list_parts("db.events")}
    assert manifest_ids.items() <= restored.items()
    assert {name: other.read_part("db.events", name) for name in contents} == contents
    cluster.run_deed("fsck")
