#!/usr/bin/env python3
"""MIG3: an import replaces other content only with --overwrite.

One byte of the source is damaged after the import, which leaves the modification time unchanged.
With --control, the modification time changes.
"""

import os

from _backup import IS_CONTROL, OperatorDeployment, run_main
from _deployment import read_part, report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        path = deployment.get_path("source/p/data")
        path.parent.mkdir(parents=True)
        path.write_bytes(b"intact")
        os.utime(path, (1, 1))
        deployment.run_json("import", "t", deployment.get_path("source"))

        path.write_bytes(b"int\x00ct")
        if not IS_CONTROL:
            os.utime(path, (1, 1))
        result = deployment.run_command(
            "import", "t", deployment.get_path("source"), "--verify", "--json"
        )
        print(
            f"import --verify: exit code {result.returncode} {result.stdout.strip()} "
            f"{result.stderr.strip()}"
        )
        content = read_part(node, "t", "p")[1]
        report_findings(
            [
                f"import --verify without --overwrite exited with {result.returncode}, and "
                "replaced b'intact' "
                f"with {content!r}"
            ]
            * (content != b"intact"),
            "the part has its imported content",
        )


run_main(main)
