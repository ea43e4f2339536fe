#!/usr/bin/env python3
"""docs/tables.md: all shares of an import add the same offset to their sequences (SEQ3).

The two shares of an export are on a disk each. Only a part of the second repeats a sequence of the
target. With --control, both shares are in one directory.
"""

import hashlib

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, list_parts, run_main
from _backups_helpers import create_empty_put
from _deployment import report_findings

SEQUENCES = {f"p{index}": 1000 * index for index in range(1, 17)}


def is_in_second_share(name):
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:8], "big") % 2 == 1


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        puts = (create_empty_put("s", name, sequence=value) for name, value in SEQUENCES.items())
        own_sequence = SEQUENCES[next(filter(is_in_second_share, SEQUENCES))]
        commit_mutations(node, *puts)
        commit_mutations(node, create_empty_put("t", "own", sequence=own_sequence))
        view_id = deployment.run_json("view", "open", "s")["view_id"]
        shares = [
            (
                deployment.get_path("disk" if IS_CONTROL else f"disk{number}"),
                "--share",
                f"{number}/2",
            )
            for number in (1, 2)
        ]
        for share in shares:
            deployment.run_json("export", "s", *share, "--view", view_id)
        for share in shares:
            deployment.run_json("import", "t", *share, "--first-import")
        parts = list_parts(node, "t", prefix="p")
    offsets = sorted({part["sequence"] - SEQUENCES[part["name"]] for part in parts})
    summary = f"the shares have added the offsets {offsets}"
    report_findings([summary] * (len(offsets) > 1), summary)


run_main(main)
