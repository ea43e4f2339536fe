"""A backup whose update was killed between two switches."""

import os
import subprocess
from pathlib import Path

from _backup import (
    check_setup,
    commit_mutations,
    list_parts,
    put_part,
)
from _deployment import BIN_DIRECTORY, wait_until

BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")


def run_program(deployment, program, arguments, prefix, text=None):
    return subprocess.run(
        [program, *arguments, "--pool", f"s3://deed/{prefix}", "--endpoint", deployment.endpoint],
        input=text,
        text=True,
        env=deployment.environment,
        capture_output=True,
    )


def list_pending_names(deployment):
    listing = deployment.run_json("ls", ".deed-backup", "--prefix", "pending/", prefix="backup")
    return [part["name"] for part in listing["parts"]]


def commit_pending_transactions(deployment):
    """Runs the loop of docs/backup.md, Recovery."""
    for name in list_pending_names(deployment):
        text = deployment.run_command(
            "cat", ".deed-backup", name, "transaction.json", prefix="backup"
        ).stdout
        arguments = ["transaction", "-", "--server-id", "deed-backup-recovery"]
        result = run_program(deployment, BIN_DIRECTORY / "deed", arguments, "backup", text)
        print(f"{name} exits with {result.returncode}: {text.strip()}")


def interrupt_update(deployment):
    """Kills the update after it has switched the namespace `a`."""
    reader = deployment.start_node("reader", "--no-gc", prefix="backup")
    deployment.set_faults({"key_prefix": "backup/", "methods": ["PUT"], "latency_multiplier": 2})
    process = deployment.start_command(*BACKUP_COMMAND, "--concurrency", "1")
    wait_until(lambda: not list_parts(reader, "a"), "the first switch", 120)
    process.kill()
    process.wait()
    deployment.set_faults({"latency_multiplier": 0.1})
    reader["process"].terminate()
    reader["process"].wait()


def find_older_program():
    older_program = Path(os.environ.get("DEED_FORMAT_3_BIN_DIR", ""), "deed").resolve()
    check_setup(older_program.is_file(), "set DEED_FORMAT_3_BIN_DIR")
    return older_program


def create_interrupted_backup(deployment):
    """Returns the source's node. The update moves the part `moved` from `a` to `b`."""
    deployment.set_faults({"latency_multiplier": 0.1})
    node = deployment.start_node("a", "--max-shards", "1")
    put_part(node, "a", "moved", {"data": b"moved"})
    put_part(node, "b", "base", {"data": b"base"})
    clone = {"type": "clone", "namespace": "b", "name": "base"}
    commit_mutations(node, *(clone | {"to_name": f"old/{index}"} for index in range(10_000)))
    deployment.run_json(*BACKUP_COMMAND)
    commit_mutations(node, {"type": "drop", "namespace": "b", "prefix": "old/"})
    rename = {"type": "rename", "namespace": "a", "name": "moved", "to_name": "moved"}
    commit_mutations(node, rename | {"to_namespace": "b"})
    interrupt_update(deployment)
    check_setup(list_pending_names(deployment), "the kill left no pending transaction")
    return node
