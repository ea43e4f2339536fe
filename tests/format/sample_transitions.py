"""Writes transitions-0.4.0.tar.xz: two pools that crashed in states that only format 3 has.

One has a continuation, which is a checkpoint of a term without a snapshot. The other has a split
that has moved only some names. Run it with the programs of 0.4.0, and never replace its archive:
DEED_BIN_DIR=DIRECTORY PYTHONPATH=tests/e2e:scripts python3 tests/format/sample_transitions.py
"""

import contextlib
import json
import subprocess
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import DEED, Cluster, Node, create_environment, run_deed, wait_until
from sample_pool import (
    LISTEN_ARGUMENTS,
    copy_objects,
    get_counter,
    get_release,
    get_sample_environment,
)

NAMESPACE = "table"
# 40 MB of manifests. A term has a summary from 32 MiB on, and a step of a split moves 16 MiB.
WIDE_PART_COUNT = 20


@contextlib.contextmanager
def run_until_crash(environment, server_id, *arguments):
    command = [DEED, "node", "--no-gc", "--server-id", server_id, *LISTEN_ARGUMENTS, *arguments]
    with subprocess.Popen(
        command, env=create_environment(environment), stdout=subprocess.PIPE
    ) as process:
        try:
            yield Node(json.loads(process.stdout.readline()))
        finally:
            process.kill()


def read_named_checkpoint(environment, log_id):
    def inspect(key):
        return json.loads(run_deed("inspect", key, env=environment).stdout)["metadata"]

    number = int(inspect(f"logs/{log_id}/head")["value"].get("checkpoint_number", 0))
    return inspect(f"logs/{log_id}/checkpoints/{number:012x}") if number else {}


def has_continuation(environment, log_id):
    terms = read_named_checkpoint(environment, log_id).get("terms", [])
    return any(term.get("is_continuation") and term.get("deltas") for term in terms)


def summarize_part(part, contents):
    """Omits the paths, which are long. The id of the manifest covers them."""
    return {
        "version": part["version"],
        "manifest_id": part["manifest_id"],
        "file_count": len(contents),
        "content": b"".join(contents).decode(),
    }


def summarize_parts(node):
    return {
        name: summarize_part(
            node.resolve(NAMESPACE, name).expect(200).json,
            node.read_part(NAMESPACE, name).values(),
        )
        for name in node.list_names(NAMESPACE)
    }


def write_large_table(node):
    files = {"/".join([f"{index:04}" * 50] * 5): b"" for index in range(2000)}
    node.publish(NAMESPACE, "00_wide", files).expect(200)
    clone = {"type": "clone", "namespace": NAMESPACE, "name": "00_wide"}
    for index in range(WIDE_PART_COUNT):
        if index > 0:
            node.commit(clone | {"to_name": f"{index:02}_wide"}).expect(200)
        for name in (f"{index:02}_small_{suffix}" for suffix in "abc"):
            node.publish(NAMESPACE, name, {"a": name.encode()}).expect(200)


def write_continuation(cluster, environment):
    with run_until_crash(environment, "first") as node:
        write_large_table(node)
        for _ in range(200):  # Enough segments for further checkpoints.
            node.commit({"type": "remove", "namespace": NAMESPACE, "name": "absent"}).expect(412)
        wait_until(lambda: get_counter(node, "node.summaries") > 0)
        node.publish(NAMESPACE, "predecessor_tail", {"a": b"predecessor"}).expect(200)
        parts = summarize_parts(node)
        log_id = node.get_status()["log_id"]

    # The successor cannot read the first parts, so it serves the table from its summary.
    (term,) = read_named_checkpoint(environment, log_id)["terms"]
    number = int(term["snapshot"][0]["checkpoint_number"])
    key = f"sample/logs/{log_id}/checkpoints/{number:012x}"
    cluster.set_faults(read_error=1, methods=["GET"], key_prefix=key)
    with run_until_crash(environment, "second") as node:

        def publish_part(name):
            node.publish(NAMESPACE, name, {"a": name.encode()}).expect(200)
            parts[name] = summarize_part(
                node.resolve(NAMESPACE, name).expect(200).json, [name.encode()]
            )

        def remove_part(name):
            node.commit({"type": "remove", "namespace": NAMESPACE, "name": name}).expect(200)
            del parts[name]

        publish_part("continued")
        remove_part("19_small_a")
        wait_until(lambda: has_continuation(environment, node.get_status()["log_id"]))
        publish_part("successor_tail")
        remove_part("19_small_b")
    cluster.set_faults()
    return parts


def write_incomplete_split(_cluster, environment):
    arguments = ("--max-shards", "2", "--split-load", "1500")
    files = {f"{index}": bytes([index]) * 60_000 for index in range(17)}
    with (
        ThreadPoolExecutor(8) as executor,
        run_until_crash(environment, "other", *arguments),
        run_until_crash(environment, "leader", *arguments) as node,
    ):
        write_large_table(node)
        parts = summarize_parts(node)

        def send_load():  # A refused publish adds load for each 64 KiB.
            while True:
                node.publish(NAMESPACE, "00_small_a", files)

        for _ in range(8):
            executor.submit(send_load)
        wait_until(lambda: get_counter(node, "shard.splits") > 0, poll_interval_s=0.002)
    return parts


def write_archive():
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name) / "archive"
        expected = {}
        for name, write in {
            "continuation": write_continuation,
            "incomplete_split": write_incomplete_split,
        }.items():
            cluster = Cluster(directory.parent / name, 1, "--in-memory")
            try:
                expected[name] = write(cluster, get_sample_environment(cluster))
                copy_objects(cluster, "s3://deed/sample/", directory / name)
            finally:
                cluster.stop()
        (directory / "expected.json").write_text(json.dumps(expected, indent=1))
        archive_path = Path(__file__).with_name(f"transitions-{get_release()}.tar.xz")
        with tarfile.open(archive_path, "w:xz") as archive:
            for path in sorted(directory.iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    write_archive()
