#!/usr/bin/env python3
"""K75: CACHE_DIRECTORY '~/cache' is in the home directory, like every other path in DuckDB.

It attaches a pool with that option from an empty working directory, which must stay empty. An
ATTACH that refuses the path is correct too. With --control, the path is absolute.
"""

from pathlib import Path

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, SqlError

with Deployment() as deployment:
    home_directory = Path(deployment.environment["HOME"])
    working_directory = home_directory / "working_directory"
    working_directory.mkdir()
    cache_path = home_directory / "cache" if IS_CONTROL else "~/cache"
    try:
        process = DuckdbProcess(
            deployment,
            f"CACHE_DIRECTORY '{cache_path}'",
            "CACHE_DIRECTORY_LIMIT '256MiB'",
            working_directory=working_directory,
        )
        process.run_sql("CREATE TABLE t AS FROM range(1000); FROM t LIMIT 1")
    except SqlError as error:
        if IS_CONTROL:
            raise
        print(f"The option was refused: {error}")
    created_names = [path.name for path in working_directory.iterdir()]
summary = f"the working directory has the entries {created_names}"
report_findings([summary] * bool(created_names), summary)
