#!/usr/bin/env python3
"""A DuckDB table that `deed import --overwrite` has updated from a later export stays readable.

The source adds a column between the two exports. With --control, it adds none.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error


def copy_table(directory_name, *options):
    directory = f"{deployment.directory.name}/{directory_name}"
    for arguments in (
        ("export", "main.t", directory),
        ("import", "main.copy", directory, *options),
    ):
        if (result := deployment.run_command(*arguments)).returncode != 0:
            exit_with_setup_error(f"deed {arguments}: {result.stderr}")


findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment, "BACKGROUND_MERGES false")
    process.run_sql("CREATE TABLE t AS SELECT 1 AS id")
    copy_table("first")
    if not IS_CONTROL:
        process.run_sql("ALTER TABLE t ADD note VARCHAR")
    process.run_sql("INSERT INTO t (id) VALUES (2);" * 9)
    copy_table("second", "--overwrite")
    if (rows := process.try_sql("SELECT count(id) FROM copy")) != [[10]]:
        findings.append(f"the import succeeded, and the read got {rows}")
    if isinstance(result := process.try_sql("CHECKPOINT db"), str):
        part_count = process.run_sql("SELECT count(DISTINCT __deed_part_index) FROM t")[0][0]
        findings.append(f"CHECKPOINT left {part_count} parts in the other table: {result[:90]}")
report_findings(findings, "the copy has 10 rows")
