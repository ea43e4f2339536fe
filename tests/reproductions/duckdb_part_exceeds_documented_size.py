#!/usr/bin/env python3
"""DUCK7: each part has one Parquet file of up to about 128 MiB.

One thread inserts 125,000 rows with an embedding of 768 floats. With --control, it has 64 floats.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

MAX_PART_MIB = 2 * 128
DIMENSION_COUNT = 64 if IS_CONTROL else 768

with Deployment() as deployment:
    DuckdbProcess(deployment).run_sql(
        "SET threads = 1; CREATE TABLE documents AS SELECT range AS id, "
        f"[random()::FLOAT FOR _ IN range({DIMENSION_COUNT})] AS embedding FROM range(125000)"
    )
    listing = deployment.run_command("ls", "main.documents").stdout
largest_mib = max(int(line.split()[-1]) for line in listing.splitlines()) >> 20
summary = f"the largest part has {largest_mib} MiB"
report_findings([summary] * (largest_mib > MAX_PART_MIB), summary)
