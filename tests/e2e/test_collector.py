"""The collector, the repacker, `deed gc`, `deed fsck` and `deed inspect`, on real processes."""

import json
import os
import pty
import re
import subprocess

import pytest
from harness import (
    DEED,
    TIMEOUT_S,
    create_environment,
    create_files,
    format_path,
    run_deed,
    wait_until,
)
from pool_objects import PoolObjects

LARGE_BYTES = 1 << 20
ROUND_OPTIONS = ("--gc-interval", "0.2", "--chunk-size", "1MiB")
CONTROL_KEY = re.compile(
    r"pool|secret|(gc|members|registrations|namespaces|created|fences)/.*"
    r"|logs/\w+/(head|checkpoints/.*)"
)


@pytest.fixture
def collected_cluster(start_cluster):
    """Two nodes that collect in the background, without retention."""
    return start_cluster(2, *ROUND_OPTIONS, "--gc-retention", "0")


@pytest.fixture
def manual_cluster(start_cluster):
    """One node, in which only `deed gc run` collects."""
    return start_cluster(1, *ROUND_OPTIONS, "--gc-retention", "0", "--no-gc")


def run_json(cluster, *arguments, exit_code=0):
    return json.loads(cluster.run_deed(*arguments, "--json", exit_code=exit_code).stdout)


def create_large_files():
    """Returns the files of a part that is stored as two blobs."""
    return {"large.bin": os.urandom(LARGE_BYTES), "small.txt": os.urandom(100)}


def remove_part(node, name):
    node.request("DELETE", format_path("table", "parts", name)).expect(200)


def drop_table(cluster):
    cluster.run_deed("drop", "table", "--permanent", "--node", cluster.nodes[0].url)


def wait_for_rounds(cluster, round_count):
    last_round = run_json(cluster, "gc", "status")["committed_round"] + round_count
    wait_until(lambda: run_json(cluster, "gc", "status")["committed_round"] >= last_round)


def get_problems(cluster, *arguments):
    report = run_json(cluster, "fsck", *arguments, exit_code=1)
    return {(entry["kind"], entry["object_key"], entry["part"]) for entry in report["problems"]}


def test_pool_drains_to_its_control_objects_after_a_drop_and_a_crash(collected_cluster):
    cluster, pool = collected_cluster, PoolObjects(collected_cluster)
    crashed, survivor = cluster.nodes
    for index in range(4):
        crashed.publish("table", f"large_{index}", create_large_files()).expect(200)
        crashed.publish("table", f"packed_{index}", create_files(5, 600_000)).expect(200)
    crashed.stage("table", create_large_files())
    wait_until(lambda: run_json(cluster, "gc", "status")["logical_bytes"] > 4 * LARGE_BYTES + 12e6)
    blob_hashes = [bytes.fromhex(key.split("/")[1]) for key in pool.list_keys("blobs/")]
    assert sum(blob_hash.endswith(b"PACK") for blob_hash in blob_hashes) >= 4
    assert len(blob_hashes) >= 8
    crashed.kill()
    cluster.run_deed("drop", "table", "--permanent", "--node", survivor.url)

    def is_drained():
        other_keys = [key for key in pool.list_keys() if not CONTROL_KEY.fullmatch(key)]
        return len(other_keys) == 1 and run_json(cluster, "inspect", *other_keys)["kind"] == "seal"

    wait_until(is_drained)
    assert run_json(cluster, "gc", "status")["logical_bytes"] == 0
    assert run_json(cluster, "fsck")["problem_count"] == 0


def test_pause_stops_deletion_until_resume(collected_cluster):
    cluster, pool = collected_cluster, PoolObjects(collected_cluster)
    cluster.nodes[0].publish("table", "part", create_large_files()).expect(200)
    wait_for_rounds(cluster, 2)
    assert run_json(cluster, "gc", "pause") == {"paused": True}
    paused_round = run_json(cluster, "gc", "status")["committed_round"]
    drop_table(cluster)
    assert b"paused" in cluster.run_deed("gc", "run", exit_code=1).stderr
    cluster.run_deed("fsck")
    assert b"blocker: the collector is paused" in cluster.run_deed("gc", "status").stdout
    assert run_json(cluster, "gc", "status")["committed_round"] == paused_round
    assert pool.list_keys("blobs/")

    assert run_json(cluster, "gc", "resume") == {"paused": False}
    wait_until(lambda: not pool.list_keys("blobs/"))


