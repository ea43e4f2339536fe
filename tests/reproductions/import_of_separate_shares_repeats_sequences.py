#!/usr/bin/env python3
"""docs/tables.md: an import that would repeat a sequence adds one offset (SEQ1, S151).

The two shares of an export are written to a directory each, as docs/migration.md permits, and are
imported into a table that has other parts. With --control, both shares write to one directory.
"""

import collections

from _backup import IS_CONTROL, OperatorDeployment, list_parts, put_part, run_main
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        for namespace in ("source", "target"):
            for index in range(8):
                put_part(node, namespace, f"{namespace}_{index}", {"data": b"rows"})
        view_id = deployment.run_json("view", "open", "source", "--lease", "600")["view_id"]
        directories = {
            f"{number}/2": deployment.get_path("disk" if IS_CONTROL else f"disk_{number}")
            for number in (1, 2)
        }
        for share, directory in directories.items():
            deployment.run_json("export", "source", directory, "--view", view_id, "--share", share)
        for share, directory in directories.items():
            deployment.run_json("import", "target", directory, "--share", share, "--first-import")
        counts = collections.Counter(part["sequence"] for part in list_parts(node, "target"))
        repeated = sorted(sequence for sequence, count in counts.items() if count > 1)
        report_findings(
            [f"both imports exited with 0, and the sequences {repeated} occur twice"]
            * bool(repeated),
            f"the table has {len(counts)} distinct sequences",
        )


run_main(main)
