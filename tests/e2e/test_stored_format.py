"""The pools, backups and exports that released versions wrote must open, whole, in this one."""

import hashlib
import json
import re
import tarfile
import time
from pathlib import Path

import pytest
from harness import create_files, format_path, run_deed, run_node
from sample_objects import check_objects
from sample_pool import (
    BACKUP_URL,
    CLUSTER_ARGUMENTS,
    NODE_ARGUMENTS,
    ZONAL_BUCKETS,
    copy_objects,
    describe_parts,
    get_sample_environment,
    list_namespaces,
    open_zonal_bucket,
)
from sample_transitions import NAMESPACE, summarize_parts

ARCHIVES = sorted((Path(__file__).parents[1] / "format").glob("release-*.tar.xz"))
FORMAT_3_ARCHIVES = ARCHIVES[2:]
TRANSITION_ARCHIVE = ARCHIVES[0].with_name("transitions-0.4.0.tar.xz")
# Every kind of docs/format.md except those of the probe and of a pending zonal cleanup.
FIRST_KINDS = {1, 2, 3, 4, 5, 6, 7, 8, 10, 11}
FORMAT_3_KINDS = FIRST_KINDS | {14, 50}
FORMAT_5_KINDS = FORMAT_3_KINDS | {52}
SAMPLE_PACK_CONTENTS = (b"repacked repacked", b"unloaded")


