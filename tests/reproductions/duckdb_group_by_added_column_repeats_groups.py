#!/usr/bin/env python3
"""DUCK5: SELECT works after ADD COLUMN.

A table gets three inserts of one row, a new column, and four inserts of 100 rows with three
values in that column. It then repeats GROUP BY and count(DISTINCT) of this column, with 4 threads.
The seven parts are too few for a merge. With --control, the column is added first.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

REPETITION_COUNT = 100
OLD_INSERTS = [f"INSERT INTO orders (id) VALUES ({-index})" for index in range(1, 4)]
ADD_COLUMN = ["ALTER TABLE orders ADD COLUMN channel VARCHAR"]
NEW_INSERTS = [
    "INSERT INTO orders SELECT range, ['web', 'shop', 'phone'][1 + range % 3] "
    f"FROM range({first_id}, {first_id + 100})"
    for first_id in range(0, 400, 100)
]
QUERIES = [
    "SELECT channel, count(*) FROM orders GROUP BY channel ORDER BY ALL",
    "SELECT count(DISTINCT channel) FROM orders",
]

findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    statements = ADD_COLUMN + OLD_INSERTS if IS_CONTROL else OLD_INSERTS + ADD_COLUMN
    process.run_on_both_databases("CREATE TABLE orders (id INT)", *statements, *NEW_INSERTS)
    for query in QUERIES:
        native_results, pool_results = process.run_on_both_databases(*[query] * REPETITION_COUNT)
        wrong_results = [result for result in pool_results if result != native_results[0]]
        if wrong_results:
            findings.append(
                f"{len(wrong_results)} of {REPETITION_COUNT} queries returned rows such as "
                f"{wrong_results[0]}, expected {native_results[0]}"
            )
report_findings(findings, "all groups and counts match DuckDB's own table")
