#!/usr/bin/env python3
"""A merge replaces all 10,000 parts of a table between two backups. No fault occurs.

Every later backup fails, so no namespace of the backup is updated again. In the control, the table
has one more part, which the merge leaves unchanged.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, put_part, run_main
from _deployment import report_findings

PART_COUNT = 10_000
BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a", "--max-shards", "1")
        put_part(node, "other", "base", {"data": b"base"})
        names = [f"part{index}" for index in range(PART_COUNT)]
        clone = {"type": "clone", "namespace": "other", "name": "base", "to_namespace": "table"}
        commit_mutations(node, *(clone | {"to_name": name} for name in names))
        if IS_CONTROL:
            put_part(node, "table", "unchanged", {"data": b"unchanged"})
        deployment.run_json(*BACKUP_COMMAND)

        put_part(node, "table", "merged", {"data": b"base" * PART_COUNT})
        commit_mutations(
            node, *({"type": "remove", "namespace": "table", "name": name} for name in names)
        )
        put_part(node, "other", "later", {"data": b"later"})
        findings = []
        for run_number in (1, 2):
            result = deployment.run_command(*BACKUP_COMMAND)
            if result.returncode != 0:
                findings.append(
                    f"later backup {run_number} exits with {result.returncode}: "
                    f"{result.stderr.splitlines()[-1]}"
                )
        for namespace in ("table", "other"):
            expected = deployment.list_manifest_ids(namespace)
            if deployment.list_manifest_ids(namespace, prefix="backup") != expected:
                findings.append(f"namespace {namespace} of the backup is outdated")
        report_findings(findings, "the later backups succeed")


run_main(main)