def read_kinds(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {int.from_bytes(path.read_bytes()[-12:-10], "big") for path in paths}


def read_packs(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.glob("packs/*/*")}


def select_fields(actual, expected):
    """Later versions may add fields to a result."""
    return {field: actual.get(field) for field in expected}


def extract_archive(archive_path, directory):
    """Returns the description of its contents."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    return json.loads((directory / "expected.json").read_text())


def upload_pool(cluster, directory):
    copy_objects(cluster, directory / "objects", "s3://deed/sample/")
    for bucket in ZONAL_BUCKETS:
        open_zonal_bucket(cluster, bucket).upload_objects(directory / bucket)
    return get_sample_environment(cluster)


def run_sample_node(directory, environment):
    arguments = ("--no-gc", "--gc-interval", "0.1", "--s3-upload-expiry", "0", *NODE_ARGUMENTS)
    arguments += ("--s3-allow-short-retention",)  # Receipts lasted 15 minutes before 0.3.
    return run_node(directory / "node.log", *arguments, env=environment)


def get_contents(parts):
    """Returns what a copy of a part keeps."""
    return {key: (part["hashes"], part.get("attributes")) for key, part in parts.items()}


def list_names(environment, *arguments):
    result = run_deed("ls", *arguments, "--json", env=environment)
    return [part["name"] for part in json.loads(result.stdout)["parts"]]


def check_reads_before_upgrade(expected, environment):
    assert list_names(environment, "db/größe") == ["first", "tail"]
    if "view" in expected:  # Only a leader ends a lease, so the age of the archive has no effect.
        assert list_names(environment, "viewed", "--revision", expected["view"]["revision"]) == [
            "retained"
        ]
        part = expected["viewed_parts"]["viewed retained"]
        command = ("cat", "viewed", "retained", "data.bin", "--version", part["version"])
        content = run_deed(*command, env=environment).stdout
        assert hashlib.sha256(content).hexdigest() == part["hashes"]["data.bin"]


def check_receipts(node, expected):
    for receipt in (expected[key] for key in expected if key.endswith(("receipt", "refusal"))):
        path = format_path(receipt["namespace"], "operations", receipt["operation_id"])
        receipt.pop("message", None)
        outcome = node.request("GET", path).json
        for part, stored in zip(outcome.get("parts", []), receipt.get("parts", []), strict=True):
            assert "sequence" in stored or part.pop("sequence") > 0  # It is new in 0.5.
        assert select_fields(outcome, receipt) == receipt
    headers = {"Idempotency-Key": expected["receipt"]["operation_id"]}
    retry = node.publish("db/größe", "first", {"a": b"first"}, headers)
    assert retry.get_version() == expected["receipt"]["parts"][0]["version"]


def check_drop_is_undone(node, expected):
    restore = {"to_namespace": "dropped", "before": expected["drop_receipt"]["operation_id"]}
    node.request("POST", format_path("dropped", "restores"), restore).expect(200)
    assert get_contents(describe_parts(node, ["dropped"])) == get_contents(
        expected["dropped_parts"]
    )


def check_and_erase_retained_parts(node, expected, environment):
    if time.time() < expected["undo_deadline_s"]:
        check_drop_is_undone(node, expected)
    # The lease is one day, so the view may have expired since the archive was written.
    views = node.request("GET", format_path("viewed", "views")).expect(200).json["views"]
    assert [view["revision"] for view in views] in ([], [expected["view"]["revision"]])
    run_deed("gc", "erase", "--end-undo", "--end-views", "--retention", "0", env=environment)


def test_gateway_refuses_a_short_receipt_retention_before_the_upgrade(start_cluster, tmp_path):
    extract_archive(ARCHIVES[0], tmp_path)
    cluster = start_cluster(1, *CLUSTER_ARGUMENTS)
    environment = upload_pool(cluster, tmp_path)
    addresses = ("--listen", "127.0.0.1:0", "--s3-listen", "127.0.0.1:0")
    result = run_deed("node", "--server-id", "new", *addresses, env=environment, exit_code=2)
    assert b"--s3-allow-short-retention" in result.stderr
    copy_objects(cluster, "s3://deed/sample/", tmp_path / "after")
    before, after = (tmp_path / name / "pool" for name in ("objects", "after"))
    assert after.read_bytes() == before.read_bytes()


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_sample_pool_is_read_written_and_collected(archive_path, start_cluster, tmp_path):
    expected = extract_archive(archive_path, tmp_path)
    kinds = FORMAT_3_KINDS if archive_path in FORMAT_3_ARCHIVES else FIRST_KINDS
    is_format_5 = archive_path.name == "release-0.6.0.tar.xz"
    assert read_kinds(tmp_path / "objects") == (FORMAT_5_KINDS if is_format_5 else kinds)
    cluster = start_cluster(1, *CLUSTER_ARGUMENTS)
    environment = upload_pool(cluster, tmp_path)
    check_reads_before_upgrade(expected, environment)

    with run_sample_node(tmp_path, environment) as node:
        parts = describe_parts(node, list_namespaces(node))
        assert parts.keys() == expected["parts"].keys()
        for key, part in expected["parts"].items():
            assert select_fields(parts[key], part) == part
        check_receipts(node, expected)
        check_objects(node, expected["objects"])
        if "properties" in expected:
            properties = node.request("GET", format_path("table", "properties")).expect(200).json
            assert select_fields(properties, expected["properties"]) == expected["properties"]
            assert "renamed" not in list_namespaces(node)
        run_deed("fsck", "--verify-data", env=environment)
        if "view" in expected:
            check_and_erase_retained_parts(node, expected, environment)

        for namespace in list_namespaces(node):
            node.commit({"type": "drop", "namespace": namespace, "permanent": True}).expect(200)
        files = create_files()
        node.publish("db.events", "new", files).expect(200)
        run_deed("gc", "run", "--retention", "0", env=environment)
        run_deed("fsck", "--verify-data", env=environment)
        assert node.read_part("db.events", "new") == files

    copy_objects(cluster, "s3://deed/sample/", tmp_path / "collected")
    assert not (tmp_path / "collected/blobs").exists()
    packs = read_packs(tmp_path / "collected")
    sample_keys = read_packs(tmp_path / "objects").keys()
    assert len(packs.keys() & sample_keys) == expected.get("receipt_pack_count", 0)
    # In a slow run, the node unloads a namespace and archives its receipts in a new pack.
    assert not any(content in pack for pack in packs.values() for content in SAMPLE_PACK_CONTENTS)


@pytest.mark.parametrize("archive_path", FORMAT_3_ARCHIVES, ids=lambda path: path.name)
def test_sample_backup_and_export_are_recovered(archive_path, start_cluster, tmp_path):
    expected = get_contents(extract_archive(archive_path, tmp_path)["copied_parts"])
    cluster = start_cluster(1, "--in-memory")
    cluster.run_deed("import", "db.events", tmp_path / "export")
    assert get_contents(describe_parts(cluster.nodes[0], ["db.events"])) == expected

    copy_objects(cluster, tmp_path / "backup", BACKUP_URL)
    environment = get_sample_environment(cluster) | {"DEED_POOL": BACKUP_URL}
    run_deed("fsck", "--verify-data", env=environment)
    run_deed("drop", ".deed-backup", "--permanent", env=environment)
    with run_sample_node(tmp_path, environment) as node:
        assert get_contents(describe_parts(node, list_namespaces(node))) == expected


@pytest.mark.parametrize("archive_path", FORMAT_3_ARCHIVES, ids=lambda path: path.name)
def test_sample_backup_is_updated(archive_path, start_cluster, tmp_path):
    expected = get_contents(extract_archive(archive_path, tmp_path)["parts"])
    cluster = start_cluster(1, *CLUSTER_ARGUMENTS)
    environment = upload_pool(cluster, tmp_path)
    copy_objects(cluster, tmp_path / "backup", BACKUP_URL)
    with run_sample_node(tmp_path, environment):  # The store has another endpoint now.
        run_deed("backup", "--to", BACKUP_URL, "--prefix", "db", "--adopt", env=environment)

    environment["DEED_POOL"] = BACKUP_URL
    run_deed("fsck", "--verify-data", env=environment)
    run_deed("drop", ".deed-backup", "--permanent", env=environment)
    with run_sample_node(tmp_path, environment) as node:
        parts = get_contents(describe_parts(node, ["db.events", "db/größe"]))
    assert parts == {key: part for key, part in expected.items() if key.startswith("db")}


def inspect_logs(directory, environment):
    """Returns the JSON text of the last segment and the last checkpoint of each log."""
    paths = (
        max(log.glob(pattern), default=None)
        for log in (directory / "logs").iterdir()
        for pattern in ("0*", "checkpoints/*")
    )
    keys = (path.relative_to(directory) for path in paths if path)
    return b"".join(run_deed("inspect", key, env=environment).stdout for key in keys)


def rewrite_small_parts(node, expected):
    """Changes names on both sides of an incomplete split, and updates `expected`."""
    for prefix in ("00", "10", "19"):
        name, new_name = f"{prefix}_small_c", f"{prefix}_small_d"
        node.publish(NAMESPACE, name, {"a": b"second owner"}).expect(412)
        rename = {"type": "rename", "namespace": NAMESPACE, "name": name, "to_name": new_name}
        version = node.commit(rename).get_version()
        assert version not in {part["version"] for part in expected.values()}
        expected[new_name] = expected.pop(name) | {"version": version}
        version = node.publish(NAMESPACE, name, {"a": name.encode()}).get_version()
        expected[name] = expected[new_name] | {"version": version}


@pytest.mark.parametrize(
    ("pool_name", "pattern"),
    # The second is a map in hexadecimal: previous_shard_count 1, and a last_moved_name of "NN_...".
    [("continuation", b'"is_continuation": true'), ("incomplete_split", b"180122..3.3.5f")],
    ids=["continuation", "incomplete_split"],
)
def test_transition_of_format_3_is_read_and_written(pool_name, pattern, start_cluster, tmp_path):
    expected = extract_archive(TRANSITION_ARCHIVE, tmp_path)[pool_name]
    cluster = start_cluster(1, "--in-memory")
    copy_objects(cluster, tmp_path / pool_name, "s3://deed/sample/")
    environment = get_sample_environment(cluster)
    assert re.search(pattern, inspect_logs(tmp_path / pool_name, environment))
    assert list_names(environment, NAMESPACE) == sorted(expected)

    with run_sample_node(tmp_path, environment) as node:
        assert summarize_parts(node) == expected
        rewrite_small_parts(node, expected)
        run_deed("gc", "run", "--retention", "0", env=environment)
        run_deed("fsck", "--verify-data", env=environment)
    with run_sample_node(tmp_path, environment) as node:
        assert summarize_parts(node) == expected
        run_deed("fsck", "--verify-data", env=environment)
