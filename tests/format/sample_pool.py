"""Writes the sample pool, backup and export of a release into release-VERSION.tar.xz.

Run it once for each release, with the programs of that release, and never replace its archive:
DEED_BIN_DIR=DIRECTORY PYTHONPATH=tests/e2e:scripts /usr/bin/python3 tests/format/sample_pool.py
"""

import contextlib
import hashlib
import itertools
import json
import os
import subprocess
import tarfile
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from directory_bucket import DirectoryBucket
from harness import (
    DEED,
    Cluster,
    Node,
    create_environment,
    format_path,
    run_deed,
    run_node,
    wait_until,
    write_directory,
)
from sample_objects import GATEWAY_ARGUMENTS, GATEWAY_CREDENTIALS, write_objects
from signed_request import list_objects

# A test dials the stored peer addresses, so they have a host on which no other test listens.
LISTEN_ARGUMENTS = ("--listen", "127.0.0.1:0", "--peer-listen", "127.83.0.1:0")
NODE_ARGUMENTS = ("--server-id", "sample", *LISTEN_ARGUMENTS, *GATEWAY_ARGUMENTS)
BACKUP_URL = "s3://deed/sample-backup"
CLUSTER_ARGUMENTS = ("--in-memory", "--zonal-logs")
ZONAL_BUCKETS = [f"deed--az{number}--x-s3" for number in (1, 2, 3)]
MAX_TTL_MS = 10 * 365 * 86_400_000
UNDO_PERIOD_S = 365 * 86_400  # The maximum, so that the test of the archive can undo its drop.


def get_release():
    return run_deed("--version").stdout.decode().strip()


def has_format_3():
    """Format 3 added shards, views, unloading, zonal logs, backups and exports."""
    return get_release() not in ("0.1.0", "0.2.0")


def has_format_4():
    """Format 4 added properties, TTLs, transfers and catalog runs."""
    return has_format_3() and get_release() not in ("0.3.0", "0.4.0")


def get_sample_environment(cluster):
    return cluster.env | GATEWAY_CREDENTIALS | {"DEED_POOL": "s3://deed/sample"}


def copy_objects(cluster, source, destination):
    command = ["aws", "--endpoint-url", cluster.endpoint, "s3", "sync", source, destination]
    subprocess.run(command, env=create_environment(cluster.env), check=True, capture_output=True)


def open_zonal_bucket(cluster, bucket):
    return DirectoryBucket(cluster.env, bucket, "deedstore/deed/sample/")


def list_namespaces(node):
    return node.request("GET", "/v1/namespaces").expect(200).json["namespaces"]


def list_packs(environment):
    return {key for key in list_objects(environment) if key.startswith("packs/")}


def get_counter(node, name):
    return node.get_status()["counters"][name]


def describe_parts(node, namespaces):
    """Returns each part's resolved fields and the SHA-256 of each of its files."""
    return {
        f"{namespace} {name}": node.resolve(namespace, name).expect(200).json
        | {
            "hashes": {
                path: hashlib.sha256(content).hexdigest()
                for path, content in node.read_part(namespace, name).items()
            }
        }
        for namespace in namespaces
        for name in node.list_names(namespace)
    }


def create_content(label, size):
    return (f"{label} ".encode() * size)[:size]


@contextlib.contextmanager
def run_until_crash(environment, collector_argument="--no-gc"):
    command = [DEED, "node", collector_argument, *NODE_ARGUMENTS]
    command += ["--gc-interval", "0.1", "--chunk-size", "128KiB", "--pack-threshold", "64KiB"]
    command += ["--gc-undo-period", str(UNDO_PERIOD_S)] if has_format_3() else []
    with subprocess.Popen(
        command, env=create_environment(environment), stdout=subprocess.PIPE
    ) as process:
        try:
            yield Node(json.loads(process.stdout.readline()))
        finally:
            process.kill()


