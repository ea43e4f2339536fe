#!/usr/bin/env python3
"""DUCK5 and B1: SELECT and DELETE select the same rows as on DuckDB's own tables.

The table `chunks` has a column `file_index`, and the table `files` has none. A subquery of `files`
refers to that column of the outer table without a qualifier. An error that changes nothing is a
correct answer too. With --control, the column is named `file_number`.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

COLUMN = "file_number" if IS_CONTROL else "file_index"
CHUNK_COUNT = 1000
ORPHAN_COUNT = 100
IS_ORPHAN = f"NOT EXISTS (SELECT 1 FROM files WHERE id = {COLUMN})"

with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    results = process.run_on_both_databases(
        "CREATE TABLE files AS SELECT range AS id FROM range(1, 10)",
        f"CREATE TABLE chunks AS SELECT range % 10 + 1 AS {COLUMN} FROM range({CHUNK_COUNT})",
        f"SELECT count(*) FROM chunks WHERE {IS_ORPHAN}",
        f"DELETE FROM chunks WHERE {IS_ORPHAN}",
    )
    own_results, pool_results = (result[2:] for result in results)
    reader = DuckdbProcess(deployment, "READ_ONLY")
    [[row_count]] = reader.run_sql("SELECT count(*) FROM chunks")
print(f"DuckDB's own tables: {own_results}; the pool: {pool_results}; {row_count} rows remain")
if own_results != [[[ORPHAN_COUNT]]] * 2:
    exit_with_setup_error(f"DuckDB's own tables do not have {ORPHAN_COUNT} orphans")
selected, deleted = pool_results
expected_row_count = CHUNK_COUNT if isinstance(deleted, str) else CHUNK_COUNT - ORPHAN_COUNT
findings = []
if not isinstance(selected, str) and selected != [[ORPHAN_COUNT]]:
    findings.append(f"SELECT counts {selected[0][0]} orphans instead of {ORPHAN_COUNT}")
if row_count != expected_row_count:
    findings.append(f"DELETE leaves {row_count} rows instead of {expected_row_count}")
report_findings(findings, "the subquery uses the column of the outer table")
