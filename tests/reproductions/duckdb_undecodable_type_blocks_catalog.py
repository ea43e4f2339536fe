#!/usr/bin/env python3
"""DUCK5 and B1: CREATE TABLE AS either gives an error, or creates a table that can be read.

It loads a JSON file whose nested object has an empty key, which DuckDB's own tables accept. A new
process then reads the table, lists the tables and drops it. With --control, the key is not empty.
"""

import json
from pathlib import Path

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

STATEMENTS = [
    "SELECT count(*) FROM events",
    "SHOW TABLES",
    "SELECT table_name FROM information_schema.tables",
    "CHECKPOINT db",
    "DROP TABLE events",
]

with Deployment() as deployment:
    json_path = Path(deployment.directory.name, "events.json")
    event = {"id": 1, "query": {"page": "2", "other" if IS_CONTROL else "": "x"}}
    json_path.write_text(json.dumps(event))
    native_results, pool_results = DuckdbProcess(deployment).run_on_both_databases(
        f"CREATE TABLE events AS FROM read_json('{json_path}')"
    )
    if native_results != [[[1]]]:
        exit_with_setup_error(native_results)
    if isinstance(pool_results[0], str) and not IS_CONTROL:
        report_findings([], f"the statement was refused with {pool_results[0]!r}")
    process = DuckdbProcess(deployment)
    results = {statement: process.try_sql(statement) for statement in STATEMENTS}
errors = {statement: result for statement, result in results.items() if isinstance(result, str)}
findings = [f"after the commit, {list(errors)} fail with {set(errors.values())}"] * bool(errors)
report_findings(findings, "the table can be read, listed and dropped")
