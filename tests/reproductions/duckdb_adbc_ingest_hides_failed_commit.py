#!/usr/bin/env python3
"""B1, B3 and DUCK1: acknowledged rows are stored once, and an ambiguous commit is never reported as
committed.

A client ingests 100 rows through DuckDB's ADBC driver while the store rejects all writes. For the
first table, the outage ends after the call. For the second, the client closes its database first.
An ingest that returns an error is correct. With --control, the store has no fault.
"""

import ctypes
import os
import time
from pathlib import Path

from _collector import set_store_faults
from _deployment import Deployment, report_findings
from _duckdb_helpers import EXTENSION_PATH, IS_CONTROL, DuckdbProcess, exit_with_setup_error

LIBRARY_PATH = Path(".tools/duckdb/lib/libduckdb.so").absolute()
ROW_COUNT = 100
WRITE_OUTAGE = {} if IS_CONTROL else {"error_before_apply": 1}


def allocate_struct():
    """Returns zeroed memory for any of the structs of adbc.h."""
    return (ctypes.c_void_p * 8)()


def call_adbc(name, *arguments):
    """Returns the message of the error, or None."""
    function = getattr(library, f"Adbc{name}")
    function.restype = ctypes.c_uint8
    error = allocate_struct()
    status = function(
        *(value.encode() if isinstance(value, str) else value for value in arguments), error
    )
    if status == 0:
        return None
    return ctypes.string_at(error[0]).decode() if error[0] else f"status {status}"


def require_success(name, *arguments):
    if error := call_adbc(name, *arguments):
        exit_with_setup_error(f"Adbc{name}: {error}")


def open_connection(database):
    connection = allocate_struct()
    require_success("ConnectionNew", connection)
    require_success("ConnectionInit", connection, database)
    return connection


def execute_sql(connection, sql, stream=None):
    statement = allocate_struct()
    require_success("StatementNew", connection, statement)
    require_success("StatementSetSqlQuery", statement, sql)
    require_success("StatementExecuteQuery", statement, stream, None)
    require_success("StatementRelease", statement)


def ingest_rows(connection, source_connection, table):
    stream, statement = allocate_struct(), allocate_struct()
    execute_sql(source_connection, f"SELECT range::INT AS id FROM range({ROW_COUNT})", stream)
    require_success("StatementNew", connection, statement)
    require_success("StatementSetOption", statement, "adbc.ingest.target_table", table)
    require_success("StatementSetOption", statement, "adbc.ingest.mode", "adbc.ingest.mode.append")
    require_success("StatementBindStream", statement, stream)
    error = call_adbc("StatementExecuteQuery", statement, None, None)
    require_success("StatementRelease", statement)
    return error


if not LIBRARY_PATH.exists():
    exit_with_setup_error("DuckDB is missing; run ./run duckdb")
library = ctypes.CDLL(str(LIBRARY_PATH), os.RTLD_NOW | os.RTLD_GLOBAL)

findings = []
with Deployment() as deployment:
    os.environ.clear()
    os.environ.update(deployment.environment)
    for table, closes_during_outage in [("open_client", False), ("closed_client", True)]:
        database = allocate_struct()
        require_success("DatabaseNew", database)
        for key, value in {
            "driver": str(LIBRARY_PATH),
            "entrypoint": "duckdb_adbc_init",
            "allow_unsigned_extensions": "true",
            "autoinstall_known_extensions": "false",
            "threads": "2",
        }.items():
            require_success("DatabaseSetOption", database, key, value)
        require_success("DatabaseInit", database)
        connections = [open_connection(database), open_connection(database)]
        for sql in [
            f"LOAD '{EXTENSION_PATH}'",
            f"ATTACH 's3://deed/pool' AS db (TYPE deed, CREATE_POOL, "
            f"ENDPOINT '{deployment.endpoint}', "
            "PEER_LISTEN '127.0.0.1:0', TIMEOUT '2s')",
            "USE db",
            f"CREATE TABLE {table} (id INT)",
        ]:
            execute_sql(connections[0], sql)

        set_store_faults(deployment, WRITE_OUTAGE)
        error = ingest_rows(*connections, table)
        if not closes_during_outage:
            set_store_faults(deployment, {})
            time.sleep(8)
        for connection in connections:
            require_success("ConnectionRelease", connection)
        require_success("DatabaseRelease", database)
        set_store_faults(deployment, {})

        [[row_count]] = DuckdbProcess(deployment, "READ_ONLY").run_sql(
            f"SELECT count(*) FROM {table}"
        )
        if error is None and row_count != ROW_COUNT:
            findings.append(
                f"the ingest of {ROW_COUNT} rows returned ADBC_STATUS_OK, and {table} has "
                f"{row_count} rows"
            )
report_findings(findings, "each ingest failed, or stored its rows once")
