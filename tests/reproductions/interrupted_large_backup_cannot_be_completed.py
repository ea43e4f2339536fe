#!/usr/bin/env python3
"""A backup update with over 10,000 changes in one namespace is killed between its switches.

The stored transaction of that namespace has a drop with `"prefix": ""`, which the decoder rejects.
So the recovery of docs/backup.md and every later backup fail, and a moved part is in no namespace.
The control has 10,000 changes, which need no drop.
"""

import subprocess

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    list_parts,
    put_part,
    run_main,
)
from _deployment import BIN_DIRECTORY, report_findings, wait_until

REMOVED_PART_COUNT = 9_999 if IS_CONTROL else 10_000
BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")


def commit_pending_transactions(deployment):
    """Runs the loop of docs/backup.md, Recovery. Returns the messages of its failures."""
    listing = deployment.run_json("ls", ".deed-backup", "--prefix", "pending/", prefix="backup")
    check_setup(listing["parts"], "the kill left no pending transaction")
    messages = []
    for part in listing["parts"]:
        text = deployment.run_command(
            "cat", ".deed-backup", part["name"], "transaction.json", prefix="backup"
        ).stdout
        command = [BIN_DIRECTORY / "deed", "transaction", "-"]
        command += ["--server-id", "deed-backup-recovery"]
        command += ["--pool", "s3://deed/backup", "--endpoint", deployment.endpoint]
        result = subprocess.run(
            command, input=text, text=True, env=deployment.environment, capture_output=True
        )
        if result.returncode != 0:
            messages.append(
                f"the recovery exits with {result.returncode}: {result.stderr.splitlines()[-1]}"
            )
    return messages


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


def main():
    with OperatorDeployment("s3") as deployment:
        deployment.set_faults({"latency_multiplier": 0.1})
        node = deployment.start_node("a", "--max-shards", "1")
        put_part(node, "a", "moved", {"data": b"moved"})
        put_part(node, "b", "base", {"data": b"base"})
        commit_mutations(
            node,
            *(
                {"type": "clone", "namespace": "b", "name": "base", "to_name": f"old/{index}"}
                for index in range(REMOVED_PART_COUNT)
            ),
        )
        deployment.run_json(*BACKUP_COMMAND)
        commit_mutations(node, {"type": "drop", "namespace": "b", "prefix": "old/"})
        rename = {"type": "rename", "namespace": "a", "name": "moved", "to_name": "moved"}
        commit_mutations(node, rename | {"to_namespace": "b"})
        interrupt_update(deployment)

        findings = commit_pending_transactions(deployment)
        copy_count = sum(
            "moved" in deployment.list_manifest_ids(name, prefix="backup") for name in ("a", "b")
        )
        if copy_count != 1:
            findings.append(f"after the recovery, the moved part is in {copy_count} namespaces")
        for run_number in (1, 2):
            result = deployment.run_command(*BACKUP_COMMAND)
            if result.returncode != 0:
                findings.append(
                    f"later backup {run_number} exits with {result.returncode}: "
                    f"{result.stderr.splitlines()[-1]}"
                )
        report_findings(findings, "the recovery and the later backups succeed")


run_main(main)
