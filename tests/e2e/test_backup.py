"""`deed backup` follows docs/backup.md."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from backups import Backup, list_manifest_ids, pause_process, run_merges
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
from migration import create_parts, kill_when, publish_parts, read_parts, run_json
from pool_objects import PoolObjects
from signed_request import request_object

MIB = 1 << 20
MAX_DIRECT_CHANGE_COUNT = 10_000
MAX_OLD_MARKER_COUNT = 100


@pytest.fixture
def backup(start_cluster, tmp_path):
    return Backup(start_cluster(1, "--in-memory", "--latency", "express"), tmp_path / "node.log")


def commit_as_earlier_run(backup, mutations, directory):
    transaction_path = directory / "transaction.json"
    transaction_path.write_text(json.dumps({"mutations": mutations}))
    backup.run_deed("transaction", transaction_path, "--server-id", "deed-backup-earlier")


def test_manual_recovers_a_destroyed_pool_after_kills_under_load(start_cluster, backup):
    options = ("--gc-interval", "0.2", "--gc-retention", "0", "--pack-threshold", "2KiB")
    source = start_cluster(3, "--in-memory", "--latency", "express", *options)
    leader, node, _ = source.nodes
    backup_command, collect_command = backup.get_manual_commands("deed backup")
    old_parts = create_parts(5)
    publish_parts(leader, "bulk", old_parts)
    leader.publish("merged", "part_000000", create_files()).expect(200)
    with run_merges(node, "merged") as states:
        run_json(source, *backup_command)
        first_backup = backup.read_namespaces("bulk", "merged")
        assert first_backup[0] == old_parts and first_backup[1] in states

        new_parts = create_parts(40, file_count=3) | {"z_large": {"f": os.urandom(20 * MIB)}}
        publish_parts(leader, "bulk", new_parts)
        source.set_faults(latency_multiplier=10, methods=["GET"])
        slow_command = (*backup_command, "--concurrency", 1, "--lease", 3)
        kill_when(lambda: backup.count_staged_parts() >= 2, source, *slow_command)
        leader.kill()
        assert backup.read_namespaces("bulk", "merged") == first_backup

        source.set_faults(read_error=0.02)
        backup.store.set_faults(error_after_apply=0.05, corrupt_read=0.02)
        first_state_index = len(states) - 2
        report = run_json(source, *backup_command)
        backup.store.set_faults()
        source.set_faults()
    assert report["resumed_parts"] >= 2 and report["parts"] == len(new_parts) + 8
    assert report["resumed_parts"] + report["copied_parts"] <= report["parts"]
    wait_until(lambda: run_json(source, "view", "ls", "bulk")["views"] == [])
    source.stop()  # Its store was in memory.

    collection = json.loads(run_deed(*collect_command, "--json", env=backup.store.env).stdout)
    assert collection["deleted_object_count"] > 0
    outputs = [
        run_deed(*command, "--json", env=backup.store.env).stdout
        for command in backup.get_manual_commands("deed fsck")
    ]
    assert json.loads(outputs[-1]) == report
    with backup.start_node() as recovered:
        assert read_parts(recovered, "bulk") == new_parts
        assert read_parts(recovered, "merged") in states[first_state_index:]
        recovered.publish("bulk", "after_recovery", create_files()).expect(200)
    backup.run_deed("fsck", "--verify-data")


def start_slow_backup(source, backup, *options):
    """Returns the process once it has staged a part. It stays slow until the faults are cleared."""
    source.set_faults(latency_multiplier=30, methods=["GET"], key_prefix="pool/blobs/")
    arguments = (*backup.command, "--dir", source.directory, "--concurrency", "1", *options)
    process = subprocess.Popen([DEED, *arguments], env=create_environment(), stderr=subprocess.PIPE)
    wait_until(lambda: process.poll() is not None or backup.count_staged_parts() > 0)
    return process


@pytest.mark.parametrize("is_assembled", [False, True])
def test_ttl_ends_in_the_backup_during_a_run(start_cluster, backup, tmp_path, is_assembled):
    source = start_cluster(1, "--in-memory", "--latency", "express", "--pack-threshold", "0")
    writer = source.nodes[0]
    put = {"type": "put", "namespace": "t", "empty": True}
    writer.commit(put | {"name": "kept"}, put | {"name": "marker", "ttl_ms": 15_000}).expect(200)
    run_json(source, *backup.command)
    writer.request("DELETE", format_path("t", "parts", "marker"))
    publish_parts(writer, "t", create_parts(60, file_count=1))
    if is_assembled:
        add_obsolete_parts(backup, "kept", tmp_path)
    with backup.start_node() as node, start_slow_backup(source, backup) as process:
        with pause_process(process):
            # A refused write makes the server the leader.
            node.commit({"type": "remove", "namespace": "t", "name": "absent"}).expect(412)
            wait_until(lambda: node.resolve("t", "marker").status == 404, "the end of the TTL")
            source.set_faults()
        _, error_output = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0, error_output
    assert list_manifest_ids(backup, "t") == list_manifest_ids(source, "t")


def test_run_keeps_its_instant_beyond_its_lease_while_the_collector_deletes(start_cluster, backup):
    options = ("--gc-interval", "0.2", "--gc-retention", "0", "--pack-threshold", "0")
    source = start_cluster(1, "--in-memory", "--latency", "express", *options)
    run_json(source, *backup.command)
    parts = create_parts(60, file_count=1)
    publish_parts(source.nodes[0], "t", parts)
    with start_slow_backup(source, backup, "--lease", "4") as process:
        source.nodes[0].commit({"type": "drop", "namespace": "t", "permanent": True}).expect(200)
        _, error_output = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0, error_output
    assert backup.read_namespaces("t") == [parts]
    wait_until(lambda: not PoolObjects(source).list_keys("blobs/"))


def test_later_run_fences_an_earlier_one(start_cluster, backup):
    source = start_cluster(1, "--in-memory", "--latency", "express", "--pack-threshold", "0")
    run_json(source, *backup.command)
    publish_parts(source.nodes[0], "t", create_parts(60, file_count=1))
    with start_slow_backup(source, backup) as process:
        with pause_process(process):
            source.set_faults()
            source.nodes[0].commit({"type": "drop", "namespace": "t"}).expect(200)
            parts = create_parts(3)
            publish_parts(source.nodes[0], "t", parts)
            run_json(source, *backup.command)
        _, error_output = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 1 and b"a later backup has claimed" in error_output, error_output
    assert backup.read_namespaces("t") == [parts]


def test_update_copies_only_changed_versions(cluster, namespace, backup):
    node, command = cluster.nodes[0], (*backup.command, "--prefix", namespace)
    namespaces = [f"{namespace}.{index}" for index in range(20)]
    parts = create_parts(2) | {"../ü\n": {"f": os.urandom(3 * MIB)}, "no_files": {}}
    for name in namespaces:
        publish_parts(node, name, parts if name == namespaces[0] else create_parts(1))
    assert run_json(cluster, *command)["copied_parts"] == 23
    assert run_json(cluster, *command)["copied_parts"] == 0

    table = {"namespace": namespaces[0], "name": "part_000000"}
    clone = {"type": "clone", "to_name": "part_000000", "overwrite": True, "attributes": {"a": "b"}}
    node.commit(table | clone, table | {"type": "remove", "name": "part_000001"}).expect(200)
    node.commit({"type": "drop", "namespace": namespaces[1]}).expect(200)
    report = run_json(cluster, *command)
    assert (report["copied_parts"], report["removed_parts"], report["parts"]) == (1, 2, 21)
    for name in namespaces:
        assert list_manifest_ids(backup, name) == list_manifest_ids(cluster, name)
    assert run_json(cluster, "view", "ls", namespaces[0])["views"] == []
    assert backup.count_staged_parts() == 0

    backup.run_deed("rm", namespaces[0], "no_files")
    assert run_json(cluster, *command)["copied_parts"] == 1
    second = Backup(backup.store, backup.log_path, "second")
    assert run_json(backup, *second.command)["namespaces"] == len(namespaces)
    with second.start_node() as recovered:
        assert read_parts(recovered, namespaces[0]) == read_parts(node, namespaces[0])
        assert recovered.resolve(namespaces[0], "part_000000").json["attributes"] == {"a": "b"}


def test_changes_beyond_one_transaction_replace_the_namespace(cluster, namespace, backup):
    node, command = cluster.nodes[0], (*backup.command, "--prefix", namespace)
    publish_parts(node, namespace, {"kept": {"f": b"1"}, "removed": {}, "replaced": {}})
    run_json(cluster, *command)
    publish_parts(node, namespace, {"replaced": {"f": b"2"}})
    rename = {"type": "rename", "namespace": namespace, "name": "removed", "to_name": "empty"}
    clone = {"type": "clone", "namespace": namespace, "name": "empty"}
    clones = (clone | {"to_name": f"clone_{index}"} for index in range(MAX_DIRECT_CHANGE_COUNT))
    node.commit(rename, *clones).expect(200)
    assert run_json(cluster, *command)["copied_parts"] == MAX_DIRECT_CHANGE_COUNT + 2
    assert list_manifest_ids(backup, namespace) == list_manifest_ids(cluster, namespace)
    assert run_json(cluster, *command)["copied_parts"] == 0
    assert run_json(backup, "fsck")["part_count"] == MAX_DIRECT_CHANGE_COUNT + 3 + 3  # And records.
    node.request("DELETE", format_path(namespace)).expect(200)
    assert run_json(cluster, *command)["removed_parts"] == MAX_DIRECT_CHANGE_COUNT + 3
    assert list_manifest_ids(backup, namespace) == {}


def test_copy_that_cannot_be_read_back_changes_nothing(cluster, namespace, backup):
    node, command = cluster.nodes[0], (*backup.command, "--prefix", namespace)
    parts = create_parts(1)
    publish_parts(node, namespace, parts)
    run_json(cluster, *command)
    node.publish(namespace, "large", {"f": os.urandom(MIB)}).expect(200)
    backup.store.set_faults(corrupt_read=1, key_prefix="backup/blobs/")
    assert b'"large"' in cluster.run_deed(*command, "--timeout", 3, exit_code=1).stderr
    backup.store.set_faults()
    assert list(list_manifest_ids(backup, namespace)) == list(parts)
    assert run_json(cluster, *command)["copied_parts"] == 1


def test_state_that_version_0_4_has_stored_is_updated(cluster, namespace, backup, tmp_path):
    command = (*backup.command, "--prefix", namespace)
    publish_parts(cluster.nodes[0], namespace, {"p": {}})
    run_json(cluster, *command)
    attributes = run_json(backup, "resolve", ".deed-backup", "claim")["attributes"]
    attributes["source_pool_id"] += " (updates need deed 0.4 or later)"
    clone = {"type": "clone", "namespace": ".deed-backup", "name": "claim"}
    claim = clone | {"to_name": "claim", "overwrite": True, "attributes": attributes}
    restore_record = clone | {"to_namespace": ".deed-restore", "to_name": "record"}
    commit_as_earlier_run(backup, [restore_record, claim], tmp_path)
    assert run_json(cluster, *command)["copied_parts"] == 0
    assert list_manifest_ids(backup, ".deed-restore") == {}


def test_records_of_restores_are_not_copied(start_cluster, backup):
    source = start_cluster(1, "--in-memory")
    publish_parts(source.nodes[0], "t", {"p": {}})
    operation_id = run_json(source, "drop", "t")["operation_id"]
    source.run_deed("restore", "t", "--before", operation_id, "--to", "t")
    assert b".deed-restore" in source.run_deed("ls").stdout.split()
    assert run_json(source, *backup.command)["namespaces"] == 1
    assert backup.run_deed("ls").stdout.split() == [b".deed-backup", b"t"]


def test_prefix_that_matches_no_namespace_needs_a_flag(cluster, namespace, backup):
    command = (*backup.command, "--prefix", namespace)
    assert b"--allow-empty" in cluster.run_deed(*command, exit_code=2).stderr
    backup.run_deed("ls", exit_code=1)  # The destination was not created.
    assert run_json(cluster, *command, "--allow-empty")["namespaces"] == 0


def test_manual_undoes_a_drop_that_the_backup_has_followed(start_cluster, backup, tmp_path):
    source = start_cluster(1, "--in-memory", "--pack-threshold", "0")
    parts = create_parts(3)
    publish_parts(source.nodes[0], "db.events", parts)
    backup_command, collect_command = backup.get_manual_commands("deed backup")
    run_json(source, *backup_command)
    source.run_deed("drop", "db.events", "--permanent")
    for _ in range(2):
        run_json(source, *backup_command)
        run_deed(*collect_command, env=backup.store.env)
    assert list_manifest_ids(backup, "db.events") == {}

    list_command, *copy_commands = backup.get_manual_commands("deed view ls")
    (view,) = json.loads(run_deed(*list_command, "--json", env=backup.store.env).stdout)["views"]
    assert view["lease_ms"] == 24 * 3600 * 1000
    values = {"VIEW_ID": view["view_id"], "/mnt/export": tmp_path / "export"}
    for command, env in zip(copy_commands, (backup.store.env, source.env), strict=True):
        run_deed(*(values.get(word, word) for word in command), env=env)
    assert read_parts(source.nodes[0], "db.events") == parts
    (renewed,) = run_json(backup, "view", "ls", "db.events")["views"]
    assert view["opening_time_ms"] == renewed["opening_time_ms"] < renewed["renewal_time_ms"]

    source.run_deed("rm", "db.events", "part_000000")  # As a merge does.
    run_deed(*(values.get(word, word) for word in copy_commands[-1]), env=source.env, exit_code=1)
    assert "part_000000" not in source.nodes[0].list_names("db.events")


def test_undo_period_of_zero_keeps_no_state(cluster, namespace, backup):
    command = (*backup.command, "--prefix", namespace, "--undo-period")
    for content in (b"1", b"2"):
        publish_parts(cluster.nodes[0], namespace, {"p": {"f": content}})
        run_json(cluster, *command, 0)
    assert run_json(backup, "view", "ls", namespace)["views"] == []
    assert b"at most 86400" in cluster.run_deed(*command, 86401, exit_code=2).stderr


def test_markers_of_imports_follow_their_namespace(start_cluster, backup, tmp_path):
    source = start_cluster(1, "--in-memory")
    tree = write_directory(tmp_path / "tree", {"p1/f": b"1", "p2/f": b"2"})
    names = ("updated", "stale", "é")
    merge = {
        "type": "concatenate",
        "sources": [{"name": "p1"}, {"name": "p2"}],
        "to_name": "merged",
    }
    for name in names:
        run_json(source, "import", name, tree)
        source.nodes[0].commit(merge | {"namespace": name}).expect(200)
    report = run_json(source, *backup.command)
    assert (report["namespaces"], report["parts"], report["copied_parts"]) == (3, 3, 3)
    write_directory(tree / "p3", {"f": b"3"})
    for name in names:
        run_json(source, "import", name, tree, "--if-removed", "skip")
        source.run_deed("rm", name, "p3")
    run_json(source, *backup.command, "--prefix", "updated")

    backup.run_deed("recover")
    for name in names:
        run_json(backup, "import", name, tree, "--if-removed", "skip")
        assert list(list_manifest_ids(backup, name)) == ["merged"] + ["p3"] * (name != "updated")


def test_part_that_differs_from_the_record_is_copied_again(cluster, namespace, backup, tmp_path):
    """A repair leaves this state if it rolls back a namespace, but not `.deed-backup`."""
    command = (*backup.command, "--prefix", namespace)
    publish_parts(cluster.nodes[0], namespace, {"x": {"f": b"new"}})
    run_json(cluster, *command)
    directory = write_directory(tmp_path / "x", {"f": b"old"})
    options = ("--overwrite", "--server-id", "deed-backup-earlier")
    backup.run_deed("publish", namespace, "x", directory, *options)
    assert run_json(cluster, *command)["copied_parts"] == 1
    assert backup.run_deed("cat", namespace, "x", "f").stdout == b"new"


def test_backup_without_its_claim_can_be_adopted(cluster, namespace, backup):
    command = (*backup.command, "--prefix", namespace)
    publish_parts(cluster.nodes[0], namespace, create_parts(1))
    run_json(cluster, *command)
    assert run_json(backup, "resolve", ".deed-backup", "claim")["files"] == []
    backup.run_deed("rm", ".deed-backup", "claim")
    assert b"--adopt" in cluster.run_deed(*command, exit_code=1).stderr
    assert run_json(cluster, *command, "--adopt")["copied_parts"] == 0
    run_json(cluster, *command)


def test_copy_of_the_source_is_refused(start_cluster, backup):
    source = start_cluster(1, "--in-memory")
    publish_parts(source.nodes[0], "t", create_parts(1))
    source.nodes[0].kill(signal.SIGTERM)
    objects = PoolObjects(source)
    for key in objects.list_keys():
        request_object(source.env | {"DEED_POOL": "s3://deed/copy"}, "PUT", key, objects.read(key))
    source.restart_node(source.nodes[0])
    publish_parts(source.nodes[0], "u", create_parts(1))
    run_json(source, *backup.command)
    # A copy of the store's disk differs from the original only in its endpoint, like this alias.
    alias_command = (
        *backup.command,
        "--endpoint",
        source.endpoint.replace("127.0.0.1", "localhost"),
    )
    assert b"a copy of that pool" in run_deed(*alias_command, env=source.env, exit_code=1).stderr
    run_deed(*alias_command, "--adopt", env=source.env)
    run_deed(*alias_command, env=source.env)

    def back_up_copy(*options, exit_code=1):
        command = (*backup.command, "--pool", "s3://deed/copy", *options)
        return run_deed(*command, env=source.env, exit_code=exit_code).stderr

    assert b"a copy of that pool" in back_up_copy()
    assert b"an older or a diverged copy" in back_up_copy("--adopt")
    run_deed(*alias_command, env=source.env)  # The refused run has not changed the claim.
    backup.run_deed("rm", ".deed-backup", "claim")
    assert b'"u", which the source does not list' in back_up_copy("--adopt")
    backup.run_deed("drop", "u")
    back_up_copy("--adopt", exit_code=0)


def test_older_or_diverged_copy_at_the_same_address_is_refused(start_cluster, backup, tmp_path):
    directory = tmp_path / "source"

    def run_backup(part_name, exit_code=0):
        source = start_cluster(1, directory=directory)
        publish_parts(source.nodes[0], "t", {part_name: {}})
        result = source.run_deed(*backup.command, exit_code=exit_code)
        run_deed("cluster", "down", "--dir", directory)
        return result.stderr

    def exchange_stores():
        (directory / "store").rename(tmp_path / "previous")
        (tmp_path / "other").rename(directory / "store")
        (tmp_path / "previous").rename(tmp_path / "other")

    run_backup("common")
    shutil.copytree(directory / "store", tmp_path / "other")
    run_backup("original_1")
    exchange_stores()
    for part_name in ("copy_1", "copy_2"):  # A refused run does not change the verdict.
        assert b"an older or a diverged copy" in run_backup(part_name, exit_code=1)
    assert list(list_manifest_ids(backup, "t")) == ["common", "original_1"]
    exchange_stores()
    run_backup("original_2")
    assert list(list_manifest_ids(backup, "t")) == ["common", "original_1", "original_2"]


def test_source_keeps_a_bounded_number_of_markers(start_cluster, backup):
    source = start_cluster(1, "--in-memory")
    run_json(source, *backup.command)
    (recorded_name,) = list_manifest_ids(source, ".deed-backup")
    # Their names are later than the recorded one, as those of killed runs are.
    later_names = [f"{recorded_name}.{index:03}" for index in range(MAX_OLD_MARKER_COUNT + 5)]
    publish_parts(source.nodes[0], ".deed-backup", {name: {} for name in later_names})
    run_json(source, *backup.command)
    assert list(list_manifest_ids(source, ".deed-backup"))[:-1] == [recorded_name, *later_names[5:]]


def test_backup_completes_while_imports_create_tables(start_cluster, backup, tmp_path):
    source = start_cluster(1, "--in-memory", "--latency", "s3")
    directory = write_directory(tmp_path / "tree", {"p/f": b"1"})
    writer_count, imported_names, is_stopped = 24, [], threading.Event()

    def import_tables(writer_index):
        for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            source.run_deed("import", f"t{writer_index}_{index}", directory)
            imported_names.append(f"t{writer_index}_{index}")

    with ThreadPoolExecutor(writer_count) as executor:
        results = executor.map(import_tables, range(writer_count))
        try:
            wait_until(lambda: len(imported_names) >= writer_count, "the first imports")
            expected_names = set(imported_names)
            report = run_json(source, *backup.command)
        finally:
            is_stopped.set()
        list(results)
    names = set(backup.run_deed("ls").stdout.decode().split())
    assert expected_names <= names
    markers = list_manifest_ids(backup, "~deed-import")
    assert sum("/table-" not in name for name in markers) == report["parts"]


def test_cluster_directory_identifies_the_source(start_cluster, backup, tmp_path):
    source = start_cluster(1)
    publish_parts(source.nodes[0], "t", create_parts(1))
    run_json(source, *backup.command)
    run_deed("cluster", "down", "--dir", source.directory)
    shutil.copytree(source.directory / "store", tmp_path / "copy" / "store")
    copy = start_cluster(1, directory=tmp_path / "copy")
    assert b"a copy of that pool" in copy.run_deed(*backup.command, exit_code=1).stderr
    assert run_json(start_cluster(1, directory=source.directory), *backup.command)["parts"] == 1


def test_part_that_another_writer_adds_during_the_run_stays(start_cluster, backup, tmp_path):
    source = start_cluster(1, "--in-memory", "--latency", "express", "--pack-threshold", "0")
    run_json(source, *backup.command)
    publish_parts(source.nodes[0], "t", create_parts(60, file_count=1))
    directory = write_directory(tmp_path / "part", {"f": b"foreign"})
    with start_slow_backup(source, backup) as process:
        with pause_process(process):
            backup.run_deed("publish", "t", "part_000059", directory)
            source.set_faults()
        _, error_output = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 1 and b"has written the part" in error_output, error_output
    assert backup.read_namespaces("t") == [{"part_000059": {"f": b"foreign"}}]


@pytest.mark.parametrize(
    ("is_recovery", "has_long_names"), [(True, False), (False, False), (True, True)]
)
def test_interrupted_switch_is_completed(
    start_cluster, backup, tmp_path, is_recovery, has_long_names
):
    source = start_cluster(1, "--in-memory", "--latency", "express", "--pack-threshold", "0")
    node, namespaces = source.nodes[0], [f"t{index:02}" for index in range(16)]
    publish_parts(node, "t00", {"moved": {"f": b"1"}})
    run_json(source, *backup.command)
    # The removals of these 3,000 parts take 18 MB as JSON, which is above the limit of a request.
    clone = {"type": "clone", "namespace": "t00", "name": "moved", "to_namespace": "t15"}
    for prefix in "ab" * has_long_names:
        names = (f"{prefix}{index}".ljust(1000, "\x01") for index in range(1500))
        commit_as_earlier_run(backup, [clone | {"to_name": name} for name in names], tmp_path)
    rename = {"type": "rename", "namespace": "t00", "name": "moved", "to_name": "moved"}
    node.commit(rename | {"to_namespace": "t15"}).expect(200)
    for name in namespaces:
        publish_parts(node, name, create_parts(2, file_count=1))
    # A foreign part in the last namespace ends the run after its first transaction.
    with start_slow_backup(source, backup) as process:
        with pause_process(process):
            backup.run_deed("publish", "t15", "foreign", write_directory(tmp_path / "part", {}))
            source.set_faults()
        assert b"has written the part" in process.communicate(timeout=TIMEOUT_S)[1]
    backup.run_deed("rm", "t15", "foreign")
    assert not any("moved" in list_manifest_ids(backup, name) for name in ("t00", "t15"))
    second = Backup(backup.store, backup.log_path, "second")
    for options in ((), ("--prefix", "t")):
        result = backup.run_deed(*second.command, *options, exit_code=1)
        assert b"a backup with pending transactions" in result.stderr
    if is_recovery:
        assert run_json(backup, "recover", "--keep-backup")["namespaces"] == len(namespaces)
    else:
        run_json(source, *backup.command, "--prefix", "other", "--allow-empty")
    for name in ("t00", "t15"):
        assert list_manifest_ids(backup, name) == list_manifest_ids(source, name)
    assert run_json(backup, *second.command, "--prefix", "t1")["namespaces"] == 6
    run_json(source, *backup.command)
    assert run_json(backup, "ls", ".deed-backup", "--prefix", "pending")["parts"] == []


def test_recovery_keeps_the_copies_of_an_unfinished_first_run(start_cluster, backup, tmp_path):
    source = start_cluster(1, "--in-memory", "--latency", "express", "--pack-threshold", "0")
    publish_parts(source.nodes[0], "t", create_parts(32, file_count=1))
    # The destination must exist before its staged parts can be counted.
    backup.run_deed("publish", ".deed-backup", "other", write_directory(tmp_path / "part", {}))
    with start_slow_backup(source, backup) as process:
        process.kill()
    source.set_faults()
    staged_count = backup.count_staged_parts()
    assert b"no run of the backup has completed" in backup.run_deed("recover", exit_code=1).stderr
    assert run_json(source, *backup.command)["resumed_parts"] >= staged_count > 0


@pytest.mark.parametrize("foreign_name", ["moved", "obsolete"])
def test_refused_pending_switch_is_kept(start_cluster, backup, tmp_path, foreign_name):
    source = start_cluster(1, "--in-memory", "--latency", "express", "--pack-threshold", "0")
    node = source.nodes[0]
    publish_parts(node, "t00", {"moved": {"f": b"1"}})
    publish_parts(node, "t15", {"obsolete": {}})
    run_json(source, *backup.command)
    rename = {"type": "rename", "namespace": "t00", "name": "moved", "to_name": "moved"}
    node.commit({"type": "drop", "namespace": "t15"}).expect(200)
    node.commit(rename | {"to_namespace": "t15"}).expect(200)
    for index in range(15):
        publish_parts(node, f"t{index:02}", create_parts(2, file_count=1))
    directory = write_directory(tmp_path / "part", {})
    with start_slow_backup(source, backup) as process:
        with pause_process(process):
            backup.run_deed("publish", "t15", foreign_name, directory, "--overwrite")
            source.set_faults()
        assert b"has written the part" in process.communicate(timeout=TIMEOUT_S)[1]
    source.run_deed(*backup.command, exit_code=1)
    backup.run_deed("rm", "t15", foreign_name)

    backup.run_deed("rm", ".deed-backup", "claim")
    second = Backup(backup.store, backup.log_path, "second")
    assert b"with pending transactions" in backup.run_deed(*second.command, exit_code=1).stderr
    backup.commit_pending_switches()
    for name in ("t00", "t15"):
        assert list_manifest_ids(backup, name) == list_manifest_ids(source, name)


def add_obsolete_parts(backup, name, directory):
    """Clones the part `name` of "t", so that the next update has too many changes."""
    clone = {"type": "clone", "namespace": "t", "name": name}
    clones = [clone | {"to_name": f"clone_{index}"} for index in range(MAX_DIRECT_CHANGE_COUNT + 1)]
    commit_as_earlier_run(backup, clones, directory)


def test_namespace_that_keeps_no_part_is_replaced(start_cluster, backup, tmp_path):
    source = start_cluster(1, "--in-memory")
    publish_parts(source.nodes[0], "t", {"replaced": {}})
    run_json(source, *backup.command)
    add_obsolete_parts(backup, "replaced", tmp_path)
    publish_parts(source.nodes[0], "t", {"replaced": {"f": b"1"}, "added": {}})
    run_json(source, *backup.command)
    assert list_manifest_ids(backup, "t") == list_manifest_ids(source, "t")


@pytest.mark.parametrize("keeps_part", [False, True])
def test_replacement_of_a_namespace_is_refused_by_a_foreign_part(
    start_cluster, backup, tmp_path, keeps_part
):
    """The recovery commits the stored switch without the listing that precedes it in a run."""
    source = start_cluster(1, "--in-memory", "--latency", "express", "--pack-threshold", "0")
    publish_parts(source.nodes[0], "t", {"first": {}})
    run_json(source, *backup.command)
    add_obsolete_parts(backup, "first", tmp_path)
    if not keeps_part:
        source.nodes[0].commit({"type": "drop", "namespace": "t"}).expect(200)
    publish_parts(source.nodes[0], "a", create_parts(60, file_count=1))
    with start_slow_backup(source, backup) as process:
        with pause_process(process):
            backup.run_deed("publish", "t", "foreign", write_directory(tmp_path / "part", {}))
            source.set_faults()
        assert b"has written the part" in process.communicate(timeout=TIMEOUT_S)[1]
    backup.commit_pending_switches(exit_code=0 if keeps_part else 1)
    backup.run_deed("resolve", "t", "foreign")
    backup.run_deed("rm", "t", "foreign")
    backup.commit_pending_switches()
    # With a kept part, the run has failed before it stored a state that has the foreign one.
    names = list_manifest_ids(backup, "t")
    assert "foreign" not in names and len(names) == (MAX_DIRECT_CHANGE_COUNT + 2) * keeps_part


def test_superseded_run_stops_copying(start_cluster, backup):
    source = start_cluster(1, "--in-memory", "--latency", "express", "--pack-threshold", "0")
    run_json(source, *backup.command)
    parts = create_parts(300, file_count=1)
    publish_parts(source.nodes[0], "t", parts)
    with start_slow_backup(source, backup) as process:
        run_json(source, *backup.command, "--prefix", "other", "--allow-empty")
        _, error_output = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 1 and b"a later backup has claimed" in error_output, error_output
    assert backup.count_staged_parts() < len(parts) // 2


def test_destination_with_other_data_is_refused(cluster, namespace, backup):
    def expect_refusal(source, url, endpoint, message, exit_code=1):
        command = ("backup", "--to", url, "--to-endpoint", endpoint, "--prefix", namespace)
        assert message in source.run_deed(*command, exit_code=exit_code).stderr

    store = backup.store
    for pool in (cluster, store):
        publish_parts(pool.nodes[0], namespace, create_parts(1))
    expect_refusal(cluster, "s3://deed/pool/backup", cluster.endpoint, b"overlaps", exit_code=2)
    alias = cluster.endpoint.replace("127.0.0.1", "localhost")
    expect_refusal(cluster, "s3://deed/pool", alias, b"itself", exit_code=2)
    expect_refusal(cluster, "s3://deed/pool", store.endpoint, b"is no backup")
    Backup(store, backup.log_path, "empty").run_deed(
        "import", "t", backup.log_path.parent, "--prefix", "absent", exit_code=2
    )
    expect_refusal(cluster, "s3://deed/empty", store.endpoint, b"chunk size")
    run_json(cluster, *backup.command, "--prefix", namespace)
    expect_refusal(store, backup.url, store.endpoint, b"is a backup of pool")
    with backup.start_node() as node:
        node.publish(namespace, "foreign", create_files()).expect(200)
    expect_refusal(cluster, backup.url, store.endpoint, b'has written the part "foreign"')
    backup.run_deed("drop", ".deed-backup", "--permanent")
    expect_refusal(cluster, backup.url, store.endpoint, b"is no backup")
    assert list(list_manifest_ids(backup, namespace)) == ["foreign", "part_000000"]

    env = {"DEED_TO_ACCESS_KEY_ID": "unknown", "DEED_TO_SECRET_ACCESS_KEY": "unknown"}
    result = cluster.run_deed(*backup.command, "--timeout", 2, env=env, exit_code=1)
    assert b"the destination: " in result.stderr
