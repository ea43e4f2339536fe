#!/usr/bin/env python3
"""DMG2: after a repair that exits with 0, `deed ls` lists a split table.

A table is split, and the nodes are killed after the root's resolution and before that of the child
on the second node. The segment with the root's resolution is truncated, and the pool is repaired.
With --control, no segment is truncated.
"""

import contextlib

from _deployment import report_findings
from _losses_helpers import find_segments, interrupt_resolutions, truncate_object
from _repair import IS_CONTROL, OperatorDeployment, require

with contextlib.ExitStack() as stack:
    for _ in range(4):  # A checkpoint may cover the truncated segment.
        stack.close()
        deployment = stack.enter_context(OperatorDeployment())
        contents, log_prefix = interrupt_resolutions(deployment, ("second",))
        keys = find_segments(deployment, log_prefix, "removed", "i")
        require(keys, "the root's log has no resolution")
        if not IS_CONTROL:
            truncate_object(deployment, keys[0])
        exit_code, report = deployment.run_json(
            "repair", "--discard-lost", "--divide-transactions", "--timeout", "2"
        )
        require(exit_code == 0, f"the repair gave {report}")
        if IS_CONTROL or report["losses"]:
            break
    print("listed losses:", [loss["message"] for loss in report["losses"]])
    fsck_exit_code = deployment.run_json("fsck")[0]
    listing = deployment.run_command("ls", "t", "--timeout", "25")

summary = (
    f"fsck exits with {fsck_exit_code}, and deed ls exits with {listing.returncode} and lists "
    f"{listing.stdout.count('part_')} of {len(contents)} parts {listing.stderr.strip()}"
)
report_findings([summary] * (listing.stdout.count("part_") != len(contents)), summary)
