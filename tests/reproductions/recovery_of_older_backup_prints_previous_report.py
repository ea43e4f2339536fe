#!/usr/bin/env python3
"""BAK7, UPG8: `deed recover` prints the report of the run whose state the pool then has.

A run of 0.4.0 is killed between two switches, and the current release recovers the backup. With
--control, the killed run is of the current release. It needs the build of 0.4.0 in
build/last-release.
"""

import _backup
import _deployment
from _backup import IS_CONTROL, OperatorDeployment
from _deployment import BIN_DIRECTORY, report_findings
from _interrupted_backup import create_interrupted_backup
from _leads_helpers import select_previous_release

older_directory = select_previous_release("last-release", "0.4.0").parent
with OperatorDeployment("s3") as deployment:
    if not IS_CONTROL:
        _backup.BIN_DIRECTORY = _deployment.BIN_DIRECTORY = older_directory
    create_interrupted_backup(deployment)
    _backup.BIN_DIRECTORY = _deployment.BIN_DIRECTORY = BIN_DIRECTORY
    deployment.start_node("upgrader", "--no-gc", prefix="backup")
    report = deployment.run_json("recover", prefix="backup")
    part_count = sum(len(deployment.list_manifest_ids(name, "backup")) for name in "ab")
summary = f"the report is {report}, and the pool has {part_count} parts"
is_unknown = not IS_CONTROL and list(report) == ["report"] and "unknown" in report["report"]
report_findings([summary] * (not is_unknown and report["parts"] != part_count), summary)
