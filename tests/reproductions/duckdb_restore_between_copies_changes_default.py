#!/usr/bin/env python3
"""DUCK6: a restore gives no row the values of another definition.

Two copies of one table add the same column with different defaults. One is then restored into the
other with --keep-existing and --restart. A query that fails is correct too. With --control, both
have the same default.
"""

import json

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

TARGET_DEFAULT = 1 if IS_CONTROL else 2


def restore_table(deployment, target, *options):
    view = json.loads(deployment.run_command("view", "open", "main.source", "--json").stdout)
    options = ("--revision", view["revision"], "--to", target, *options)
    result = deployment.run_command("restore", "main.source", *options)
    if result.returncode != 0:
        exit_with_setup_error(f"the restore into {target} has failed: {result.stderr}")


with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    process.run_sql("CREATE TABLE source AS SELECT 1 AS id")
    restore_table(deployment, "main.target")
    process.run_sql("INSERT INTO source VALUES (2); ALTER TABLE source ADD weight INT DEFAULT 1")
    process.run_sql(f"ALTER TABLE target ADD weight INT DEFAULT {TARGET_DEFAULT}")
    restore_table(deployment, "main.target", "--keep-existing", "--restart")
    rows = process.try_sql("FROM target WHERE id = 2")
is_correct = isinstance(rows, str) or rows == [[2, 1]]
findings = [] if is_correct else [f"the restored row is {rows}, expected [[2, 1]]"]
report_findings(findings, f"the query returned {rows}")
