#!/usr/bin/env python3
"""`deed fetch` cannot write a part whose path has a component above 255 bytes.

With --control, the component has 255 bytes.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, put_part, run_main
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        path = "f" * (255 if IS_CONTROL else 256)
        put_part(deployment.start_node("a"), "t", "part", {path: b"content"})
        check_setup(
            deployment.run_command("cat", "t", "part", path).stdout == "content",
            "the file is unreadable",
        )
        result = deployment.run_command("fetch", "t", "part", deployment.get_path("output"))
        report_findings(
            [f"the fetch exited with {result.returncode}: {result.stderr.strip()}"]
            * (result.returncode != 0),
            "the part was fetched",
        )


run_main(main)
