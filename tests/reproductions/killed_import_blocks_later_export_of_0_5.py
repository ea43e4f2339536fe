#!/usr/bin/env python3
"""MIG1, docs/tables.md: the exports of 0.5 count as those of one table if their names are equal.

The import of such an export is killed. The operator exports the table again and imports that
export. Both exports lack `pool_id`, as those of 0.5 do. With --control, they have it.
"""

import json

from _backup import IS_CONTROL, OperatorDeployment, check_setup, list_parts, run_main
from _backups_helpers import describe_result, put_empty_parts
from _deployment import report_findings, wait_until

PART_COUNT = 100


def export_table(deployment, directory_name):
    export_directory = deployment.get_path(directory_name)
    deployment.run_json("export", "source", export_directory)
    if not IS_CONTROL:
        path = export_directory / ".deed/export.json"
        settings = json.loads(path.read_text())
        del settings["checksum"], settings["pool_id"]
        path.write_text(json.dumps(settings))
    return export_directory


def list_sequences(node, namespace):
    return {part["name"]: part["sequence"] for part in list_parts(node, namespace)}


def main():
    with OperatorDeployment("s3") as deployment:
        node, findings = deployment.start_node("server"), []
        put_empty_parts(node, "source", [f"p{index}" for index in range(PART_COUNT)])
        first_export = export_table(deployment, "first")
        process = deployment.start_command("import", "events", first_export, "--concurrency", 1)
        wait_until(lambda: list_parts(node, "events"), "the first imported part", 60)
        process.kill()
        check_setup(len(list_parts(node, "events")) < PART_COUNT, "the import has finished")
        command = ("import", "events", export_table(deployment, "second"), "--timeout", 15)
        result = deployment.run_command(*command)
        if result.returncode != 0:
            findings.append(f"the second import has {describe_result(result)}")
            deployment.run_json(*command, "--allow-reorder")
        expected, actual = list_sequences(node, "source"), list_sequences(node, "events")
    offsets = {actual[name] - sequence for name, sequence in expected.items()}
    findings += [f"the parts have the offsets {offsets}"] * (offsets != {0})
    report_findings(findings, "all parts have the sequences of the source")


run_main(main)