def test_dry_run_changes_nothing_and_run_reclaims(manual_cluster):
    cluster, pool = manual_cluster, PoolObjects(manual_cluster)
    assert b"has not run" in cluster.run_deed("gc", "status").stdout
    files = create_large_files()
    cluster.nodes[0].publish("table", "kept", files).expect(200)
    cluster.nodes[0].publish("table", "removed", create_large_files()).expect(200)
    remove_part(cluster.nodes[0], "removed")
    keys = pool.list_keys()

    estimate = run_json(cluster, "gc", "run", "--dry-run")
    assert LARGE_BYTES < estimate["reclaimable_bytes"] < 2 * LARGE_BYTES
    assert estimate["deleted_object_count"] == 0
    assert set(keys) <= set(pool.list_keys()) and pool.list_keys("gc/") == ["gc/state"]

    report = run_json(cluster, "gc", "run")
    assert LARGE_BYTES < report["deleted_bytes"] < 2 * LARGE_BYTES
    assert len(pool.list_keys("blobs/")) == 2
    assert cluster.nodes[0].read_part("table", "kept") == files


def test_duplicate_content_uploads_nothing_many_rounds_later(collected_cluster):
    cluster, pool = collected_cluster, PoolObjects(collected_cluster)
    files = {"large.bin": os.urandom(4 * LARGE_BYTES)}
    cluster.nodes[0].publish("table", "first", files).expect(200)
    wait_for_rounds(cluster, 4)
    # A pause keeps the epoch fixed, so the publish meets no round that is half announced.
    cluster.run_deed("gc", "pause")
    announced_round = run_json(cluster, "gc", "status")["announced_round"]
    wait_until(lambda: cluster.nodes[1].get_status()["epoch"] == announced_round)
    blobs = pool.list_keys("blobs/")
    uploaded_bytes = cluster.get_store_statistics()["uploaded_bytes"]
    cluster.nodes[1].publish("replica", "second", files).expect(200)
    assert cluster.get_store_statistics()["uploaded_bytes"] - uploaded_bytes < LARGE_BYTES
    assert pool.list_keys("blobs/") == blobs

    cluster.run_deed("gc", "resume")
    drop_table(cluster)
    wait_for_rounds(cluster, 5)
    assert cluster.nodes[0].read_part("replica", "second") == files


def test_replaced_version_is_readable_during_retention_and_gone_after(start_cluster):
    # The version does not expire on the node, whose cache would keep it readable for 5 minutes.
    options = ("--gc-retention", "3600", "--no-gc", "--cache-limit", "0")
    cluster = start_cluster(1, *ROUND_OPTIONS, *options)
    node, old_files = cluster.nodes[0], create_large_files()
    version = node.publish("table", "part", old_files).get_version()
    node.publish("table", "part", create_large_files(), overwrite="true").expect(200)
    assert run_json(cluster, "gc", "run")["deleted_bytes"] == 0
    status = run_json(cluster, "gc", "status")
    assert status["reclaimable_bytes"] > LARGE_BYTES and "retention period" in status["blocker"]
    assert node.read_part("table", "part", version=version) == old_files

    assert run_json(cluster, "gc", "run", "--retention", "0")["deleted_bytes"] > LARGE_BYTES
    path = format_path("table", "parts", "part", "files", "large.bin")
    assert node.request("GET", path, version=version).expect(410).json["error"] == "expired"


