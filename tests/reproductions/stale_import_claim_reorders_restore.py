#!/usr/bin/env python3
"""SEQ3: a restore keeps the sequences of its source if they repeat none of the target.

An import is killed. The operator exports the table again, and imports that export completely. Later
they undo the removal of an old part with `--prefix NAME --keep-existing --restart`, as
docs/views.md advises. With --control, the first import is not killed.
"""

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    finish_command,
    list_parts,
    run_main,
)
from _backups_helpers import put_empty_parts
from _deployment import report_findings, wait_until

PART_COUNT = 100


def list_sequences(node, namespace):
    return {part["name"]: part["sequence"] for part in list_parts(node, namespace)}


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        put_empty_parts(node, "source", [f"p{index}" for index in range(1, PART_COUNT + 1)])
        export_directory = deployment.get_path("first")
        deployment.run_json("export", "source", export_directory)
        process = deployment.start_command("import", "events", export_directory, "--concurrency", 1)
        wait_until(lambda: list_parts(node, "events"), "the first imported part", 60)
        if not IS_CONTROL:
            process.kill()
            check_setup(len(list_parts(node, "events")) < PART_COUNT, "the import has finished")
        finish_command(process)
        deployment.run_json("export", "source", deployment.get_path("second"))
        deployment.run_json("import", "events", deployment.get_path("second"))
        put_empty_parts(node, "events", ["newest"])
        expected = list_sequences(node, "events")
        outcome = commit_mutations(node, {"type": "remove", "namespace": "events", "name": "p2"})
        options = ("--to", "events", "--prefix", "p2", "--keep-existing", "--restart")
        deployment.run_json("restore", "events", "--before", outcome["operation_id"], *options)
        actual = list_sequences(node, "events")
    finding = f"p2 had the sequence {expected['p2']}, and has {actual['p2']} after the undo"
    report_findings([finding] * (actual != expected), "the undo has kept the sequence of p2")


run_main(main)
