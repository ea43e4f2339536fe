#!/usr/bin/env python3
"""docs/duckdb.md, Transactions: a READ_ONLY process cannot read two tables that change constantly.

Four writers insert into each of two tables of a store with the latencies of S3, and a READ_ONLY
process counts the rows of both in one query. With --control, it attaches with TRANSIENT.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error
from _shards import use_store_latency

QUERY = "SELECT (SELECT count(*) FROM t) + (SELECT count(*) FROM u)"
is_finished = threading.Event()


def insert_until_finished(writer, table):
    while not is_finished.is_set():
        writer.run_sql(f"INSERT INTO {table} VALUES (1)")


with Deployment() as deployment, ThreadPoolExecutor(8) as executor:
    use_store_latency(deployment, "s3")
    writers = [DuckdbProcess(deployment) for _ in range(8)]
    writers[0].run_sql("CREATE TABLE t (id INT); CREATE TABLE u (id INT)")
    reader = DuckdbProcess(deployment, "TRANSIENT" if IS_CONTROL else "READ_ONLY", "TIMEOUT '10s'")
    futures = list(map(executor.submit, [insert_until_finished] * 8, writers, "tu" * 4))
    try:
        results = []
        while len(results) < 3 and not any(isinstance(result, str) for result in results):
            results.append(reader.try_sql(QUERY))
    finally:
        is_finished.set()
    for future in futures:
        future.result()
errors = [result for result in results if isinstance(result, str)]
if any("deed_conflict" not in error for error in errors):
    exit_with_setup_error(errors)
report_findings(errors[:1], f"the queries returned {results}")
