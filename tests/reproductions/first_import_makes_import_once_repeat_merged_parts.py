#!/usr/bin/env python3
"""MIG6, and docs/migration.md: "These options are safe to repeat while merges run".

After a drop, two sources are imported again, the second with `--if-removed import-once`, and its
parts are merged. One mistaken removal is undone as docs/views.md describes. The second source gets
a further part, whose import asks for --first-import, so the operator adds that option.

With --control, the removal and its undo are left out.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import create_source_directory, list_names, merge_parts, report_merged_sources


def main():
    with OperatorDeployment() as deployment:
        first_directory = create_source_directory(deployment, "first", ["p1", "p2"])
        second_directory = create_source_directory(deployment, "second", ["q1", "q2"])
        deployment.run_json("import", "t", first_directory)
        deployment.run_json("import", "t", second_directory)
        deployment.run_json("drop", "t")
        deployment.run_json("import", "t", first_directory, "--restart")
        command = ("import", "t", second_directory, "--if-removed", "import-once")
        deployment.run_json(*command)
        merge_parts(deployment.start_node("a"), "t", "merged", "q1", "q2")
        create_source_directory(deployment, "second", ["q3"])
        if not IS_CONTROL:
            removal_id = deployment.run_json("rm", "t", "p1")["operation_id"]
            options = ("--to", "t", "--prefix", "p1", "--keep-existing", "--restart")
            deployment.run_json("restore", "t", "--before", removal_id, *options)
            error = deployment.run_command(*command).stderr
            check_setup("--first-import" in error, f"the import asked for no option: {error}")
        result = deployment.run_command(*command, "--first-import")
        report_merged_sources(result, list_names(deployment, "t"), "merged", ["q1", "q2"])


run_main(main)
