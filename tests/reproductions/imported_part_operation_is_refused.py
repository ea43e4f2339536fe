#!/usr/bin/env python3
"""The operation of a live part that an import wrote must be `committed` in the part's namespace.

With --control, `deed publish` writes the part.
"""

import json

from _backup import IS_CONTROL, OperatorDeployment, run_main
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        deployment.start_node("a")
        source_directory = deployment.get_path("source")
        (source_directory / "p").mkdir(parents=True)
        (source_directory / "p/data").write_bytes(b"1")
        deployment.run_json(
            *(
                ("publish", "t", "p", source_directory / "p")
                if IS_CONTROL
                else ("import", "t", source_directory)
            )
        )
        operation_id = deployment.run_json("resolve", "t", "p")["operation_id"]
        outcomes = [
            json.loads(
                deployment.run_command("operation", "t", operation_id, "--json", *options).stdout
            )["outcome"]
            for options in (("--timeout", 3), ("--abort",))
        ]
        report_findings(
            [f"the query and the abort of a live part's operation gave {outcomes}"]
            * (outcomes != ["committed"] * 2),
            "the operation is committed",
        )


run_main(main)
