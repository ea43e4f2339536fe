#!/usr/bin/env python3
"""DUCK2 and DUCK3: a read sees every earlier commit, and the repetition of a transaction resolves a
`deed_conflict`.

The operator empties a table with `deed drop`. A process then inserts a row, and a new process reads
the table three times, without any concurrent transaction. An INSERT that fails is correct too. With
--control, the table is emptied with TRUNCATE.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

findings = []
with Deployment() as deployment:
    writer = DuckdbProcess(deployment)
    writer.run_sql("CREATE TABLE events AS SELECT range AS id FROM range(10)")
    if IS_CONTROL:
        writer.run_sql("TRUNCATE events")
    elif (drop := deployment.run_command("drop", "main.events")).returncode != 0:
        exit_with_setup_error(f"deed drop: {drop.stderr}")
    if writer.try_sql("INSERT INTO events VALUES (42)") == [[1]]:
        reader = DuckdbProcess(deployment)
        results = [reader.try_sql("FROM events") for _ in range(3)]
        if results[-1] != [[42]]:
            findings.append(f"the INSERT committed, and the third SELECT returned {results[-1]!r}")
report_findings(findings, "no committed row is unreadable")
