#!/usr/bin/env python3
"""docs/duckdb.md, Transactions: the result of COMMIT is the outcome of all rows of an appender.

A C++ program appends a row to `staging`, renames that table, destroys the appender and commits.
With --control, it does not rename the table.
"""

import subprocess
from pathlib import Path

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _deployment import report_findings
from _duckdb_helpers import EXTENSION_PATH, DuckdbProcess

DUCKDB_DIRECTORY = Path(".tools/duckdb").resolve()
PROGRAM = r"""
#include "duckdb.hpp"
#include "duckdb/main/appender.hpp"
int main(int, char** argv) {
  duckdb::DBConfig config;
  config.options.allow_unsigned_extensions = true;
  config.options.autoinstall_known_extensions = config.options.autoload_known_extensions = false;
  duckdb::DuckDB database(nullptr, &config);
  duckdb::Connection connection(database);
  if (connection.Query(argv[1])->HasError()) return 2;
  {
    duckdb::Appender appender(connection, "staging");
    appender.AppendRow(1);
    if (connection.Query(argv[2])->HasError()) return 1;
  }
  return connection.Query("COMMIT")->HasError() ? 1 : 0;
}
"""


def main():
    with OperatorDeployment() as deployment:
        deployment.start_node("server")
        process = DuckdbProcess(deployment)
        process.run_sql("CREATE TABLE staging (id INT)")
        program = deployment.get_path("program")
        command = ["clang++-19", "-w", "-xc++", "-", f"-I{DUCKDB_DIRECTORY}/source/src/include"]
        command += [f"-L{DUCKDB_DIRECTORY}/lib", "-lduckdb", f"-Wl,-rpath,{DUCKDB_DIRECTORY}/lib"]
        command += ["-Wl,--allow-shlib-undefined", "-o", program]
        subprocess.run(command, input=PROGRAM, text=True, check=True, timeout=300)
        options = (
            f"TYPE deed, CREATE_POOL, ENDPOINT '{deployment.endpoint}', PEER_LISTEN '127.0.0.1:0'"
        )
        setup = f"LOAD '{EXTENSION_PATH}'; ATTACH 's3://deed/pool' AS db ({options}); USE db; BEGIN"
        statement = "SELECT 1" if IS_CONTROL else "ALTER TABLE staging RENAME TO events"
        result = subprocess.run(
            [program, setup, statement], env=deployment.environment, check=False, timeout=120
        )
        check_setup(result.returncode in (0, 1), f"the program exited with {result.returncode}")
        rows = process.try_sql("FROM staging" if IS_CONTROL else "FROM events")
        description = f"the program exited with {result.returncode}, and the table has {rows}"
        report_findings([description] * (result.returncode == 0 and rows != [[1]]), description)


run_main(main)
