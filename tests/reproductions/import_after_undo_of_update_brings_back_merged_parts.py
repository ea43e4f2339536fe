#!/usr/bin/env python3
"""MIG1: a repeated import brings back no merged part.

Imported parts are merged, and their table is dropped by mistake. The operator undoes the backup's
update as docs/backup.md describes, and later repeats the first import with `--if-removed skip`.
With --control, the undo passes `--if-removed import` instead of `--restart`.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, run_main
from _deployment import report_findings

NAMES = ("part_1", "part_2")


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        source_directory, export_directory = map(deployment.get_path, ("source", "export"))
        for name in NAMES:
            (source_directory / name).mkdir(parents=True)
            (source_directory / name / "data").write_text(name)
        deployment.run_json("import", "table", source_directory)
        merge = {"sources": [{"name": name} for name in NAMES], "to_name": "part_merged"}
        commit_mutations(node, {"type": "concatenate", "namespace": "table", **merge})
        deployment.run_json("backup", "--to", "s3://deed/backup")
        commit_mutations(node, {"type": "drop", "namespace": "table", "permanent": True})
        deployment.run_json("backup", "--to", "s3://deed/backup")
        view_id = deployment.run_json("view", "ls", "table", prefix="backup")["views"][0]["view_id"]
        deployment.run_json("export", "table", export_directory, "--view", view_id, prefix="backup")
        options = ["--if-removed", "import"] if IS_CONTROL else ["--restart"]
        deployment.run_json("import", "table", export_directory, *options)
        result = deployment.run_command("import", "table", source_directory, "--if-removed", "skip")
        names = list(deployment.list_manifest_ids("table"))
    summary = f"the repeated import exited with {result.returncode}, and the table has {names}"
    report_findings([summary] * (names != ["part_merged"]), summary)


run_main(main)
