"""Pools that released versions wrote must open, whole, in this one."""

import json
import tarfile
import time
from pathlib import Path

import pytest
from harness import create_files, format_path, run_deed, run_node
from sample_pool import (
    CLUSTER_ARGUMENTS,
    NODE_ARGUMENTS,
    ZONAL_BUCKETS,
    copy_objects,
    describe_parts,
    get_sample_environment,
    list_namespaces,
    open_zonal_bucket,
)

ARCHIVES = sorted((Path(__file__).parents[1] / "format").glob("pool-v*.tar.gz"))
# Every kind of docs/format.md except those of the probe and of a pending zonal cleanup.
FIRST_KINDS = {1, 2, 3, 4, 5, 6, 7, 8, 10, 11}
DURABLE_KINDS = {"pool-v1": FIRST_KINDS, "pool-v2": FIRST_KINDS, "pool-v3": FIRST_KINDS | {14, 50}}
SAMPLE_PACK_CONTENTS = (b"repacked repacked", b"unloaded")


def read_kinds(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {int.from_bytes(path.read_bytes()[-12:-10], "big") for path in paths}


def read_packs(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.glob("packs/*/*")}


def select_fields(actual, expected):
    """Later versions may add fields to a result."""
    return {field: actual.get(field) for field in expected}


def check_drop_is_undone(node, expected):
    restore = {"to_namespace": "dropped", "before": expected["drop_receipt"]["operation_id"]}
    node.request("POST", format_path("dropped", "restores"), restore).expect(200)
    parts = describe_parts(node, ["dropped"])
    assert parts.keys() == expected["dropped_parts"].keys()
    for key, part in expected["dropped_parts"].items():
        assert parts[key]["hashes"] == part["hashes"]


def check_and_erase_retained_parts(node, expected, environment):
    if time.time() < expected["undo_deadline_s"]:
        check_drop_is_undone(node, expected)
    # The lease is one day, so the view may have expired since the archive was written.
    views = node.request("GET", format_path("viewed", "views")).expect(200).json["views"]
    assert [view["revision"] for view in views] in ([], [expected["view"]["revision"]])
    run_deed("gc", "erase", "--end-undo", "--end-views", "--retention", "0", env=environment)


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_sample_pool_is_read_written_and_collected(archive_path, start_cluster, tmp_path):
    with tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    assert read_kinds(tmp_path / "objects") == DURABLE_KINDS[archive_path.name.partition(".")[0]]
    cluster = start_cluster(1, *CLUSTER_ARGUMENTS)
    copy_objects(cluster, tmp_path / "objects", "s3://deed/sample")
    for bucket in ZONAL_BUCKETS:
        open_zonal_bucket(cluster, bucket).upload_objects(tmp_path / bucket)
    environment = get_sample_environment(cluster)

    arguments = ("--listen", "127.0.0.1:0", "--no-gc", "--gc-interval", "0.1", *NODE_ARGUMENTS)
    with run_node(tmp_path / "node.log", *arguments, env=environment) as node:
        parts = describe_parts(node, list_namespaces(node))
        assert parts.keys() == expected["parts"].keys()
        for key, part in expected["parts"].items():
            assert select_fields(parts[key], part) == part
        for receipt in (expected[key] for key in expected if key.endswith("receipt")):
            path = format_path(receipt["namespace"], "operations", receipt["operation_id"])
            assert select_fields(node.request("GET", path).expect(200).json, receipt) == receipt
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

    copy_objects(cluster, "s3://deed/sample", tmp_path / "collected")
    assert not (tmp_path / "collected/blobs").exists()
    packs = read_packs(tmp_path / "collected")
    sample_keys = read_packs(tmp_path / "objects").keys()
    assert len(packs.keys() & sample_keys) == expected.get("receipt_pack_count", 0)
    # In a slow run, the node unloads a namespace and archives its receipts in a new pack.
    assert not any(content in pack for pack in packs.values() for content in SAMPLE_PACK_CONTENTS)
