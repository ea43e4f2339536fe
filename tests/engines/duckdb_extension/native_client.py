"""Runs one scenario with DuckDB's C or Python interface, in DuckDB's interpreter.

The arguments are the name of a function and the ATTACH statement. It prints the result as JSON.
"""

import contextlib
import ctypes
import json
import os
import sys
import threading
from pathlib import Path

LIBRARY_PATH = Path(sys.prefix, "lib/libduckdb.so")
SETTINGS = {"allow_unsigned_extensions": "true", "autoinstall_known_extensions": "false"}


class AdbcConnection:
    """Its methods return the message of an error, or None."""

    def __init__(self, attach_sql):
        self.library = ctypes.CDLL(str(LIBRARY_PATH), os.RTLD_NOW | os.RTLD_GLOBAL)
        self.database = self.create_handle("DatabaseNew")
        driver = {"driver": str(LIBRARY_PATH), "entrypoint": "duckdb_adbc_init"}
        for option in (driver | SETTINGS).items():
            assert not self.call_adbc("DatabaseSetOption", self.database, *option)
        assert not self.call_adbc("DatabaseInit", self.database)
        self.connection, self.source = (self.create_handle("ConnectionNew") for _ in range(2))
        for connection in (self.connection, self.source):
            assert not self.call_adbc("ConnectionInit", connection, self.database)
        for sql in (f"LOAD '{os.environ['DEED_DUCKDB_EXTENSION']}'", attach_sql, "USE db"):
            assert not self.run_sql(sql)

    def call_adbc(self, name, *arguments):
        function = getattr(self.library, f"Adbc{name}")
        function.restype = ctypes.c_uint8
        error = (ctypes.c_void_p * 8)()
        encoded = (value.encode() if isinstance(value, str) else value for value in arguments)
        if function(*encoded, error) == 0:
            return None
        return ctypes.string_at(error[0]).decode() if error[0] else "failed"

    def create_handle(self, name, *arguments):
        handle = (ctypes.c_void_p * 8)()
        assert not self.call_adbc(name, *arguments, handle)
        return handle

    def execute_statement(self, statement, stream=None):
        error = self.call_adbc("StatementExecuteQuery", statement, stream, None)
        assert not self.call_adbc("StatementRelease", statement)
        return error

    def run_sql(self, sql, stream=None):
        statement = self.create_handle("StatementNew", self.source if stream else self.connection)
        assert not self.call_adbc("StatementSetSqlQuery", statement, sql)
        return self.execute_statement(statement, stream)

    def ingest_rows(self, query):
        stream = (ctypes.c_void_p * 8)()
        assert not self.run_sql(query, stream)
        statement = self.create_handle("StatementNew", self.connection)
        for option in {"target_table": "t", "mode": "adbc.ingest.mode.append"}.items():
            assert not self.call_adbc(
                "StatementSetOption", statement, f"adbc.ingest.{option[0]}", option[1]
            )
        assert not self.call_adbc("StatementBindStream", statement, stream)
        return self.execute_statement(statement)

    def close(self):
        for connection in (self.connection, self.source):
            assert not self.call_adbc("ConnectionRelease", connection)
        assert not self.call_adbc("DatabaseRelease", self.database)


def ingest_with_adbc(attach_sql):
    connection = AdbcConnection(attach_sql)
    errors = [connection.ingest_rows("SELECT 1")]
    for query in ("SELECT 2", "SELECT NULL::INT"):
        assert not connection.run_sql("BEGIN")
        errors.append(connection.ingest_rows(query) or connection.run_sql("COMMIT"))
    connection.close()
    return errors


def repeat_adbc_transaction(attach_sql):
    """Returns the result of each call from the first commit on."""
    connection = AdbcConnection(attach_sql)
    handle = connection.connection
    assert not connection.run_sql("INSERT INTO t VALUES (1)")
    assert not connection.call_adbc(
        "ConnectionSetOption", handle, "adbc.connection.autocommit", "false"
    )
    assert not connection.run_sql("UPDATE t SET id = id + 10")
    assert not connection.run_sql("UPDATE db.t SET id = 2", (ctypes.c_void_p * 8)())
    errors = [connection.call_adbc("ConnectionCommit", handle) for _ in range(2)]
    errors.append(connection.run_sql("INSERT INTO t VALUES (100)"))
    errors.append(connection.call_adbc("ConnectionRollback", handle))
    errors.append(connection.run_sql("UPDATE t SET id = id + 10"))
    errors.append(connection.call_adbc("ConnectionCommit", handle))
    connection.close()
    return errors


