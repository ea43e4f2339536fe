#!/usr/bin/env python3
"""SEQ3: a restore with `restart` that completes a killed import keeps the order of the table.

The source got its name by a rename before the export. With --control, it always had that name.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, list_parts, run_main
from _backups_helpers import describe_result, open_view, put_empty_parts
from _deployment import report_findings, wait_until

NAMES = [f"p{index:03}" for index in reversed(range(100))]


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        put_empty_parts(node, "source" if IS_CONTROL else "staging", NAMES)
        if not IS_CONTROL:
            deployment.run_json("rename-namespace", "staging", "source")
        export_directory = deployment.get_path("export")
        deployment.run_json("export", "source", export_directory)
        process = deployment.start_command("import", "events", export_directory, "--concurrency", 1)
        wait_until(lambda: list_parts(node, "events"), "the first imported part", 60)
        process.kill()
        check_setup(len(list_parts(node, "events")) < len(NAMES), "the import has finished")
        options = ("--to", "events", "--keep-existing", "--restart")
        revision = open_view(deployment, "source")
        result = deployment.run_command("restore", "source", "--revision", revision, *options)
        expected = {part["name"]: part["sequence"] for part in list_parts(node, "source")}
        offsets = {part["sequence"] - expected[part["name"]] for part in list_parts(node, "events")}
    summary = f"the restore has {describe_result(result)}, and the parts have the offsets {offsets}"
    report_findings([summary] * (offsets != {0}), summary)


run_main(main)
