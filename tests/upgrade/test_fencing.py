"""Processes of 0.4.0 and 0.6.0 of each kind are paused during the upgrade, and then resumed."""

import contextlib
import http.client
import itertools
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import (
    DEED,
    TIMEOUT_S,
    create_environment,
    create_files,
    format_path,
    run_deed,
    wait_until,
    write_directory,
)
from pool_contents import assert_pool_has, list_parts, publish_parts
from sample_objects import GATEWAY_ARGUMENTS, GATEWAY_CREDENTIALS, open_bucket
from sample_pool import ZONAL_BUCKETS
from signed_request import list_objects

SPLIT_OPTIONS = (
    "--gc-interval",
    "0.5",
    "--gc-retention",
    "1",
    "--split-load",
    "20",
    "--max-shards",
    "3",
)
WRITE_INTERVAL_S = 0.05  # Keeps a listing within one page.


@pytest.fixture(params=["0.4.0", "0.6.0"])
def old_deed(request, last_deed, format_5_deed):
    return last_deed if request.param == "0.4.0" else format_5_deed


@pytest.fixture
def store(start_cluster):
    return start_cluster(1, "--in-memory", "--no-gc", "--zonal-logs", "--pool", "s3://deed/unused")


@contextlib.contextmanager
def run_command(environment, *command, stderr=None):
    with subprocess.Popen(command, env=create_environment(environment), stderr=stderr) as process:
        try:
            yield process
        finally:
            process.kill()


def run_writer(node, prefix, is_stopped, acknowledged):
    """Publishes parts, and renames each into another namespace."""
    for index in itertools.count():
        if is_stopped.wait(WRITE_INTERVAL_S):
            return
        name = f"{prefix}_{index}"
        rename = {"type": "rename", "namespace": "busy", "name": name, "to_name": name}
        with contextlib.suppress(OSError, http.client.HTTPException):
            if node.publish("busy", name, {"a": name.encode()}, timeout_ms=3000).status == 200:
                acknowledged[name] = {"busy", "renamed"}
                if node.commit(rename | {"to_namespace": "renamed"}, timeout_ms=3000).status == 200:
                    acknowledged[name] = {"renamed"}


@pytest.mark.parametrize("has_zonal_logs", [False, True])
def test_busy_fleet_loses_nothing_and_commits_nothing(
    has_zonal_logs, start_node, old_deed, environment
):
    if has_zonal_logs:
        start_node(old_deed, "a").kill(signal.SIGTERM)
        run_deed("zonal", "enable", *ZONAL_BUCKETS, env=environment, executable=old_deed)
    old_nodes = [start_node(old_deed, name, *SPLIT_OPTIONS) for name in "abc"]
    acknowledged, is_stopped = {}, threading.Event()

    def get_counter_sum(name):
        return sum(node.get_status()["counters"][name] for node in old_nodes)

    with ThreadPoolExecutor(6) as executor, contextlib.ExitStack() as cleanup:
        cleanup.callback(is_stopped.set)
        writers = [
            executor.submit(run_writer, node, f"part_{index}", is_stopped, acknowledged)
            for index, node in enumerate(old_nodes * 2)
        ]
        wait_until(lambda: get_counter_sum("shard.splits") > 0)
        assert (get_counter_sum("zonal.quorum_segments") > 0) == has_zonal_logs
        for old_node in old_nodes:
            old_node.send_signal(signal.SIGSTOP)
            cleanup.callback(old_node.send_signal, signal.SIGCONT)
        # It has no collector and gets no request yet, so only its upgrade fences the logs.
        node = start_node(DEED, "new", "--no-gc", "--gc-interval", "0.1")
    for writer in writers:
        writer.result()
    for old_node in old_nodes:
        assert old_node.publish("renamed", "late", {}, timeout_ms=1000).status >= 500
        assert old_node.request("GET", format_path("busy", "parts"), timeout_ms=1000).status >= 500

    keys = list_parts(node).keys()
    namespaces = {name: namespace for namespace, name in keys}
    assert len(namespaces) == len(keys) and "late" not in namespaces
    assert [name for name in acknowledged if namespaces.get(name) not in acknowledged[name]] == []
    parts = {key: {"a": key[1].encode()} for key in keys}
    for key in [("busy", "new"), ("renamed", "new")]:  # The old leaders still answer pings.
        parts[key] = create_files()
        node.publish(*key, parts[key]).expect(200)
    assert_pool_has(node, environment, parts)