def repeat_unresolved_adbc_commit(attach_sql):
    """Returns the errors of three commits, and of a later failed transaction.

    The caller changes the faults of the store after each prompt, and then sends a line.
    """
    connection = AdbcConnection(attach_sql)
    handle = connection.connection
    assert not connection.run_sql("INSERT INTO t VALUES (1)")
    assert not connection.call_adbc(
        "ConnectionSetOption", handle, "adbc.connection.autocommit", "false"
    )
    assert not connection.run_sql("INSERT INTO t VALUES (2)")
    input("inserted\n")
    errors = [connection.call_adbc("ConnectionCommit", handle) for _ in range(3)]
    input("committed\n")
    assert not connection.call_adbc("ConnectionRollback", handle)
    assert connection.run_sql("INSERT INTO t VALUES (NULL)")
    errors.append(connection.call_adbc("ConnectionCommit", handle))
    connection.close()
    return errors


def destroy_appender_after_rollback(attach_sql):
    return append_text(attach_sql, b"1", b"ROLLBACK")


def append_invalid_utf8(attach_sql):
    return append_text(attach_sql, b"\xff", b"SELECT 1")


def commit_appended_row(attach_sql, sql_before_flush):
    return append_text(attach_sql, b"1", sql_before_flush.encode(), commits=True)


def connect_c_api(attach_sql):
    library = ctypes.CDLL(str(LIBRARY_PATH), os.RTLD_NOW | os.RTLD_GLOBAL)
    library.duckdb_appender_error.restype = ctypes.c_char_p
    config, database, connection = (ctypes.c_void_p() for _ in range(3))
    library.duckdb_create_config(ctypes.byref(config))
    for name, value in SETTINGS.items():
        library.duckdb_set_config(config, name.encode(), value.encode())
    assert library.duckdb_open_ext(None, ctypes.byref(database), config, None) == 0
    library.duckdb_connect(database, ctypes.byref(connection))
    setup_sql = f"LOAD '{os.environ['DEED_DUCKDB_EXTENSION']}'; {attach_sql}; USE db"
    assert library.duckdb_query(connection, setup_sql.encode(), None) == 0
    return library, database, connection


def create_appender_beside_stream(attach_sql, sql):
    """Returns the error of the creation, or None. `sql` has an unread streaming result."""
    library, database, connection = connect_c_api(attach_sql)
    statement, appender = ctypes.c_void_p(), ctypes.c_void_p()
    result = (ctypes.c_void_p * 8)()
    *setup_statements, query = sql.encode().split(b";")
    for setup_sql in setup_statements:
        assert library.duckdb_query(connection, setup_sql, None) == 0
    assert library.duckdb_prepare(connection, query, ctypes.byref(statement)) == 0
    assert library.duckdb_execute_prepared_streaming(statement, result) == 0
    library.duckdb_appender_create(connection, None, b"t", ctypes.byref(appender))
    error = library.duckdb_appender_error(appender)
    if not error:
        library.duckdb_append_int32(appender, 1)
        library.duckdb_appender_end_row(appender)
    library.duckdb_appender_destroy(ctypes.byref(appender))
    library.duckdb_query(connection, b"COMMIT", None)
    library.duckdb_destroy_result(result)
    library.duckdb_destroy_prepare(ctypes.byref(statement))
    library.duckdb_disconnect(ctypes.byref(connection))
    library.duckdb_close(ctypes.byref(database))
    return error and error.decode()


def append_text(attach_sql, text, sql_before_flush, commits=False):
    """Appends one row after BEGIN, and returns the error of the flush, or the state of COMMIT."""
    library, database, connection = connect_c_api(f"{attach_sql}; BEGIN")
    appender = ctypes.c_void_p()
    assert library.duckdb_appender_create(connection, None, b"t", ctypes.byref(appender)) == 0
    library.duckdb_append_varchar_length(appender, text, ctypes.c_uint64(len(text)))
    library.duckdb_appender_end_row(appender)
    assert library.duckdb_query(connection, sql_before_flush, None) == 0
    library.duckdb_appender_flush(appender)
    error = library.duckdb_appender_error(appender)
    library.duckdb_appender_destroy(ctypes.byref(appender))
    state = library.duckdb_query(connection, b"COMMIT", None) if commits else None
    library.duckdb_disconnect(ctypes.byref(connection))
    library.duckdb_close(ctypes.byref(database))
    return state if commits else error and error.decode()


