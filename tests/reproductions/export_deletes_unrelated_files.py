#!/usr/bin/env python3
"""MIG4: an export must refuse a directory that is neither empty nor an export.

An export fails before it has written its settings, because its view id is unknown. The user then
stores files in the directory, which looks empty, and repeats the export. With --control, the failed
export is left out.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, put_part, run_main
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        put_part(deployment.start_node("a"), "table", "reports", {"data": b"exported"})
        output_directory = deployment.get_path("output")
        if not IS_CONTROL:
            failure = deployment.run_command(
                "export", "table", output_directory, "--view", "0" * 32
            )
            check_setup(failure.returncode != 0, "the export of an unknown view succeeded")
        user_file = output_directory / "reports" / "only_copy.txt"
        user_file.parent.mkdir(parents=True)
        user_file.write_text("not written by an export")

        result = deployment.run_command("export", "table", output_directory)
        report_findings(
            []
            if user_file.exists()
            else [
                f"the export exited with {result.returncode}, and deleted "
                f"{user_file.relative_to(output_directory)}"
            ],
            f"the export exited with {result.returncode}, and kept the file",
        )


run_main(main)
