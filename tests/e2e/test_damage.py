"""Each kind of stored object is damaged, reported and repaired, on real processes (S30, S31)."""

import json
import os
import signal

import pytest
from harness import create_files, format_path, wait_until
from pool_objects import PoolObjects

BINDING_KEY = f"namespaces/{b'table'.hex()}.ns"
DAMAGE_KINDS = ["delete", "truncate", "corrupt_metadata"]


@pytest.fixture
def cluster(start_cluster):
    """One node, in which only `deed gc run` collects."""
    options = ("--gc-interval", "0.2", "--gc-retention", "0", "--member-shards", "1")
    return start_cluster(1, *options, "--no-gc", "--chunk-size", "1MiB")


def run_json(cluster, *arguments, exit_code=0):
    return json.loads(cluster.run_deed(*arguments, "--json", exit_code=exit_code).stdout)


def get_log_prefix(node):
    return f"logs/{node.get_status()['log_id']}/"


def publish_parts(node):
    """Returns the files of a part in a segment and of a part in a blob, by name."""
    parts = {"small": create_files(), "large": {"data": os.urandom(1 << 20)}}
    for name, files in parts.items():
        node.publish("table", name, files).expect(200)
    return parts


def restart_gracefully(cluster):
    cluster.nodes[0].kill(signal.SIGTERM)
    cluster.restart_node(cluster.nodes[0])


def assert_fsck_names(cluster, key):
    result = cluster.run_deed("fsck", "--verify-data", exit_code=1)
    assert key.encode() in result.stdout + result.stderr


def assert_corrupt(response):
    assert response.expect(503).json["error"] == "corrupt"


def assert_pool_is_intact(cluster, parts):
    """Requires that the node runs. Checks its reads, its writes and the collector."""
    node = cluster.nodes[0]
    node.publish("table", "later", create_files()).expect(200)
    cluster.run_deed("gc", "run", "--rounds", 3)
    assert node.list_names("table") == sorted([*parts, "later"])
    assert {name: node.read_part("table", name) for name in parts} == parts
    cluster.run_deed("fsck", "--verify-data")


@pytest.mark.parametrize("damage", DAMAGE_KINDS)
@pytest.mark.parametrize(
    "key_template",
    [
        "pool",
        "secret",
        "members/0",
        "registrations/{log}",
        BINDING_KEY,
        f"created/{BINDING_KEY}",
        "logs/{log}/head",
        "gc/state",
    ],
)
def test_control_object_is_named_and_rebuilt(cluster, key_template, damage):
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    parts = publish_parts(node)
    cluster.run_deed("gc", "run", "--rounds", 1)
    key = key_template.format(log=node.get_status()["log_id"])
    node.kill(signal.SIGTERM)
    getattr(pool, damage)(key)

    assert_fsck_names(cluster, key)
    plan = run_json(cluster, "repair", "--dry-run", exit_code=1)
    assert key in [action["object_key"] for action in plan["actions"]]
    assert plan["losses"] == []
    assert_fsck_names(cluster, key)

    report = run_json(cluster, "repair")
    assert report["losses"] == report["remaining_problems"] == []
    assert run_json(cluster, "repair", "--dry-run")["actions"] == []
    cluster.restart_node(node)
    assert_pool_is_intact(cluster, parts)


@pytest.mark.parametrize("key", [BINDING_KEY, "members/0", "gc/state"])
def test_outdated_register_deletes_nothing_and_is_rebuilt(cluster, key):
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    node.publish("table", "first", first_files := create_files()).expect(200)
    old_body = pool.read(key)
    restart_gracefully(cluster)
    parts = publish_parts(node) | {"first": first_files}
    cluster.run_deed("gc", "run", "--rounds", 4)
    node.kill(signal.SIGTERM)
    pool.write(key, old_body)

    assert_fsck_names(cluster, key)
    cluster.run_deed("fsck", "--rebuild-index", exit_code=1)
    assert run_json(cluster, "repair")["losses"] == []
    cluster.restart_node(node)
    assert_pool_is_intact(cluster, parts)


@pytest.mark.parametrize("is_outdated", [False, True])
def test_lost_binding_gives_no_name_a_second_owner(cluster, is_outdated):
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    node.publish("table", "first", create_files()).expect(200)
    old_body = pool.read(BINDING_KEY)
    restart_gracefully(cluster)
    node.publish("table", "second", create_files()).expect(200)
    node.kill(signal.SIGTERM)
    if is_outdated:
        pool.write(BINDING_KEY, old_body)
    else:
        pool.delete(BINDING_KEY)
    cluster.restart_node(node)

    assert_corrupt(node.resolve("table", "second"))
    outcome = node.publish("table", "second", create_files(), timeout_ms=2000).expect(504).json
    assert outcome["outcome"] == "unresolved" and BINDING_KEY in outcome["message"]


