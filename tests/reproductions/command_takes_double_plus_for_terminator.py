#!/usr/bin/env python3
"""docs/cli.md: the names of the command are those of the HTTP API. Here a name is `++`.

With --control, the name is `+++`.
"""

import subprocess

from _backup import IS_CONTROL, OperatorDeployment, put_part, run_main
from _deployment import BIN_DIRECTORY, report_findings

NAME = "+++" if IS_CONTROL else "++"


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_part(node, NAME, "only_part", {"data": b"x"})
        put_part(node, "t", "first", {"data": b"DATA", NAME: b"PLUS"})
        put_part(node, "u", "first", {"data": b"x"})
        put_part(node, "u", NAME, {"data": b"x"})
        findings = []
        for arguments, expected in (
            (("ls", NAME), "only_part"),
            (("resolve", "u", "first", NAME), NAME),
            (("scan", "t", "data", NAME), "DATAPLUS"),
        ):
            result = subprocess.run(
                [BIN_DIRECTORY / "deed", "--node", node["url"], *arguments],
                env=deployment.environment,
                capture_output=True,
                text=True,
                timeout=60,
                check=False,
            )
            if result.returncode == 0 and expected not in result.stdout:
                findings.append(f"`deed {' '.join(arguments)}` exits with 0 and omits {expected}")
        report_findings(findings, "each command has used the name")


run_main(main)
