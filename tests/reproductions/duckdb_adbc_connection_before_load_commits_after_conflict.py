#!/usr/bin/env python3
"""DUCK1, DUCK3: an SQL transaction is atomic, and can be repeated after deed_conflict.

An ADBC connection with autocommit disabled, which is the default of Python's DB-API wrapper, moves
10 from one table into another and calls AdbcConnectionCommit. Another process has changed the same
part, so the commit fails with deed_conflict. The client rolls back and repeats the transaction
until a commit succeeds, at most three times. Its first transaction began before another
connection loaded the extension. With --control, it begins afterwards.
"""

import ctypes
import os
from pathlib import Path

from _deployment import Deployment, report_findings
from _duckdb_helpers import EXTENSION_PATH, IS_CONTROL, DuckdbProcess, exit_with_setup_error

LIBRARY_PATH = Path(".tools/duckdb/lib/libduckdb.so").absolute()
MAX_TRY_COUNT = 3


def allocate_struct():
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


def execute_sql(connection, sql):
    statement = allocate_struct()
    require_success("StatementNew", connection, statement)
    require_success("StatementSetSqlQuery", statement, sql)
    require_success("StatementExecuteQuery", statement, None, None)
    require_success("StatementRelease", statement)


if not LIBRARY_PATH.exists():
    exit_with_setup_error("DuckDB is missing; run ./run duckdb")
library = ctypes.CDLL(str(LIBRARY_PATH), os.RTLD_NOW | os.RTLD_GLOBAL)

with Deployment() as deployment:
    os.environ.clear()
    os.environ.update(deployment.environment)
    other = DuckdbProcess(deployment)
    other.run_sql(
        "CREATE TABLE accounts AS FROM (VALUES (1, 100), (2, 100)) AS account(id, balance);"
        "CREATE TABLE payments (amount INT)"
    )
    database, connection = allocate_struct(), allocate_struct()
    require_success("DatabaseNew", database)
    for option in {
        "driver": str(LIBRARY_PATH),
        "entrypoint": "duckdb_adbc_init",
        "allow_unsigned_extensions": "true",
        "autoinstall_known_extensions": "false",
        "threads": "2",
    }.items():
        require_success("DatabaseSetOption", database, *option)
    require_success("DatabaseInit", database)
    require_success("ConnectionNew", connection)
    require_success("ConnectionInit", connection, database)
    if not IS_CONTROL:
        require_success("ConnectionSetOption", connection, "adbc.connection.autocommit", "false")
    setup_connection = allocate_struct()
    require_success("ConnectionNew", setup_connection)
    require_success("ConnectionInit", setup_connection, database)
    for sql in [
        f"LOAD '{EXTENSION_PATH}'",
        f"ATTACH 's3://deed/pool' AS db (TYPE deed, CREATE_POOL, ENDPOINT '{deployment.endpoint}', "
        "PEER_LISTEN '127.0.0.1:0')",
    ]:
        execute_sql(setup_connection, sql)
    require_success("ConnectionRelease", setup_connection)
    if IS_CONTROL:
        require_success("ConnectionSetOption", connection, "adbc.connection.autocommit", "false")
    execute_sql(connection, "USE db")

    errors = []
    for try_index in range(MAX_TRY_COUNT):
        execute_sql(connection, "UPDATE accounts SET balance = balance - 10 WHERE id = 1")
        execute_sql(connection, "INSERT INTO payments VALUES (10)")
        if try_index == 0:
            other.run_sql("UPDATE accounts SET balance = balance + 1 WHERE id = 2")
        if (error := call_adbc("ConnectionCommit", connection)) is None:
            break
        errors.append(error)
        print(f"commit: {error}; rollback: {call_adbc('ConnectionRollback', connection)}")
    require_success("ConnectionRelease", connection)
    require_success("DatabaseRelease", database)
    [[payment_count]] = other.run_sql("SELECT count(*) FROM payments")

commit_count = int(len(errors) < MAX_TRY_COUNT)
report_findings(
    [f"{commit_count} commits succeeded and {len(errors)} failed, but {payment_count} are stored"]
    * (payment_count != commit_count),
    "only the successful commit is stored",
)
