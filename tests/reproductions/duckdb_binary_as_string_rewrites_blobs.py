#!/usr/bin/env python3
"""DUCK6: a BLOB keeps its value.

A connection sets `binary_as_string`, DuckDB's option for foreign Parquet files that lack string
annotations, and then deletes another row of the table. A new process reads the BLOB. With
--control, the option is not set.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

CONTENT = rb"printf('\x41\x42')"

with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    process.run_sql("CREATE TABLE files (id INT, content BLOB)")
    process.run_sql(f"INSERT INTO files VALUES (1, unhex('{CONTENT.hex()}')), (2, 'other')")
    if not IS_CONTROL:
        process.run_sql("SET binary_as_string = true")
    print("DELETE:", process.try_sql("DELETE FROM files WHERE id = 2"))
    reader = DuckdbProcess(deployment, "READ_ONLY")
    [[stored_hex]] = reader.run_sql("SELECT hex(content) FROM files WHERE id = 1")
stored_content = bytes.fromhex(stored_hex)
summary = f"row 1 was inserted with {CONTENT!r}, and now has {stored_content!r}"
report_findings([summary] * (stored_content != CONTENT), summary)
