"""The cases of duckdb_workload.py that measure queries."""

import argparse
import contextlib
import json
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from deed_processes import run_deed
from duckdb_process import DuckdbProcess
from local_cluster import LocalCluster

REPETITION_COUNT = 3
ROWS_PER_LOAD = 2_000_000
SALES_COLUMNS = """range AS id, DATE '2020-01-01' + (range // 100_000 % 2000)::INT AS day,
    'category ' || hash(range) % 50 AS category, (hash(range, 1) % 1_000_000)::BIGINT AS customer,
    (hash(range, 2) % 10_000)::INT AS price, md5(range::VARCHAR) AS note"""
QUERIES = {
    "sum": "SELECT count(*), sum(price) FROM {}",
    "group": "SELECT category, sum(price), max(day) FROM {} GROUP BY ALL ORDER BY ALL",
    "filter": "SELECT count(*), sum(price) FROM {} WHERE day BETWEEN '2020-01-05' AND '2020-01-09'",
    "top": "SELECT customer, sum(price) FROM {} GROUP BY ALL ORDER BY 2 DESC, 1 LIMIT 9",
    "text": "SELECT count(*) FROM {} WHERE note LIKE '%abc%'",
}


def attach_database(
    cleanup: contextlib.ExitStack, cluster: LocalCluster, arguments: argparse.Namespace
) -> DuckdbProcess:
    database = cleanup.enter_context(contextlib.closing(DuckdbProcess(cluster.description["env"])))
    database.attach_pool("BACKGROUND_MERGES false", *arguments.attach_option)
    return database


def run_command(cluster: LocalCluster, *arguments: str) -> bytes:
    return run_deed(*arguments, env=cluster.description["env"], timeout_s=None).stdout


def list_part_sizes(cluster: LocalCluster, namespace: str) -> list[int]:
    listing = json.loads(run_command(cluster, "ls", namespace, "--prefix=data/", "--json"))
    return [part["size"] for part in listing["parts"]]


def measure_query(database: DuckdbProcess, sql: str) -> tuple[list[list[Any]], dict[str, Any]]:
    """Returns the rows, and the time and the GETs of that process."""

    def count_gets() -> int:
        ((counters,),) = database.run_sql("SELECT counters FROM deed_status('db')")
        return int(counters.get("store.get_requests", 0))

    initial_count, start_time = count_gets(), time.monotonic()
    rows = database.run_sql(sql)
    duration_s = round(time.monotonic() - start_time, 3)
    return rows, {"duration_s": duration_s, "get_count": count_gets() - initial_count}


def measure_cold_scans(cluster: LocalCluster, arguments: argparse.Namespace) -> dict[str, Any]:
    """Each part is one insert. Each scan is the first query of a process, beside the writers."""
    with contextlib.ExitStack() as cleanup:
        writers = [
            attach_database(cleanup, cluster, arguments) for _ in range(arguments.process_count)
        ]
        writers[0].run_sql("CREATE TABLE db.events (batch_id BIGINT, row_index INT)")

        def insert_batches(index: int) -> None:
            for batch_id in range(index, arguments.part_count, len(writers)):
                rows_sql = f"SELECT {batch_id}, range FROM range({arguments.row_count})"
                writers[index].run_sql(f"INSERT INTO db.events {rows_sql}")

        with ThreadPoolExecutor(len(writers)) as executor:
            list(executor.map(insert_batches, range(len(writers))))
        expected_totals = [
            sum(range(arguments.part_count)) * arguments.row_count,
            sum(range(arguments.row_count)) * arguments.part_count,
        ]
        scans = []
        for _ in range(REPETITION_COUNT):
            reader = attach_database(cleanup, cluster, arguments)
            rows, scan = measure_query(
                reader, "SELECT sum(batch_id), sum(row_index) FROM db.events"
            )
            assert rows == [expected_totals], f"the scan returned {rows}, not {expected_totals}"
            scans.append(scan)
    return {"part_count": len(list_part_sizes(cluster, "main.events")), "scans": scans}


def measure_analytics(cluster: LocalCluster, arguments: argparse.Namespace) -> dict[str, Any]:
    """Compares each query with the same one on the exported Parquet files of the table."""
    with contextlib.ExitStack() as cleanup:
        database = attach_database(cleanup, cluster, arguments)
        database.run_sql(f"CREATE TABLE db.sales AS SELECT {SALES_COLUMNS} FROM range(0)")
        row_count = 0
        while sum(sizes := list_part_sizes(cluster, "main.sales")) < arguments.size_gb * 1e9:
            rows_sql = f"range({row_count}, {row_count + ROWS_PER_LOAD})"
            database.run_sql(f"INSERT INTO db.sales SELECT {SALES_COLUMNS} FROM {rows_sql}")
            row_count += ROWS_PER_LOAD
        directory = cluster.directory / "export"
        run_command(cluster, "export", "main.sales", str(directory), "--prefix=data/")
        # Otherwise DuckDB would answer the repetitions from its own memory.
        database.run_sql("SET enable_external_file_cache = false")
        queries = {}
        for name, template in QUERIES.items():
            local_sql = template.format(f"read_parquet('{directory}/**/*.parquet')")
            expected_rows = database.run_sql(local_sql)
            pool_runs, local_runs = [], []
            for _ in range(1 + REPETITION_COUNT):
                rows, run = measure_query(database, template.format("db.sales"))
                assert rows == expected_rows, f"{name} returned {rows}, not {expected_rows}"
                pool_runs.append(run)
                local_runs.append(measure_query(database, local_sql)[1])
            warm_s, local_s = (
                statistics.median(run["duration_s"] for run in runs[1:])
                for runs in (pool_runs, local_runs)
            )
            queries[name] = {
                "first_run": pool_runs[0],
                "warm_s": warm_s,
                "warm_get_count": pool_runs[-1]["get_count"],
                "local_s": local_s,
                "ratio": round(warm_s / local_s, 2),
            }
    return {"part_count": len(sizes), "size_bytes": sum(sizes), "queries": queries}
