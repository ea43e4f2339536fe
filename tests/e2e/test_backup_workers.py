"""Reused content, shared runs, following and recovery, as docs/backup.md describes them."""

import contextlib
import json
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from backups import Backup, list_manifest_ids, pause_process, run_merges, run_workers
from harness import TIMEOUT_S, send_request, wait_until
from migration import create_parts, publish_parts, read_parts, run_json

MIB = 1 << 20


@pytest.fixture
def backup(start_cluster, tmp_path):
    return Backup(start_cluster(1, "--in-memory", "--latency", "express"), tmp_path / "node.log")


@pytest.fixture
def source(start_cluster):
    return start_cluster(1, "--in-memory", "--latency", "express", "--pack-threshold", "0")


def derive_part(node, name, to_namespace, files, **fields):
    clone = {"type": "clone", "namespace": "t", "name": name, "to_name": name}
    upload_id = node.stage(to_namespace, files)
    node.commit(clone | {"to_namespace": to_namespace, "upload_id": upload_id} | fields).expect(200)


def run_counting_downloads(source, backup):
    """Returns the report of a run, and the most bytes that it has downloaded from one store."""

    def get_counts():
        return [pool.get_store_statistics()["downloaded_bytes"] for pool in (source, backup.store)]

    start_counts = get_counts()
    report = run_json(source, *backup.command)
    return report, max(end - start for start, end in zip(start_counts, get_counts(), strict=True))


def test_derived_and_renamed_parts_transfer_only_their_new_files(source, backup):
    node, parts = source.nodes[0], create_parts(8, file_count=3, file_bytes=MIB)
    publish_parts(node, "t", parts)
    run_json(source, *backup.command)
    first_path, second_path, _ = sorted(parts["part_000000"])
    for name in parts:
        derive_part(node, name, "derived", {"added": b"1"})
    derive_part(node, "part_000000", "mutated", {first_path: b"2"}, remove_paths=[second_path])
    node.commit({"type": "rename", "namespace": "t", "name": "part_000001", "to_name": "moved"})
    report, downloaded_bytes = run_counting_downloads(source, backup)
    assert report["copied_parts"] == 10 and report["copied_bytes"] - report["reused_bytes"] == 9
    assert downloaded_bytes < MIB
    names = ("t", "derived", "mutated")
    for name in names:
        assert list_manifest_ids(backup, name) == list_manifest_ids(source, name)
    assert backup.read_namespaces(*names) == [read_parts(node, name) for name in names]
    backup.run_deed("fsck", "--verify-data")


def test_first_run_transfers_the_common_files_of_two_parts_once(source, backup):
    node = source.nodes[0]
    publish_parts(node, "t", {"p": {"large": os.urandom(8 * MIB)}})
    derive_part(node, "p", "derived", {"added": b"1"})
    node.commit({"type": "snapshot", "namespace": "t", "to_namespace": "snapshot"}).expect(200)
    report, downloaded_bytes = run_counting_downloads(source, backup)
    assert report["reused_bytes"] == 16 * MIB and downloaded_bytes < 16 * MIB
    assert backup.read_namespaces("snapshot") == [read_parts(node, "t")]


def wait_for_report(process):
    output, error_output = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0, error_output
    return json.loads(output)


def list_roster(backup, prefix):
    return run_json(backup, "ls", ".deed-backup", "--prefix", f"work/{prefix}")["parts"]


def find_owner(processes, part):
    """Returns the process that has bound `part`, since a command's server id ends with its pid."""
    return next(each for each in processes if part["owner"].endswith(f"-{each.pid}"))


@contextlib.contextmanager
def run_slow_workers(source, backup, parts, *extra_options):
    """Yields the leader and two other workers, once both of those have a task."""
    run_json(source, *backup.command)
    with ThreadPoolExecutor(64) as executor:
        list(
            executor.map(
                lambda item: publish_parts(source.nodes[0], "t", dict([item])), parts.items()
            )
        )
    # The run lasts until these faults are cleared. The parts fill the windows of all workers.
    source.set_faults(latency_multiplier=100, methods=["GET"], key_prefix="pool/blobs/")
    options = ("--shared", "--worker-timeout", 4, "--concurrency", 16, *extra_options)
    with run_workers(source, backup, 3, *options) as processes:
        wait_until(
            lambda: len({part["name"].split("/")[2] for part in list_roster(backup, "tasks/")}) == 2
        )
        leader = find_owner(processes, list_roster(backup, "leader")[0])
        yield leader, [process for process in processes if process is not leader]


@pytest.mark.parametrize("victim_role", ["leader", "member"])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_shared_run_outlasts_a_killed_or_paused_worker(source, backup, victim_role, signal_number):
    parts = create_parts(3200, file_count=1, file_bytes=100)
    with run_slow_workers(source, backup, parts) as (leader, members):
        victim, *survivors = [leader, *members] if victim_role == "leader" else [*members, leader]
        victim.send_signal(signal_number)
        source.set_faults()
        reports = [wait_for_report(process) for process in survivors]
        assert reports[0] == reports[1] and reports[0]["parts"] == len(parts)
        assert reports[0]["workers"] >= 2
        if signal_number == signal.SIGSTOP:
            victim.send_signal(signal.SIGCONT)
            assert wait_for_report(victim)["parts"] == len(parts)
    assert list_manifest_ids(backup, "t") == list_manifest_ids(source, "t")
    assert list_roster(backup, "") == []
    backup.run_deed("fsck", "--verify-data")


