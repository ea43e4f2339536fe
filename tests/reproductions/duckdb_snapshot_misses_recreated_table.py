#!/usr/bin/env python3
"""DUCK2: a transaction reads the rows and the definitions of all tables at one instant.

The pool always has 10 rows. In the case "staging", a writer moves them into a new table and back,
and drops that table. In the case "rename", it renames their table back and forth. A READ_ONLY
reader with a store latency of 20 ms sums the rows of all tables of SHOW TABLES in one transaction.
With --control, the writer moves the rows between two tables that always exist.
"""

import collections
import contextlib
import copy
import socket
import socketserver
import threading
import time
from urllib.parse import urlsplit

from _deployment import Deployment, report_findings, start_server_thread
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, SqlError

ROW_COUNT = 10
LATENCY_S = 0.02
DURATION_S = 40
MOVE_SQL = "BEGIN; INSERT INTO {1} FROM {0}; DELETE FROM {0}; COMMIT"
CASES = {
    "staging": [
        "BEGIN; CREATE TABLE staging AS FROM base; DELETE FROM base; COMMIT",
        "BEGIN; INSERT INTO base FROM staging; DROP TABLE staging; COMMIT",
    ],
    "rename": ["ALTER TABLE base RENAME TO staging", "ALTER TABLE staging RENAME TO base"],
}
if IS_CONTROL:
    CASES = {"control": [MOVE_SQL.format("base", "other"), MOVE_SQL.format("other", "base")]}


def forward_bytes(source, target, delay_s):
    with contextlib.suppress(OSError):
        while content := source.recv(1 << 16):
            time.sleep(delay_s)
            target.sendall(content)
        target.shutdown(socket.SHUT_WR)


def start_delaying_proxy(endpoint):
    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", urlsplit(endpoint).port)) as store:
                arguments = (store, self.request, 0)
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()
                forward_bytes(self.request, store, LATENCY_S)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    server.daemon_threads = True
    start_server_thread(server)
    return f"http://127.0.0.1:{server.server_address[1]}"


def run_writer(writer, statements, is_stopped):
    while not is_stopped.is_set():
        for sql in statements:
            while isinstance(writer.try_sql(sql), str):
                writer.try_sql("ROLLBACK")
        time.sleep(0.05)


def count_rows_by_table(reader, reads_base_first):
    """Returns None after deed_conflict."""
    try:
        reader.run_sql("BEGIN")
        if reads_base_first:
            reader.run_sql("SELECT count(*) FROM base")
        names = [row[0] for row in reader.run_sql("SHOW TABLES")]
        return {name: reader.run_sql(f"SELECT count(*) FROM {name}")[0][0] for name in names}
    except SqlError:
        return None
    finally:
        reader.try_sql("ROLLBACK")


findings = []
with Deployment() as deployment:
    distant_deployment = copy.copy(deployment)
    distant_deployment.endpoint = start_delaying_proxy(deployment.endpoint)
    for case, statements in CASES.items():
        writer = DuckdbProcess(deployment, prefix=case)
        writer.run_sql(f"CREATE TABLE base AS FROM range({ROW_COUNT})")
        writer.run_sql("CREATE TABLE other AS FROM range(0)")
        reader = DuckdbProcess(distant_deployment, "READ_ONLY", prefix=case)
        is_stopped = threading.Event()
        thread = threading.Thread(target=run_writer, args=(writer, statements, is_stopped))
        thread.start()
        result_counts = collections.Counter()
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            row_counts = count_rows_by_table(reader, reads_base_first=case != "rename")
            result_counts[str(row_counts)] += 1
            if row_counts is not None and sum(row_counts.values()) != ROW_COUNT:
                findings.append(f"{case}: one transaction saw only {row_counts}")
                break
        is_stopped.set()
        thread.join()
        # Beside this writer, every attempt may conflict, which alone would prove nothing.
        row_counts = count_rows_by_table(reader, reads_base_first=case != "rename")
        if row_counts is None or sum(row_counts.values()) != ROW_COUNT:
            findings.append(f"{case}: a transaction after the writer's end saw {row_counts}")
        print(f"{case}: {dict(result_counts)}")
report_findings(findings, f"each transaction saw {ROW_COUNT} rows")
