#!/usr/bin/env python3
"""B5, DUCK2: a transaction sees every commit that was acknowledged before it began.

A client of DuckDB's C interface begins a transaction with START TRANSACTION, and its COMMIT gets
deed_conflict. It prepares a query. Then another process inserts a row, and the client begins a new
transaction and counts the rows. With --control, it begins its transactions with BEGIN.
"""

import ctypes
import os
from pathlib import Path

from _deployment import Deployment, report_findings
from _duckdb_helpers import EXTENSION_PATH, IS_CONTROL, DuckdbProcess, exit_with_setup_error

LIBRARY_PATH = Path(".tools/duckdb/lib/libduckdb.so").absolute()
BEGIN_SQL = "BEGIN" if IS_CONTROL else "START TRANSACTION"
COUNT_SQL = "SELECT count(*) FROM events"


def query_integer(sql):
    """Returns the first value of the result, or None after an error."""
    result = (ctypes.c_void_p * 8)()
    if library.duckdb_query(connection, sql.encode(), result) != 0:
        return None
    return library.duckdb_value_int32(result, ctypes.c_uint64(0), ctypes.c_uint64(0))


def execute_sql(sql):
    if query_integer(sql) is None:
        exit_with_setup_error(f"{sql} has failed")


if not LIBRARY_PATH.exists():
    exit_with_setup_error("DuckDB is missing; run ./run duckdb")
library = ctypes.CDLL(str(LIBRARY_PATH), os.RTLD_NOW | os.RTLD_GLOBAL)

with Deployment() as deployment:
    os.environ.clear()
    os.environ.update(deployment.environment)
    other = DuckdbProcess(deployment)
    other.run_sql("CREATE TABLE events AS SELECT 1 AS id")
    config, database, connection, statement = (ctypes.c_void_p() for _ in range(4))
    library.duckdb_create_config(ctypes.byref(config))
    library.duckdb_set_config(config, b"allow_unsigned_extensions", b"true")
    library.duckdb_set_config(config, b"autoinstall_known_extensions", b"false")
    library.duckdb_open_ext(None, ctypes.byref(database), config, None)
    library.duckdb_connect(database, ctypes.byref(connection))
    execute_sql(
        f"LOAD '{EXTENSION_PATH}'; ATTACH 's3://deed/pool' AS db (TYPE deed, CREATE_POOL, "
        f"ENDPOINT '{deployment.endpoint}', PEER_LISTEN '127.0.0.1:0'); USE db"
    )
    execute_sql(BEGIN_SQL)
    execute_sql("UPDATE events SET id = 2")
    other.run_sql("UPDATE events SET id = 3")
    if query_integer("COMMIT") is not None:
        exit_with_setup_error("the COMMIT had no conflict")

    library.duckdb_prepare(connection, COUNT_SQL.encode(), ctypes.byref(statement))
    other.run_sql("INSERT INTO events VALUES (4)")
    execute_sql(BEGIN_SQL)
    row_count = query_integer(COUNT_SQL)
    library.duckdb_destroy_prepare(ctypes.byref(statement))
    library.duckdb_disconnect(ctypes.byref(connection))
    library.duckdb_close(ctypes.byref(database))
report_findings(
    [f"a transaction that began after the second row's commit counted {row_count}"]
    * (row_count != 2),
    "the new transaction has both rows",
)