def test_sparse_segment_is_repacked(collected_cluster):
    cluster, node = collected_cluster, collected_cluster.nodes[0]
    parts = {str(index): create_files(10, 10_000) for index in range(8)}
    puts = [
        {"type": "put", "namespace": "table", "name": name, "upload_id": node.stage("table", files)}
        for name, files in parts.items()
    ]
    node.commit(*puts).expect(200)
    before = node.resolve("table", "0").json
    for name in list(parts)[1:]:
        remove_part(node, name)

    def is_repacked():
        status = run_json(cluster, "gc", "status")
        return 100_000 < status["logical_bytes"] <= status["physical_bytes"] < 130_000

    wait_until(is_repacked)
    pack_key = PoolObjects(cluster).list_keys("packs/")[0]
    assert run_json(cluster, "inspect", pack_key)["kind"] == "pack"
    assert node.resolve("table", "0").json == before
    assert cluster.nodes[1].read_part("table", "0") == parts["0"]
    assert run_json(cluster, "fsck", "--verify-data")["verified_bytes"] == 100_000


@pytest.mark.parametrize("damage", ["corrupt", "delete"])
def test_damaged_run_stops_deletion_until_a_rebuild(manual_cluster, damage):
    cluster, pool = manual_cluster, PoolObjects(manual_cluster)
    files = create_large_files()
    cluster.nodes[0].publish("table", "kept", files).expect(200)
    cluster.nodes[0].publish("table", "removed", create_large_files()).expect(200)
    cluster.run_deed("gc", "run", "--rounds", 1)
    root_key = run_json(cluster, "inspect", "gc/state")["metadata"]["value"]["index"]
    run_key = run_json(cluster, "inspect", root_key)["metadata"]["base"]["runs"][0]["object"]
    getattr(pool, damage)(run_key)
    remove_part(cluster.nodes[0], "removed")

    assert run_key.encode() in cluster.run_deed("gc", "run", exit_code=1).stderr
    assert run_key in run_json(cluster, "gc", "status")["blocker"]
    assert len(pool.list_keys("blobs/")) == 4
    assert ("unreadable_index", run_key, "") in get_problems(cluster)
    assert run_json(cluster, "gc", "status")["stopped"]

    assert run_json(cluster, "fsck", "--rebuild-index")["index_rebuilt"]
    wait_until(lambda: cluster.run_deed("gc", "run") and len(pool.list_keys("blobs/")) == 2)
    assert cluster.nodes[0].read_part("table", "kept") == files


@pytest.mark.parametrize("damage", ["corrupt_metadata", "delete"])
@pytest.mark.parametrize("kind", ["segment", "checkpoint"])
def test_damaged_log_stops_deletion_and_status_says_why(manual_cluster, kind, damage):
    cluster, pool, node = manual_cluster, PoolObjects(manual_cluster), manual_cluster.nodes[0]
    log_prefix = f"logs/{node.get_status()['log_id']}/"
    node.publish("table", "removed", create_large_files()).expect(200)
    remove_part(node, "removed")
    node.publish("table", "kept", create_large_files()).expect(200)
    if kind == "segment":
        node.kill()
        key = pool.list_keys(log_prefix + "0")[-2]
        assert not pool.list_keys(log_prefix + "checkpoints/")
    else:
        cluster.run_deed("gc", "run", "--rounds", 1)
        node.publish("table", "later", create_files()).expect(200)
        node.kill()
        key = pool.list_keys(log_prefix + "checkpoints/")[-1]
    getattr(pool, damage)(key)

    assert key.encode() in cluster.run_deed("gc", "run", exit_code=1).stderr
    assert key in run_json(cluster, "gc", "status")["blocker"]
    assert len(pool.list_keys("blobs/")) == 4
    assert ("unreadable_namespace", key, "") in get_problems(cluster)
    assert key.encode() in cluster.run_deed("fsck", "--rebuild-index", exit_code=1).stderr


def test_fsck_names_the_part_and_the_object(manual_cluster):
    cluster, pool = manual_cluster, PoolObjects(manual_cluster)
    cluster.nodes[0].publish("table", "flipped\x1b", create_files(1, LARGE_BYTES)).expect(200)
    (flipped_key,) = pool.list_keys("blobs/")
    cluster.nodes[0].publish("table", "lost", create_files(1, LARGE_BYTES)).expect(200)
    (lost_key,) = set(pool.list_keys("blobs/")) - {flipped_key}
    assert b"problems: 0" in cluster.run_deed("fsck", "--verify-data").stdout
    pool.corrupt(flipped_key)
    pool.delete(lost_key)

    missing = ("missing_object", lost_key, "lost")
    assert get_problems(cluster) == {missing}
    corrupt = ("corrupt_data", flipped_key, "flipped\x1b")
    assert get_problems(cluster, "--verify-data") == {missing, corrupt}
    result = cluster.run_deed("fsck", "--verify-data", exit_code=1)
    assert lost_key.encode() in result.stdout and b"\x1b" not in result.stdout + result.stderr


