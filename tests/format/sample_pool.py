"""Writes and describes the sample pool of a format version.

Run it once for each new format version, and never replace the archive of a released one:
PYTHONPATH=tests/e2e:scripts python3 tests/format/sample_pool.py tests/format/pool-vN.tar.gz
"""

import contextlib
import hashlib
import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import (
    DEED,
    Cluster,
    Node,
    create_environment,
    format_path,
    run_deed,
    wait_until,
)

# One server id and one advertised address, so that a later node takes over without dialing.
NODE_ARGUMENTS = ("--server-id", "sample", "--peer-advertise", "127.0.0.1:1")
NAMESPACES = ("db.events", "db/größe", "backup")


def get_sample_environment(cluster):
    return cluster.env | {"DEED_POOL": "s3://deed/sample"}


def copy_objects(cluster, source, destination):
    command = ["aws", "--endpoint-url", cluster.endpoint, "s3", "sync", source, destination]
    subprocess.run(command, env=create_environment(cluster.env), check=True, capture_output=True)


def describe_parts(node):
    """Returns each part's resolved fields and the SHA-256 of each of its files."""
    return {
        f"{namespace} {name}": node.resolve(namespace, name).expect(200).json
        | {
            "hashes": {
                path: hashlib.sha256(content).hexdigest()
                for path, content in node.read_part(namespace, name).items()
            }
        }
        for namespace in NAMESPACES
        for name in node.list_names(namespace)
    }


def create_content(label, size):
    return (f"{label} ".encode() * size)[:size]


@contextlib.contextmanager
def run_until_crash(environment, collector_argument="--no-gc"):
    command = [DEED, "node", "--listen", "127.0.0.1:0", collector_argument, *NODE_ARGUMENTS]
    command += ["--gc-interval", "0.1", "--chunk-size", "128KiB", "--pack-threshold", "64KiB"]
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
    wait_until(lambda: node.get_status()["counters"]["repack.relocated_parts"] > 0)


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
    snapshot_path = format_path("db.events", "snapshots")
    node.request("POST", snapshot_path, {"to_namespace": "backup"}).expect(200)


def write_sample(environment):
    """Returns the description of the pool that it wrote."""
    with run_until_crash(environment, "--gc-retention=0") as node:
        write_pack(node)
    with run_until_crash(environment) as node:
        write_parts(node)
        write_wide_parts(node)
    with run_until_crash(environment) as node:
        receipt = node.publish("db/größe", "first", {"a": b"first"}).expect(200).json
        for _ in range(1100):  # Enough receipts for a compressed run.
            node.commit({"type": "remove", "namespace": "db/größe", "name": "x"}).expect(412)
        describe_parts(node)
        wait_until(lambda: set(node.get_status()["led_namespaces"]) == set(NAMESPACES))
        run_deed("gc", "run", "--timeout", "5", "--server-id", "gc", env=environment)
        rename = {"type": "rename", "namespace": "db.events", "name": "inline", "to_name": "tail"}
        node.commit(rename | {"to_namespace": "db/größe"}).expect(200)
        return {"parts": describe_parts(node), "receipt": receipt}


def main():
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name)
        cluster = Cluster(directory / "cluster", 1, "--in-memory")
        try:
            description = write_sample(get_sample_environment(cluster))
            copy_objects(cluster, "s3://deed/sample", directory / "objects")
        finally:
            cluster.stop()
        (directory / "expected.json").write_text(json.dumps(description, indent=1))
        with tarfile.open(sys.argv[1], "w:gz") as archive:
            for name in ("expected.json", "objects"):
                archive.add(directory / name, name)


if __name__ == "__main__":
    main()
