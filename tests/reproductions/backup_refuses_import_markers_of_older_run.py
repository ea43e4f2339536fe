#!/usr/bin/env python3
"""A backup of 0.3.0 copies the markers of an import. The next backup of this build must succeed.

The programs of 0.3.0 are in DEED_FORMAT_3_BIN_DIR. The control makes both backups with this build.
"""

import os
from pathlib import Path

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, publish, require

older_program = Path(os.environ.get("DEED_FORMAT_3_BIN_DIR", ""), "deed").resolve()
require(older_program.is_file(), "set DEED_FORMAT_3_BIN_DIR")
BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")

with OperatorDeployment() as deployment:
    node = deployment.start_node("a")
    source_directory = Path(deployment.directory.name, "source")
    (source_directory / "part").mkdir(parents=True)
    (source_directory / "part" / "data").write_bytes(b"data")
    require(deployment.run_json("import", "table", source_directory)[0] == 0, "the import failed")
    exit_code, report = deployment.run_json(
        *BACKUP_COMMAND, program=None if IS_CONTROL else older_program
    )
    require(exit_code == 0, f"the first backup failed: {report}")
    require(publish(node, "table", "later", b"data")[0] == 200, "the publish failed")
    exit_code, report = deployment.run_json(*BACKUP_COMMAND)
    report_findings(
        [f"the backup exits with {exit_code}: {report}"] * (exit_code != 0), "the backup succeeded"
    )
