#!/usr/bin/env python3
"""B1, UPG1: the parts that a join of 0.5.0 has hidden outlast a compaction by that release.

Before the upgrade, release 0.5.0 runs an erasure, which compacts the catalog and releases its
former runs. With --control, it runs none. Needs release 0.5.0 in build/release-0.5.
"""

import _hidden_parts
from _collector import list_parts
from _deployment import report_findings
from _hidden_parts import TABLE
from _repair import IS_CONTROL, get_previous_deed, require


def check_recovery(deployment, expected_names):
    if not IS_CONTROL:
        exit_code, report = deployment.run_json(
            "gc", "erase", "--end-undo", "--end-views", program=get_previous_deed()
        )
        require(exit_code == 0, f"the erasure by 0.5.0 exited with {exit_code}: {report}")
    node = deployment.start_node("upgraded")
    absent_names = expected_names - set(list_parts(node, TABLE))
    require(absent_names, "no part is hidden")
    exit_code, report = deployment.run_json("repair")
    require(exit_code == 0, f"the repair exited with {exit_code}: {str(report)[-500:]}")
    copied_count = len(list_parts(node, ".deed-lost"))
    summary = f"{len(absent_names)} parts are absent, and the repair has copied {copied_count}"
    report_findings([summary] * (copied_count < len(absent_names)), summary)


_hidden_parts.IS_CONTROL = False  # The control needs hidden parts too.
_hidden_parts.check_repair = check_recovery
_hidden_parts.run_hidden_part_trials()
