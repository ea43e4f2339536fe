#!/usr/bin/env python3
"""DUCK3 and DUCK4: after `deed_unresolved`, a transaction takes effect at most once, and after any
other error code nothing was committed.

A client of DuckDB's C API appends 100 rows and flushes them, once during a brownout of the store's
writes, and once during an outage. After the error it follows duckdb.h and docs/duckdb.md: it
destroys the appender, calls `deed_abort` if the commit is unresolved, and appends the rows again
only if nothing was committed. An appender that is always refused is correct too. With
--control, the store has no fault.
"""

import ctypes
import os
import re
import time
from pathlib import Path

from _collector import set_store_faults
from _deployment import Deployment, report_findings
from _duckdb_helpers import EXTENSION_PATH, IS_CONTROL, DuckdbProcess, exit_with_setup_error

LIBRARY_PATH = Path(".tools/duckdb/lib/libduckdb.so").absolute()
ROW_COUNT = 100
TIMEOUT_S = 2
FAULTS_BY_TABLE = {
    "brownout": {"methods": ["PUT"], "latency_multiplier": 10000},
    "outage": {"error_before_apply": 1, "read_error": 1},
}


def create_handle(function, *arguments):
    handle = ctypes.c_void_p()
    if function(*arguments, ctypes.byref(handle)) != 0:
        exit_with_setup_error(f"{function.__name__} failed")
    return handle


def open_database():
    config = create_handle(library.duckdb_create_config)
    library.duckdb_set_config(config, b"allow_unsigned_extensions", b"true")
    library.duckdb_set_config(config, b"autoinstall_known_extensions", b"false")
    library.duckdb_set_config(config, b"threads", b"2")
    database = ctypes.c_void_p()
    if library.duckdb_open_ext(None, ctypes.byref(database), config, None) != 0:
        exit_with_setup_error("duckdb_open_ext failed")
    return database


def run_query(connection, sql):
    """Returns the error, or None."""
    result = (ctypes.c_void_p * 8)()
    if library.duckdb_query(connection, sql.encode(), result) == 0:
        return None
    return library.duckdb_result_error(result).decode()


def append_rows(connection, table, fault):
    """Returns the error of the commit, or None. `fault` lasts only for the flush and the commit.

    It uses BEGIN and COMMIT only if the appender is refused without them.
    """
    arguments = (connection, b"db", b"main", table.encode())
    appender = ctypes.c_void_p()
    uses_transaction = library.duckdb_appender_create_ext(*arguments, ctypes.byref(appender)) != 0
    if uses_transaction:
        run_query(connection, "BEGIN")
        appender = create_handle(library.duckdb_appender_create_ext, *arguments)
    for row_id in range(ROW_COUNT):
        library.duckdb_append_int32(appender, row_id)
        library.duckdb_appender_end_row(appender)
    set_store_faults(deployment, fault)
    error = None
    if library.duckdb_appender_flush(appender) != 0:
        error = library.duckdb_appender_error(appender).decode()
    if uses_transaction:
        error = run_query(connection, "COMMIT")
    set_store_faults(deployment, {})
    time.sleep(8 if error else 0)
    library.duckdb_appender_destroy(ctypes.byref(appender))
    return error


if not LIBRARY_PATH.exists():
    exit_with_setup_error("DuckDB is missing; run ./run duckdb")
library = ctypes.CDLL(str(LIBRARY_PATH), os.RTLD_NOW | os.RTLD_GLOBAL)
library.duckdb_appender_error.restype = ctypes.c_char_p
library.duckdb_result_error.restype = ctypes.c_char_p

findings = []
with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "express", "--threads", "1"]
    )["endpoint"]
    os.environ.clear()
    os.environ.update(deployment.environment)
    database = open_database()
    connection = create_handle(library.duckdb_connect, database)
    setup_sql = (
        f"LOAD '{EXTENSION_PATH}'; ATTACH 's3://deed/pool' AS db (TYPE deed, CREATE_POOL, ENDPOINT "
        f"'{deployment.endpoint}', PEER_LISTEN '127.0.0.1:0', TIMEOUT '{TIMEOUT_S}s');"
        + "".join(f"CREATE TABLE db.{table} (id INT);" for table in FAULTS_BY_TABLE)
    )
    if library.duckdb_query(connection, setup_sql.encode(), None) != 0:
        exit_with_setup_error(f"{setup_sql} failed")

    process = DuckdbProcess(deployment)
    for table, fault in FAULTS_BY_TABLE.items():
        error = append_rows(connection, table, {} if IS_CONTROL else fault)
        outcome = "refused" if error else "committed"
        if arguments := re.search(r"deed_wait(\(.*?\))", error or ""):
            [[outcome]] = process.run_sql(f"SELECT outcome FROM deed_abort{arguments[1]}")
        is_committed = outcome != "refused" or append_rows(connection, table, {}) is None
        expected_count = ROW_COUNT if is_committed else 0
        [[row_count]] = process.run_sql(f"SELECT count(*) FROM {table}")
        if row_count != expected_count:
            code = re.search(r"deed_\w+|$", error or "")[0]
            findings.append(
                f"after the {table} ({code}, {outcome}), the table has {row_count} rows, "
                f"expected {expected_count}"
            )
    library.duckdb_disconnect(ctypes.byref(connection))
    library.duckdb_close(ctypes.byref(database))
report_findings(findings, "each table has each appended row once")