def write_pack(node):
    """Leaves one part in a mostly unused segment, and waits for the repacker to copy it."""
    put = {"type": "put", "namespace": "db.events"}
    uploads = {
        name: node.stage("db.events", {"data.bin": create_content(name, size)})
        for name, size in {"repacked": 1000, "removed": 60_000}.items()
    }
    node.commit(
        *(put | {"name": name, "upload_id": upload_id} for name, upload_id in uploads.items())
    ).expect(200)
    node.commit({"type": "remove", "namespace": "db.events", "name": "removed"}).expect(200)
    wait_until(lambda: get_counter(node, "repack.relocated_parts") > 0)


def write_unloaded_namespace(node):
    """Returns the description of its part. A later read would load the namespace again."""
    node.publish("idle", "unloaded", {"a": b"unloaded"}).expect(200)
    description = describe_parts(node, ["idle"])
    wait_until(lambda: not node.get_status()["led_namespaces"])
    assert get_counter(node, "node.shards_unloaded") > 0
    return description


def create_derived_id():
    """Returns a UUID of version 8 that states nothing about other tries."""
    timestamp = (time.time_ns() // 10**6).to_bytes(6, "big")
    return str(uuid.UUID(bytes=timestamp + b"\x80\x00\x80" + os.urandom(7)))


def write_split_namespace(environment, log_directory):
    """Splits a namespace by load. Returns a receipt that its leader archives when it exits."""
    arguments = (
        *LISTEN_ARGUMENTS,
        "--no-gc",
        "--max-shards",
        2,
        "--split-load",
        1500,
        "--server-id",
    )
    removal = {"type": "remove", "namespace": "split", "name": "absent"}
    with (
        run_node(log_directory / "other.log", *arguments, "other", env=environment),
        run_node(log_directory / "leader.log", *arguments, "leader", env=environment) as node,
        ThreadPoolExecutor(8) as executor,
    ):
        headers = {"Idempotency-Key": create_derived_id()}
        receipt = node.publish("split", "derived_id", {"a": b"derived"}, headers).expect(200).json
        for index in range(8):
            node.publish("split", f"part_{index}", {"a": bytes([index])}).expect(200)
        # A refused publish adds load for each 64 KiB, and stores only its receipt.
        files = {"data.bin": bytes(60_000)} | {
            f"{index}": bytes([index]) * 60_000 for index in range(16)
        }

        def is_split_after_load():
            list(
                executor.map(
                    lambda _: node.publish("split", "part_0", files).expect(412), range(100)
                )
            )
            return get_counter(node, "shard.splits") > 0

        wait_until(is_split_after_load)
        list(executor.map(lambda _: node.commit(removal).expect(412), range(6000)))
    return receipt


def write_repeated_segments(node):
    """Writes until the segments overlap, so that some carry copies of their predecessors."""
    names = (f"repeated_{index}" for index in itertools.count())

    def publish(name):
        node.publish("db.events", name, {"a": name.encode()}).expect(200)

    def has_repeats_after_load():
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(publish, itertools.islice(names, 16)))
        return get_counter(node, "log.repeated_bytes") > 0

    wait_until(has_repeats_after_load)


def write_wide_parts(node):
    """Writes 20 MB of manifests, whose snapshot needs an overflow checkpoint."""
    files = {"/".join([f"{index:04}" * 50] * 5): b"" for index in range(2000)}
    node.publish("backup", "wide_0", files).expect(200)
    for index in range(1, 10):
        clone = {"type": "clone", "namespace": "backup", "name": "wide_0"}
        node.commit(clone | {"to_name": f"wide_{index}"}).expect(200)


