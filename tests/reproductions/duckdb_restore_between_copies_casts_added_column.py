#!/usr/bin/env python3
"""DUCK6, docs/duckdb.md: after a restore between two copies of a table, values stay exact, or reads
and merges fail.

Both copies add a column of one name, with different types that have the same Parquet type. With
--control, the target adds the source's type.
"""

import json

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

CASES = [
    ("TIMESTAMP", "TIMESTAMP_S", "2027-01-01 00:00:00.7"),
    ("VARCHAR", "HUGEINT", "007"),
    ("VARCHAR", "INTERVAL", "36 hours"),
]


def run_deed(*arguments):
    result = deployment.run_command(*arguments)
    if result.returncode != 0:
        exit_with_setup_error(f"deed {arguments}: {result.stderr}")
    return result.stdout


def restore_table(source, target, *options):
    revision = json.loads(run_deed("view", "open", f"main.{source}", "--json"))["revision"]
    run_deed(
        "restore", f"main.{source}", "--to", f"main.{target}", "--revision", revision, *options
    )


findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment, "BACKGROUND_MERGES false")
    for index, (source_type, target_type, value) in enumerate(CASES):
        source, target = f"source{index}", f"target{index}"
        process.run_sql(f"CREATE TABLE {source} (id INT)")
        restore_table(source, target)
        process.run_sql(f"ALTER TABLE {source} ADD value {source_type}")
        process.run_sql(
            f"ALTER TABLE {target} ADD value {source_type if IS_CONTROL else target_type}"
        )
        process.run_sql(f"INSERT INTO {source} VALUES (1, '{value}');" * 9)
        restore_table(source, target, "--keep-existing", "--restart")
        merge_result = process.try_sql("CHECKPOINT db")
        rows = process.try_sql(f"SELECT DISTINCT value::VARCHAR, __deed_part_index FROM {target}")
        if not isinstance(rows, str) and {row[0] for row in rows} != {value}:
            findings.append(f"{source_type} '{value}' became {rows}; CHECKPOINT: {merge_result}")
report_findings(findings, "each value is exact or refused")