def test_fsck_shows_progress_on_a_terminal(cluster):
    controller, terminal = pty.openpty()
    with open(controller, "rb", buffering=0) as screen, open(terminal, "wb") as stderr:
        subprocess.run(
            [DEED, "fsck", "--dir", cluster.directory],
            env=create_environment(),
            stdout=subprocess.DEVNULL,
            stderr=stderr,
            timeout=TIMEOUT_S,
            check=True,
        )
        assert re.match(rb"\r[a-z ]+: \d+", screen.read(4096))


def test_inspect_decodes_every_object_and_hides_the_secret(manual_cluster):
    cluster, pool, node = manual_cluster, PoolObjects(manual_cluster), manual_cluster.nodes[0]
    outcome = node.publish("db/é", "part", create_large_files()).expect(200).json
    node.publish("db/é", "inline", create_files()).expect(200)
    cluster.run_deed("gc", "run", "--rounds", 1)
    objects = {key: run_json(cluster, "inspect", key) for key in pool.list_keys()}
    by_kind = {entry["kind"]: entry for entry in reversed(objects.values())}
    expected_kinds = "pool peer_secret register segment checkpoint blob index_root run"
    assert set(by_kind) >= set(expected_kinds.split())
    assert not {"metadata", "metadata_crc32c"} & set(objects["secret"])

    (part,) = by_kind["segment"]["metadata"]["changes"][0]["added"]
    assert part["operation_id"] == outcome["operation_id"]
    assert part["version"] == outcome["parts"][0]["version"]
    assert [file["path"] for file in part["content"]["files"]] == ["large.bin", "small.txt"]
    span_keys = {span["object_id"] for span in part["content"]["spans"]}
    assert span_keys == set(pool.list_keys("blobs/"))
    assert by_kind["checkpoint"]["payload"]["sections"][0]["namespace_name"] == "db/é"
    runs = [entry["payload"]["entries"] for entry in objects.values() if entry["kind"] == "run"]
    assert span_keys <= {entry["object_id"] for run in runs for entry in run if entry["count"] == 1}

    binding = json.loads(cluster.run_deed("inspect", "--namespace", "db/é").stdout)
    assert binding == objects[binding["key"]] and binding["namespace"] == "db/é"
    assert binding["metadata"]["value"]["terms"][0]["log_id"] == node.get_status()["log_id"]

    pool.corrupt_metadata(binding["key"])
    assert run_json(cluster, "inspect", binding["key"], exit_code=1)["error"] == "corrupt"


@pytest.mark.parametrize(
    ("arguments", "exit_code", "message"),
    [
        (["inspect"], 2, b"KEY or --namespace"),
        (["inspect", "pool", "--namespace", "table"], 2, b"KEY or --namespace"),
        (["inspect", ""], 2, b"key"),
        (["inspect", "../pool"], 2, b"key"),
        (["inspect", "absent"], 1, b"has no object"),
        (["gc", "run", "--rounds", "0"], 2, b"--rounds"),
        (["fsck", "--max-objects-per-pass", "0"], 2, b"--max-objects-per-pass"),
        (["gc", "run", "--pool", "s3://deed/absent"], 1, b"the pool does not exist"),
    ],
)
def test_bad_arguments(cluster, arguments, exit_code, message):
    assert message in cluster.run_deed(*arguments, exit_code=exit_code).stderr


def test_commands_take_a_pool_and_refuse_a_node(cluster):
    store = ("--pool", cluster.description["pool"], "--endpoint", cluster.endpoint)
    assert b"problems: 0" in run_deed("fsck", *store, env=cluster.env).stdout
    assert (
        b"--pool or --dir" in run_deed("fsck", "--node", cluster.nodes[0].url, exit_code=2).stderr
    )
