#!/usr/bin/env python3
"""B1, UPG1: the parts that a join of 0.5.0 has hidden outlast a drop that is undone.

After the upgrade, the table is dropped, and the drop is undone 3 s later. With --control, there is
no drop. Needs release 0.5.0 in build/release-0.5.
"""

import time

import _hidden_parts
from _catalog_helpers import undo_drop
from _collector import commit_transaction, list_parts, require_success
from _deployment import report_findings
from _hidden_parts import TABLE
from _repair import IS_CONTROL, publish, require

NODE_OPTIONS = ("--gc-retention", "1", "--gc-interval", "1")


def count_hidden_parts(deployment):
    problems = deployment.run_json("fsck")[1]["problems"]
    return sum(problem["kind"] == "hidden_part" for problem in problems)


def check_undo(deployment, expected_names):
    node = deployment.start_node("upgraded", *NODE_OPTIONS)
    require(publish(node, TABLE, "later", b"data")[0] == 200, "a publish failed")
    require(count_hidden_parts(deployment) > 0, "fsck reports no hidden part before the drop")
    if not IS_CONTROL:
        outcome = commit_transaction(node, {"type": "drop", "namespace": TABLE})
        time.sleep(3)
        require_success(undo_drop(node, TABLE, outcome["operation_id"]), "the undo")
    time.sleep(15)
    absent_names = expected_names - set(list_parts(node, TABLE))
    is_reported = count_hidden_parts(deployment) > 0
    summary = f"{len(absent_names)} parts are absent; fsck reports hidden parts: {is_reported}"
    if absent_names and not is_reported:
        require(deployment.run_json("repair")[0] == 0, "the repair failed")
        summary += f"; the repair copies {len(list_parts(node, '.deed-lost'))}"
    report_findings([summary] * (bool(absent_names) and not is_reported), summary)


_hidden_parts.IS_CONTROL = False  # The control needs hidden parts too.
_hidden_parts.check_repair = check_undo
_hidden_parts.run_hidden_part_trials()