def connect_python(attach_sql):
    """The module must not share a process with the library of the other scenarios."""
    import duckdb_connection  # noqa: PLC0415

    connection = duckdb_connection.connect_database()
    connection.execute(f"{attach_sql}; USE db")
    return connection, duckdb_connection.duckdb.Error


def interrupt_commits(attach_sql, setting_sql="PRAGMA enable_optimizer"):
    """Returns the ids whose COMMIT has succeeded."""
    connection, error_type = connect_python(attach_sql)
    connection.execute(setting_sql)

    def interrupt_until(is_finished, delay_s):
        is_finished.wait(delay_s)
        while not is_finished.is_set():
            connection.interrupt()

    committed_ids = []
    for row_id in range(60):
        connection.execute(f"BEGIN; INSERT INTO t VALUES ({row_id})")
        is_finished = threading.Event()
        thread = threading.Thread(target=interrupt_until, args=(is_finished, row_id / 20_000))
        thread.start()
        with contextlib.suppress(error_type):
            connection.execute("COMMIT")
            committed_ids.append(row_id)
        is_finished.set()
        thread.join()
        with contextlib.suppress(error_type):
            connection.execute("ROLLBACK")
    connection.close()
    return committed_ids


def use_relations(attach_sql):
    connection, _ = connect_python(attach_sql)
    relation = connection.table("t")
    relation.insert([1])
    connection.executemany("INSERT INTO t VALUES (?)", [[2], [3]])
    connection.sql("SELECT 4").execute().insert_into("t")
    connection.execute("FROM range(1000000)").fetchone()
    rows = connection.table("t").filter("id > 1").order("id").fetchall()
    default = connection.sql("DESCRIBE t").fetchone()[4]
    connection.close()
    return [rows, default]


def update_relation(attach_sql, setting_sql):
    """Returns the errors in autocommit mode. The other updates use a later connection too."""
    from duckdb_connection import duckdb  # noqa: PLC0415

    connection, error_type = connect_python(attach_sql)
    connection.execute(f"{setting_sql}; INSERT INTO t VALUES (1)")
    increment = {"id": duckdb.ColumnExpression("id") + 10}
    errors = []
    for fetch_rows in (connection.fetchall, connection.fetchone):
        connection.execute("FROM t")
        fetch_rows()
        try:
            connection.table("t").update(increment)
        except error_type as exception:
            errors.append(str(exception))
    connection.begin().table("t").update(increment)
    connection.commit()
    connection.cursor().executemany("UPDATE db.t SET id = id + ?", [[100], [100]])
    connection.cursor().execute("DELETE FROM db.t WHERE ? = ?", [1, 2])
    connection.execute("FROM t").fetchone()
    connection.execute("PREPARE increment AS UPDATE t SET id = id + 1000; EXECUTE increment")
    connection.close()
    return errors


def write_relations(attach_sql, setting_sql):
    """Returns the error of each call, or None. Each runs beside an unread result."""
    connection, error_type = connect_python(attach_sql)
    connection.execute(setting_sql)
    errors = []
    for method, table in (
        ("insert_into", "t"),
        ("create", "u"),
        ("create", "v"),
        ("insert_into", "v"),
    ):
        connection.execute("FROM range(10000)").fetchone()
        try:
            getattr(connection.sql("SELECT 1 AS id"), method)(table)
            errors.append(None)
        except error_type as exception:
            errors.append(str(exception))
    connection.close()
    return errors


def count_columns_with_executemany(attach_sql):
    """Python prepares the query in one transaction, and executes it in others."""
    connection, _ = connect_python(attach_sql)
    query = "SELECT count(*) FROM pragma_table_info('t')"
    rows = connection.executemany(query, [[], []]).fetchall()
    connection.close()
    return rows


def drop_table_after_fork(attach_sql):
    """Returns the exit code of the child, which is 1 if the statement fails."""
    connection, error_type = connect_python(attach_sql)
    if (child_id := os.fork()) == 0:
        try:
            connection.execute("DROP TABLE IF EXISTS t")
        except error_type:
            os._exit(1)
        os._exit(0)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1])
    connection.close()
    return exit_code


if __name__ == "__main__":
    print(json.dumps(globals()[sys.argv[1]](*sys.argv[2:])))