def test_gateway_neither_writes_nor_serves_a_replaced_object(start_node, old_deed, environment):
    environment |= GATEWAY_CREDENTIALS
    old_node = start_node(old_deed, "old", *GATEWAY_ARGUMENTS)
    old_bucket = open_bucket(old_node)
    old_bucket.put("key", b"old")
    assert old_bucket.get("key") == b"old"
    old_node.send_signal(signal.SIGSTOP)
    bucket = open_bucket(start_node(DEED, "new", *GATEWAY_ARGUMENTS))
    bucket.put("key", b"new")

    old_node.send_signal(signal.SIGCONT)
    with ThreadPoolExecutor() as executor:
        responses = executor.map(
            lambda method: old_bucket.request(method, "key"), ["GET", "PUT", "DELETE"]
        )
        assert min(response.status for response in responses) >= 500
    assert bucket.get("key") == b"new"


def test_command_with_an_upload_in_flight_fails(start_node, old_deed, store, environment, tmp_path):
    old_node = start_node(old_deed, "old")
    parts = publish_parts([old_node], "old")
    old_node.kill(signal.SIGTERM)
    directory = write_directory(tmp_path / "part", create_files(1, 2 << 20))
    store.set_faults(key_prefix="upgraded/blobs/", methods=["PUT"], error_before_apply=1)
    with run_command(environment, old_deed, "publish", "table_0", "late", directory) as command:
        wait_until(
            lambda: sum(key.startswith("registrations/") for key in list_objects(environment)) == 2
        )
        command.send_signal(signal.SIGSTOP)
        store.set_faults()
        node = start_node(DEED, "new", "--no-gc", "--gc-interval", "0.1")
        command.send_signal(signal.SIGCONT)
        assert command.wait(TIMEOUT_S) != 0
    assert_pool_has(node, environment, parts)


def test_backup_does_not_change_an_upgraded_destination(
    start_node, old_deed, store, environment, tmp_path
):
    source = start_node(old_deed, "source")
    parts = publish_parts([source], "old")
    destination = environment | {"DEED_POOL": "s3://deed/backup"}
    arguments = ("backup", "--to", destination["DEED_POOL"])
    run_deed(*arguments, env=environment, executable=old_deed)
    source.commit({"type": "drop", "namespace": "table_0"}).expect(200)
    source.publish("table_1", "staged", {}).expect(200)
    source.publish("table_1", "blocked", create_files(1, 2 << 20)).expect(200)

    store.set_faults(read_error=1, key_prefix="upgraded/blobs/")
    log_path = tmp_path / "backup.log"
    with (
        log_path.open("wb") as log,
        run_command(environment, old_deed, *arguments, stderr=log) as command,
    ):
        wait_until(
            lambda: run_deed("ls", ".deed-backup", "--prefix", "staged/", env=destination).stdout
        )
        command.send_signal(signal.SIGSTOP)
        store.set_faults()
        node = start_node(
            DEED, "new", "--no-gc", "--gc-interval", "0.1", "--pool", destination["DEED_POOL"]
        )
        command.send_signal(signal.SIGCONT)
        wait_until(lambda: "format version" in log_path.read_text())  # It retries without end.
        assert {key for key in list_parts(node) if key[0] != ".deed-backup"} == parts.keys()
        node.commit({"type": "drop", "namespace": ".deed-backup", "permanent": True}).expect(200)
        assert_pool_has(node, destination, parts)
        assert command.poll() != 0