@pytest.mark.parametrize("damage", ["delete", "truncate"])
@pytest.mark.parametrize("is_repaired_first", [False, True])
def test_leader_rewrites_its_damaged_checkpoint(cluster, damage, is_repaired_first):
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    parts = publish_parts(node)
    cluster.run_deed("gc", "run", "--rounds", 1)
    key = pool.list_keys(get_log_prefix(node) + "checkpoints/")[-1]
    getattr(pool, damage)(key)
    assert_fsck_names(cluster, key)

    if is_repaired_first:
        assert run_json(cluster, "repair")["losses"] == []
        node.kill()
        cluster.restart_node(node)
    else:
        restart_gracefully(cluster)
        assert {name: node.read_part("table", name) for name in parts} == parts
        assert run_json(cluster, "repair")["losses"] == []
    assert_pool_is_intact(cluster, parts)


def crash_and_seal(cluster):
    """Returns the keys of the last segment and of the seal of a log without a checkpoint."""
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    log_prefix = get_log_prefix(node)
    node.kill()
    segment_keys = pool.list_keys(log_prefix + "0")
    cluster.restart_node(node)
    wait_until(lambda: pool.list_keys(log_prefix + "0") != segment_keys)
    return segment_keys[-1], pool.list_keys(log_prefix + "0")[-1]


def test_segment_before_a_seal_is_discarded_only_on_request(cluster):
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    parts = publish_parts(node)
    node.publish("table", "lost", create_files()).expect(200)
    segment_key, _ = crash_and_seal(cluster)
    node.kill()  # It has the records in memory, because it has read them for the seal.
    pool.delete(segment_key)
    cluster.restart_node(node)

    assert_corrupt(node.resolve("table", "lost"))
    assert_fsck_names(cluster, segment_key)
    for options in (["--dry-run"], ["--dry-run", "--discard-lost"], []):
        (loss,) = run_json(cluster, "repair", *options, exit_code=1)["losses"]
        assert (loss["namespace"], loss["object_key"]) == ("table", segment_key)
        assert_corrupt(node.resolve("table", "lost"))
    cluster.run_deed("gc", "run", exit_code=1)

    assert run_json(cluster, "repair", "--discard-lost")["losses"] == [loss]
    assert_pool_is_intact(cluster, parts)


def test_segment_before_a_seal_is_deleted_under_a_running_node(cluster):
    """The node has read the records for the seal, so only the files of the part are lost."""
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    parts = publish_parts(node)
    version = node.publish("table", "lost", create_files()).get_version()
    segment_key, _ = crash_and_seal(cluster)
    pool.delete(segment_key)

    def assert_only_files_are_lost():
        assert node.resolve("table", "lost").expect(200).json["version"] == version
        assert_corrupt(node.request("GET", format_path("table", "parts", "lost", "archive")))

    assert_only_files_are_lost()
    assert_fsck_names(cluster, segment_key)
    cluster.run_deed("gc", "run", exit_code=1)
    for options in (["--dry-run"], ["--dry-run", "--discard-lost"], []):
        (loss,) = run_json(cluster, "repair", *options, exit_code=1)["losses"]
        assert (loss["namespace"], loss["object_key"]) == ("table", segment_key)
        assert_only_files_are_lost()

    assert loss["part"] == "lost"
    assert run_json(cluster, "repair", "--discard-lost")["losses"] == [loss]
    assert_pool_is_intact(cluster, parts)


@pytest.mark.parametrize("damage", ["delete", "truncate"])
def test_seal_is_restored(cluster, damage):
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    parts = publish_parts(node)
    _, seal_key = crash_and_seal(cluster)
    cluster.run_deed("gc", "run", "--rounds", 1)
    getattr(pool, damage)(seal_key)

    assert_fsck_names(cluster, seal_key)
    assert run_json(cluster, "repair")["losses"] == []
    assert run_json(cluster, "inspect", seal_key)["kind"] == "seal"
    assert_pool_is_intact(cluster, parts)


@pytest.mark.parametrize("damage", ["delete", "truncate", "corrupt"])
def test_publishing_the_bytes_again_restores_a_blob(cluster, damage):
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    parts = publish_parts(node)
    cluster.run_deed("gc", "run", "--rounds", 3)
    (key,) = pool.list_keys("blobs/")
    getattr(pool, damage)(key)
    assert_fsck_names(cluster, key)

    restart_gracefully(cluster)  # A node reads the list of damaged blobs when it starts.
    node.publish("other", "copy", parts["large"]).expect(200)
    assert node.read_part("other", "copy") == parts["large"]
    assert_pool_is_intact(cluster, parts)


def test_blob_without_its_trailer_loses_no_part(cluster):
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    parts = publish_parts(node)
    (key,) = pool.list_keys("blobs/")
    pool.write(key, pool.read(key)[:-1])

    assert_fsck_names(cluster, key)
    assert run_json(cluster, "repair", "--discard-lost")["losses"] == []
    assert_pool_is_intact(cluster, parts)


def test_lost_part_is_listed_and_removed_only_on_request(cluster):
    pool, node = PoolObjects(cluster), cluster.nodes[0]
    parts = publish_parts(node)
    (key,) = pool.list_keys("blobs/")
    pool.delete(key)

    (loss,) = run_json(cluster, "repair", exit_code=1)["losses"]
    assert (loss["namespace"], loss["part"], loss["object_key"]) == ("table", "large", key)
    assert loss["version"] == node.resolve("table", "large").expect(200).json["version"]

    assert run_json(cluster, "repair", "--discard-lost")["losses"] == [loss]
    assert_pool_is_intact(cluster, {"small": parts["small"]})
