#!/usr/bin/env python3
"""A backup is killed between its switch transactions, and then recovered into another bucket.

docs/backup.md, Recovery: "To recover into another bucket and keep the backup, first run `deed
backup` from the backup to that bucket." That run copies the half-switched namespaces without the
pending transactions. The control runs the recovery loop on the first backup before it is copied.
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

# One transaction switches at most 15 namespaces.
NAMESPACES = [f"table{index:02}" for index in range(32)]


def list_pending_names(deployment, prefix):
    listing = deployment.run_json("ls", ".deed-backup", "--prefix", "pending/", prefix=prefix)
    return [part["name"] for part in listing["parts"]]


def commit_pending_transactions(deployment, prefix):
    """Runs the loop of docs/backup.md, Recovery."""
    for name in list_pending_names(deployment, prefix):
        text = deployment.run_command(
            "cat", ".deed-backup", name, "transaction.json", prefix=prefix
        ).stdout
        command = [BIN_DIRECTORY / "deed", "transaction", "-"]
        command += ["--server-id", "deed-backup-recovery"]
        command += ["--pool", f"s3://deed/{prefix}", "--endpoint", deployment.endpoint]
        result = subprocess.run(
            command, input=text, text=True, env=deployment.environment, capture_output=True
        )
        check_setup(result.returncode == 0, f"{name}: {result.stdout} {result.stderr}")


def interrupt_update(deployment, node):
    """Moves every part by 16 namespaces, and kills the update after its first switch."""
    for index, namespace in enumerate(NAMESPACES):
        commit_mutations(
            node,
            {
                "type": "rename",
                "namespace": namespace,
                "name": f"part{index}",
                "to_namespace": NAMESPACES[(index + 16) % len(NAMESPACES)],
                "to_name": f"part{index}",
            },
        )
    reader = deployment.start_node("reader", "--no-gc", prefix="backup")
    old_names = {part["name"] for part in list_parts(reader, NAMESPACES[0])}
    process = deployment.start_command("backup", "--to", "s3://deed/backup", "--concurrency", "1")
    wait_until(
        lambda: {part["name"] for part in list_parts(reader, NAMESPACES[0])} != old_names,
        "the first switch",
        150,
    )
    process.kill()
    process.wait()
    reader["process"].terminate()
    reader["process"].wait()


def main():
    with OperatorDeployment("s3") as deployment:
        deployment.set_faults({"latency_multiplier": 0.3})
        node = deployment.start_node("a")
        for index, namespace in enumerate(NAMESPACES):
            put_part(node, namespace, f"part{index}", {"data": b"%d" % index})
        deployment.run_json("backup", "--to", "s3://deed/backup")
        interrupt_update(deployment, node)
        check_setup(list_pending_names(deployment, "backup"), "the update was not interrupted")
        if IS_CONTROL:
            commit_pending_transactions(deployment, "backup")
        copy = deployment.run_command("backup", "--to", "s3://deed/recovered", prefix="backup")
        if copy.returncode != 0:
            check_setup(not IS_CONTROL and "pending" in copy.stderr, copy.stderr)
            report_findings([], "the backup refused a source with pending transactions")
        commit_pending_transactions(deployment, "recovered")
        deployment.run_json("fsck", "--verify-data", prefix="recovered")
        recovered = deployment.start_node("b", prefix="recovered")
        names = [part["name"] for name in NAMESPACES for part in list_parts(recovered, name)]
        missing_count = len(NAMESPACES) - len(set(names))
        duplicate_count = len(names) - len(set(names))
        report_findings(
            [
                f"the backup and fsck exit with 0, but the recovered pool lacks {missing_count} of "
                f"{len(NAMESPACES)} parts, and has {duplicate_count} twice"
            ]
            * (missing_count + duplicate_count > 0),
            "the recovered pool has each part once",
        )


run_main(main)