@pytest.mark.parametrize("victim_role", ["leader", "member"])
def test_shared_run_outlasts_a_worker_that_loses_the_source(source, backup, victim_role):
    parts = create_parts(3200, file_count=1, file_bytes=100)
    # With this timeout, the victim does not leave the run by itself before the test fails.
    with run_slow_workers(source, backup, parts, "--timeout", TIMEOUT_S) as (leader, members):
        victim, *survivors = [leader, *members] if victim_role == "leader" else [*members, leader]
        source.set_faults(client=victim.client_name, throttle=1)
        assert [wait_for_report(process)["parts"] for process in survivors] == [len(parts)] * 2
    assert list_manifest_ids(backup, "t") == list_manifest_ids(source, "t")


def test_worker_of_another_pool_is_refused(start_cluster, source, backup):
    with run_workers(source, backup, 1, "--follow") as (follower,):
        follower.stdout.readline()
        other = start_cluster(1, "--in-memory")
        assert (
            b"a backup of pool" in other.run_deed(*backup.command, "--shared", exit_code=1).stderr
        )


FOLLOW_OPTIONS = ("--follow", "--interval", 0.5, "--undo-period", 60, "--worker-timeout", 4)


def read_metrics_url(process):
    return re.search(r"the metrics are at (\S+)/metrics", process.stderr.readline().decode())[1]


def read_lag_s(url):
    text = send_request(url, "GET", "/metrics").expect(200).body.decode()
    return float(re.search(r"^deed_backup_lag_seconds (\S+)", text, re.MULTILINE)[1])


def test_followers_update_the_backup_and_report_its_lag(source, backup):
    node, options = source.nodes[0], (*FOLLOW_OPTIONS, "--metrics-listen", "127.0.0.1:0")
    with run_workers(source, backup, 2, *options) as (first, second):
        url = read_metrics_url(second)
        with run_merges(node, "merged") as states:
            for _ in range(3):
                assert json.loads(second.stdout.readline())["lag_seconds"] > 0
            first.kill()
        wait_until(lambda: set(list_manifest_ids(backup, "merged")) == set(states[-1]))

        with contextlib.ExitStack() as outage:
            source.set_faults(error_before_apply=1, read_error=1)
            outage.callback(source.set_faults)
            start_lag_s = read_lag_s(url)
            wait_until(lambda: read_lag_s(url) > start_lag_s + 3)
            outage_lag_s = read_lag_s(url)
        wait_until(lambda: read_lag_s(url) < outage_lag_s)
    assert backup.read_namespaces("merged") == [states[-1]]


def test_recovery_ends_a_follower_and_needs_no_other_step(source, backup):
    with (
        run_workers(source, backup, 1, *FOLLOW_OPTIONS, "--adopt") as (follower,),
        run_merges(source.nodes[0], "merged") as states,
    ):
        wait_until(lambda: json.loads(follower.stdout.readline())["parts"] >= 8)
        with pause_process(follower):
            assert run_json(backup, "recover")["parts"] >= 8
            recovered_parts = backup.read_namespaces("merged")
        assert follower.wait(TIMEOUT_S) == 1
    assert recovered_parts[0] in states and backup.read_namespaces("merged") == recovered_parts
    assert b"has been recovered" in source.run_deed(*backup.command, "--adopt", exit_code=1).stderr
    assert backup.read_namespaces("merged") == recovered_parts
    assert b"recovered already" in backup.run_deed("recover", exit_code=1).stderr
    assert b"is no backup" in source.run_deed("recover", exit_code=1).stderr


def test_follower_waits_at_the_view_limit_of_the_backup(source, backup):
    publish_parts(source.nodes[0], "t", {"first": {"data": b"1"}})
    run_json(source, *backup.command)
    with backup.start_node() as node:

        def open_view(_):
            path = "/v1/namespaces/t/views?lease_ms=3600000"
            return send_request(node.url, "POST", path).expect(200).json["view_id"]

        with ThreadPoolExecutor(64) as executor:
            view_ids = list(executor.map(open_view, range(10_000)))
        publish_parts(source.nodes[0], "t", {"second": {"data": b"2"}})
        assert b"10000 open views" in source.run_deed(*backup.command, exit_code=2).stderr
        with run_workers(source, backup, 1, *FOLLOW_OPTIONS) as (follower,):
            message = next(line for line in follower.stderr if b"10000 open views" in line)
            assert b"the run has failed, and is repeated" in message
            assert list(read_parts(node, "t")) == ["first"]
            backup.run_deed("view", "release", "t", view_ids[0])
            assert json.loads(follower.stdout.readline())["parts"] == 2
        assert list(read_parts(node, "t")) == ["first", "second"]


def test_interval_must_bound_the_number_of_views(source, backup):
    result = source.run_deed(*backup.command, "--follow", "--interval", 1, exit_code=2)
    assert b"at most 9000 times --interval" in result.stderr
