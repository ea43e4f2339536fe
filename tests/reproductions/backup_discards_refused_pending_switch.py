#!/usr/bin/env python3
"""A failing run discards the stored switch of a half-updated backup, so a moved part is lost.

An update of 16 namespaces is killed between its two switches. Another writer then binds a name in
the backup that the second switch needs. The next scheduled run fails because of that part, but has
removed the stored switch. The operator removes the part, and runs the recovery of docs/backup.md.

The control omits the scheduled run.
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

BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")
# One transaction switches at most 15 namespaces.
NAMESPACES = [f"t{index:02}" for index in range(16)]


def list_pending_names(deployment):
    listing = deployment.run_json("ls", ".deed-backup", "--prefix", "pending/", prefix="backup")
    return [part["name"] for part in listing["parts"]]


def commit_pending_transactions(deployment):
    """Runs the loop of docs/backup.md, Recovery."""
    for name in list_pending_names(deployment):
        text = deployment.run_command(
            "cat", ".deed-backup", name, "transaction.json", prefix="backup"
        ).stdout
        command = [BIN_DIRECTORY / "deed", "transaction", "-"]
        command += ["--server-id", "deed-backup-recovery"]
        command += ["--pool", "s3://deed/backup", "--endpoint", deployment.endpoint]
        result = subprocess.run(
            command, input=text, text=True, env=deployment.environment, capture_output=True
        )
        check_setup(result.returncode == 0, f"{name}: {result.stdout} {result.stderr}")


def main():
    with OperatorDeployment("s3") as deployment:
        deployment.set_faults({"latency_multiplier": 0.1})
        node = deployment.start_node("a")
        put_part(node, "t00", "moved", {"data": b"moved"})
        deployment.run_json(*BACKUP_COMMAND)
        rename = {"type": "rename", "namespace": "t00", "name": "moved", "to_name": "moved"}
        commit_mutations(node, rename | {"to_namespace": "t15"})
        for namespace in NAMESPACES[1:]:
            put_part(node, namespace, "next", {"data": b"next"})

        other = deployment.start_node("other", "--no-gc", prefix="backup")
        deployment.set_faults({"key_prefix": "backup/", "latency_multiplier": 0.7})
        process = deployment.start_command(*BACKUP_COMMAND, "--concurrency", "1")
        wait_until(lambda: not list_parts(other, "t00"), "the first switch", 120)
        process.kill()
        process.wait()
        deployment.set_faults({"latency_multiplier": 0.1})
        put_part(other, "t15", "next", {"data": b"foreign"})
        check_setup(list_pending_names(deployment), "the kill left no pending transaction")

        if not IS_CONTROL:
            result = deployment.run_command(*BACKUP_COMMAND)
            print(f"the next run exits with {result.returncode}: {result.stderr.splitlines()[-1]}")
            check_setup(result.returncode == 1, "the foreign part did not fail the run")
        commit_mutations(other, {"type": "remove", "namespace": "t15", "name": "next"})
        commit_pending_transactions(deployment)
        deployment.run_json("fsck", "--verify-data", prefix="backup")
        names = [part["name"] for namespace in NAMESPACES for part in list_parts(other, namespace)]
        report_findings(
            [f"after the recovery, the moved part is in {names.count('moved')} namespaces"]
            * (names.count("moved") != 1),
            "the recovered pool has the moved part once",
        )


run_main(main)