def write_parts(node):
    inline_files = {"empty": b"", "dir/größe.txt": b"small", "same_1": b"x", "same_2": b"x"}
    node.publish("db.events", "inline", inline_files).expect(200)
    node.publish("db.events", "chunked", {"data.bin": create_content("c", 300_000)}).expect(200)
    packed_files = {f"{index}.bin": create_content(index, 60_000) for index in range(40)}
    node.publish("db.events", "packed", packed_files).expect(200)
    node.publish("db.events", "garbage", {"data.bin": create_content("g", 200_000)}).expect(200)
    node.commit({"type": "remove", "namespace": "db.events", "name": "garbage"}).expect(200)
    derive = {"type": "clone", "namespace": "db.events", "name": "chunked", "to_name": "derived"}
    node.commit(derive | {"upload_id": node.stage("db.events", {"new": b"new"})}).expect(200)
    sources = [{"name": f"piece_{index}"} for index in range(2)]
    for source in sources:
        upload_id = node.stage("db.events", {"data.bin": source["name"].encode()})
        put = {"type": "put", "namespace": "db.events", "upload_id": upload_id}
        node.commit(put | source | {"attributes": {"origin": source["name"]}}).expect(200)
    concatenate = {"type": "concatenate", "namespace": "db.events", "to_name": "concatenated"}
    node.commit(concatenate | {"sources": sources}).expect(200)
    snapshot_path = format_path("db.events", "snapshots")
    node.request("POST", snapshot_path, {"to_namespace": "backup"}).expect(200)


def write_tables(node):
    """Leaves properties, a TTL, a deleted table, and catalog runs that a rename has passed on."""
    properties = {"attributes": {"schema": "1"}, "max_shards": 1, "shard_key_delimiter": "/"}
    node.commit({"type": "set_properties", "namespace": "renamed"} | properties).expect(200)
    node.publish("renamed", "key/data", {"a": b"renamed"}).expect(200)
    flush_count = get_counter(node, "catalog.flushes")
    put = {"type": "put", "namespace": "renamed", "empty": True, "ttl_ms": MAX_TTL_MS}
    for index in range(320):
        node.commit(put | {"name": f"key/{index}", "attributes": {"a": "x" * 15_000}}).expect(200)
    wait_until(lambda: get_counter(node, "catalog.flushes") > flush_count)
    rename = {"type": "rename_namespace", "namespace": "renamed", "to_namespace": "table"}
    node.commit(rename).expect(200)
    return node.request("GET", format_path("table", "properties")).expect(200).json


def write_retained_parts(node):
    """Leaves one part that only a view retains, and one that only a drop retains."""
    for namespace in ("viewed", "dropped"):
        files = {"data.bin": create_content(namespace, 200_000)}
        node.publish(namespace, "retained", files).expect(200)
    viewed_parts = describe_parts(node, ["viewed"])
    dropped_parts = describe_parts(node, ["dropped"])
    undo_deadline_s = int(time.time()) + UNDO_PERIOD_S
    drop = node.commit({"type": "drop", "namespace": "dropped"}).expect(200).json
    view = (
        node.request("POST", format_path("viewed", "views"), lease_ms=86_400_000).expect(200).json
    )
    node.commit({"type": "remove", "namespace": "viewed", "name": "retained"}).expect(200)
    return {
        "view": view,
        "viewed_parts": viewed_parts,
        "drop_receipt": drop,
        "dropped_parts": dropped_parts,
        "undo_deadline_s": undo_deadline_s,
    }


def write_copies(node, environment, directory):
    """Leaves a backup, an export, and the records of an import and of a restore."""
    copied_parts = describe_parts(node, ["db.events"])
    # The prefix keeps the idle namespace unloaded.
    run_deed("backup", "--to", BACKUP_URL, "--prefix", "db.events", env=environment)
    run_deed("export", "db.events", directory / "export", env=environment)
    write_directory(directory / "source" / "part", {"a": b"imported"})
    run_deed("import", "imported", directory / "source", env=environment)
    node.publish("restored", "part", {"a": b"restored"}).expect(200)
    drop = node.commit({"type": "drop", "namespace": "restored"}).expect(200).json
    restore = {"to_namespace": "restored", "before": drop["operation_id"]}
    node.request("POST", format_path("restored", "restores"), restore).expect(200)
    return copied_parts


