#!/usr/bin/env python3
"""docs/tables.md: a copy adds one offset to all its sequences (SEQ3, S151).

An export with one shard key is imported by two prefixes into a table with other parts, of which
only the older prefix would repeat a sequence. The imported parts must keep their order. With
--restore, two restores with --restart copy the prefixes. With --control, one run copies both.
"""

import sys

from _backup import IS_CONTROL, OperatorDeployment, list_parts, put_part, run_main
from _backups_helpers import open_view
from _deployment import report_findings

SOURCE_NAMES = ["all/a_1", "all/a_2", "all/a_3", "all/b_1", "all/b_2"]


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        for namespace, names in (("source", SOURCE_NAMES), ("t", ["all/own_1", "all/own_2"])):
            deployment.run_json("set-properties", namespace, "--shard-key-delimiter", "/")
            for name in names:
                put_part(node, namespace, name, {"data": name.encode()})
        if "--restore" in sys.argv:
            command = ["restore", "source", "--revision", open_view(deployment, "source")]
            command += ["--to", "t", "--keep-existing", "--restart"]
        else:
            deployment.run_json("export", "source", deployment.get_path("export"))
            command = ["import", "t", deployment.get_path("export"), "--first-import"]
        for prefix in ["all/"] if IS_CONTROL else ["all/b", "all/a"]:
            deployment.run_json(*command, "--prefix", prefix)
        sequences = {part["name"]: part["sequence"] for part in list_parts(node, "t")}
        is_reordered = sorted(SOURCE_NAMES, key=sequences.get) != SOURCE_NAMES
        report_findings(
            [f"the older parts follow the newer ones: {sequences}"] * is_reordered,
            f"the sequences are {sequences}",
        )


run_main(main)
