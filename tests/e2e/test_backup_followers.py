"""`deed backup --follow` exits for the errors that need an operator, and only for those."""

import contextlib
import json

import pytest
from backups import Backup, list_manifest_ids, run_workers
from harness import TIMEOUT_S, wait_until, write_directory
from migration import publish_parts, run_json
from pool_objects import PoolObjects

FOLLOW_OPTIONS = ("--follow", "--undo-period", 60, "--interval")


@pytest.fixture
def source(start_cluster):
    cluster = start_cluster(1, "--in-memory", "--latency", "express")
    publish_parts(cluster.nodes[0], "t", {"p": {}})
    return cluster


@pytest.fixture
def backup(start_cluster, tmp_path):
    return Backup(start_cluster(1, "--in-memory", "--latency", "express"), tmp_path / "node.log")


def wait_for_message(process, text):
    assert any(text in line for line in process.stderr), "the worker has exited"


@pytest.mark.parametrize("failed_store", ["source", "backup"])
def test_follower_starts_during_an_outage(source, backup, failed_store):
    store = source if failed_store == "source" else backup.store
    store.set_faults(client="worker0", error_before_apply=1, read_error=1)
    with run_workers(source, backup, 1, *FOLLOW_OPTIONS, 1, "--timeout", 5) as (follower,):
        wait_for_message(follower, b"is repeated")
        store.set_faults()
        assert json.loads(follower.stdout.readline())["parts"] == 1


def test_follower_exits_once_its_node_has_stopped(source, backup):
    with run_workers(source, backup, 1, *FOLLOW_OPTIONS, 1) as (follower,):
        follower.stdout.readline()
        objects = PoolObjects(backup.store)
        objects.prefix = "backup"
        objects.cluster.env = backup.store.env | {"DEED_POOL": backup.url}
        for key in objects.list_keys():
            if not key.startswith("pool/"):
                objects.delete(key)
        assert b"has stopped" in follower.communicate(timeout=TIMEOUT_S)[1]
        assert follower.returncode == 1


@pytest.mark.parametrize("interval_s", [0.1, 2])
def test_followers_of_other_prefixes_take_turns(source, backup, interval_s):
    node, tables = source.nodes[0], ("a", "b", "c")
    run_json(source, *backup.command)
    with contextlib.ExitStack() as stack:
        for table in tables:
            publish_parts(node, table, {"old": {}})
            options = (*FOLLOW_OPTIONS, interval_s, "--prefix", table)
            stack.enter_context(run_workers(source, backup, 1, *options))
        for name in ("first", "second", "third"):
            for table in tables:
                publish_parts(node, table, {name: {}})
            wait_until(lambda n=name: all(n in list_manifest_ids(backup, each) for each in tables))


def test_follower_of_a_backup_waits_for_its_update(source, backup, tmp_path):
    run_json(source, *backup.command)
    directory = write_directory(tmp_path / "part", {})
    for name in ("pending/0", "pending-enabled"):
        backup.run_deed("publish", ".deed-backup", name, directory)
    second = Backup(backup.store, backup.log_path, "second")
    options = (*FOLLOW_OPTIONS, 1, *backup.options)
    with run_workers(backup.store, second, 1, *options) as (follower,):
        wait_for_message(follower, b"pending transactions")
        backup.run_deed("rm", ".deed-backup", "pending/0")
        assert json.loads(follower.stdout.readline())["parts"] == 1


def test_recovered_backup_keeps_its_own_backup(source, backup):
    run_json(source, *backup.command)
    second = Backup(backup.store, backup.log_path, "second")
    run_json(backup, *second.command)
    backup.run_deed("recover")
    names = list_manifest_ids(backup, ".deed-backup")
    assert [name.split("/")[0] for name in names] == ["markers", "recovered"]
    assert run_json(backup, *second.command)["parts"] == 1