def write_archived_receipts(environment, log_directory):
    earlier_packs = list_packs(environment)
    archived_receipt = write_split_namespace(environment, log_directory)
    receipt_pack_count = len(list_packs(environment) - earlier_packs)
    assert receipt_pack_count > 0
    with run_until_crash(environment, "--gc-retention=0"):  # Deletes the segments of that load.
        run_deed("gc", "run", "--retention", "0", "--server-id", "gc", env=environment)
    return {"archived_receipt": archived_receipt, "receipt_pack_count": receipt_pack_count}


def write_unsealed_log(node, environment):
    """Makes `node` lead all loaded namespaces, and leaves records after its last checkpoint."""
    receipt = node.publish("db/größe", "first", {"a": b"first"}).expect(200).json
    namespaces = [name for name in list_namespaces(node) if name != "idle"]
    removal = {"type": "remove", "name": "absent"}
    for namespace in namespaces:
        refusal = node.commit(removal | {"namespace": namespace}).expect(412).json
    describe_parts(node, namespaces)
    led_namespaces = {*namespaces, *(["split#1", "split#2"] if "split" in namespaces else [])}
    wait_until(lambda: set(node.get_status()["led_namespaces"]) == led_namespaces)
    run_deed("gc", "run", "--timeout", "5", "--server-id", "gc", env=environment)
    rename = {"type": "rename", "namespace": "db.events", "name": "inline", "to_name": "tail"}
    node.commit(rename | {"to_namespace": "db/größe"}).expect(200)
    return {"parts": describe_parts(node, namespaces), "receipt": receipt, "refusal": refusal}


def write_sample(environment, directory):
    """Returns the description of what it wrote."""
    description, unloaded_parts = {}, {}
    with run_until_crash(environment, "--gc-retention=0") as node:
        write_pack(node)
        if has_format_3():
            unloaded_parts = write_unloaded_namespace(node)
    if has_format_3():
        description |= write_archived_receipts(environment, directory.parent)
    with run_until_crash(environment) as node:
        write_parts(node)
        write_wide_parts(node)
        description["objects"] = write_objects(node)
        if has_format_4():
            description["properties"] = write_tables(node)
        if has_format_3():
            write_repeated_segments(node)
            description["copied_parts"] = write_copies(node, environment, directory)
        for _ in range(1100):  # Enough receipts for a compressed run.
            node.commit({"type": "remove", "namespace": "db/größe", "name": "x"}).expect(412)
    if has_format_3():
        run_deed("zonal", "enable", *ZONAL_BUCKETS, env=environment)
    with run_until_crash(environment) as node:
        description |= write_unsealed_log(node, environment)
        if has_format_3():
            assert get_counter(node, "zonal.quorum_segments") > 0
            description |= write_retained_parts(node)
    description["parts"] |= unloaded_parts
    return description


def write_archive():
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name) / "archive"
        directory.mkdir()
        arguments = CLUSTER_ARGUMENTS if has_format_3() else ["--in-memory"]
        cluster = Cluster(directory.parent / "cluster", 1, *arguments)
        try:
            description = write_sample(get_sample_environment(cluster), directory)
            copy_objects(cluster, "s3://deed/sample/", directory / "objects")
            if has_format_3():
                copy_objects(cluster, BACKUP_URL, directory / "backup")
                for bucket in ZONAL_BUCKETS:
                    open_zonal_bucket(cluster, bucket).download_objects(directory / bucket)
        finally:
            cluster.stop()
        (directory / "expected.json").write_text(json.dumps(description, indent=1))
        archive_path = Path(__file__).with_name(f"release-{get_release()}.tar.xz")
        with tarfile.open(archive_path, "w:xz") as archive:
            for path in sorted(directory.iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    write_archive()
