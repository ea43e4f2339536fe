"""Runs in DuckDB's interpreter. As a program, it answers each line of SQL with a line of JSON."""

import importlib
import json
import os
import sys
from typing import Any

# The extension gets DuckDB's symbols from the process.
sys.setdlopenflags(os.RTLD_NOW | os.RTLD_GLOBAL)
duckdb = importlib.import_module("duckdb")


def connect_database() -> Any:
    """DEED_DUCKDB_EXTENSION names the extension's file."""
    settings = {
        "allow_unsigned_extensions": True,
        "autoinstall_known_extensions": False,
        "autoload_known_extensions": False,
        "threads": 4,
    }
    connection = duckdb.connect(config=settings)
    connection.load_extension(os.environ["DEED_DUCKDB_EXTENSION"])
    connection.execute("SET enable_progress_bar = false")
    return connection


def answer_statements() -> None:
    with connect_database() as connection:
        for line in sys.stdin:
            try:
                reply = {"rows": connection.execute(json.loads(line)).fetchall()}
            except duckdb.Error as error:
                reply = {"error": str(error)}
            print(json.dumps(reply, default=str), flush=True)


if __name__ == "__main__":
    answer_statements()
