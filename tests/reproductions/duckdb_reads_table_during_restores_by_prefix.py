#!/usr/bin/env python3
"""docs/duckdb.md, Drops and restores: a table's reads fail until its restore has finished.

docs/views.md (Limits) recommends restores of different prefixes in parallel. That of `table/` has
one part, so it finishes first. The table is read before the restore of `data/` has bound a part.

With --control, the restore of `data/` finishes first.
"""

import json

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

ROW_COUNT = 1000

findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment, "BACKGROUND_MERGES false")
    process.run_sql(f"CREATE TABLE visits AS FROM range({ROW_COUNT})")
    view = json.loads(deployment.run_command("view", "open", "main.visits", "--json").stdout)
    for prefix in ("data/", "table/") if IS_CONTROL else ("table/", "data/"):
        options = ("--revision", view["revision"], "--to", "main.restored", "--prefix", prefix)
        result = deployment.run_command("restore", "main.visits", *options)
        if result.returncode != 0:
            if prefix == "table/" and not IS_CONTROL:
                break  # A refusal is correct.
            exit_with_setup_error(result.stderr)
        rows = process.try_sql("SELECT count(*) FROM restored")
        if not isinstance(rows, str) and rows != [[ROW_COUNT]]:
            findings.append(
                f"after the restore of {prefix}, count(*) is {rows[0][0]} of {ROW_COUNT}"
            )
report_findings(findings, "each count failed or was complete")
