#!/usr/bin/env python3
"""MIG1, MIG3: a repeated import skips changed content, and brings back merged parts.

With --control, the changed file gets a new modification time, and the merge follows the last
import.
"""

import os

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    commit_mutations,
    list_parts,
    run_main,
    stage_files,
)
from _deployment import read_part, report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        source = deployment.get_path("source")
        for name in ("changed", "p1", "p2"):
            (source / name).mkdir(parents=True)
            (source / name / "data").write_bytes(b"old")
        # Reproducible archives and `cp -p` keep a fixed modification time.
        changed_path = source / "changed/data"
        os.utime(changed_path, (1, 1))
        deployment.run_json("import", "t", source)

        def merge_parts():
            upload_id = stage_files(node, "t", {"data": b"oldold"})
            commit_mutations(
                node,
                {"type": "put", "namespace": "t", "name": "merged", "upload_id": upload_id},
                *({"type": "remove", "namespace": "t", "name": name} for name in ("p1", "p2")),
            )

        changed_path.write_bytes(b"new")
        if not IS_CONTROL:
            os.utime(changed_path, (1, 1))
            merge_parts()
        result = deployment.run_command("import", "t", source, "--overwrite")
        print(f"second import: exit code {result.returncode}\n{result.stdout}{result.stderr}")
        if IS_CONTROL:
            merge_parts()

        findings = []
        content = read_part(node, "t", "changed")[1]
        if result.returncode == 0 and content != b"new":
            findings.append(
                f"import --overwrite exited with 0, but the part has {content!r} and the source "
                "b'new'"
            )
        names = [part["name"] for part in list_parts(node, "t")]
        if names != ["changed", "merged"]:
            findings.append(f"the table has both the sources and the output of a merge: {names}")
        report_findings(findings, "the table has the changed content, and no source of the merge")


run_main(main)
