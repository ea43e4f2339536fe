"""Starts the DuckDB of "./run duckdb" with the extension, and sends it SQL."""

import json
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import IO, Any

from deed_processes import BINARY_DIRECTORY, REPOSITORY_ROOT, create_environment

DUCKDB_BINARY_DIRECTORY = REPOSITORY_ROOT / ".tools/duckdb/bin"
EXTENSION_PATH = BINARY_DIRECTORY.parent / "lib/deed.duckdb_extension"


class SqlError(Exception):
    pass


def start_script(
    name: str, arguments: list[str], env: Mapping[str, str], stdout: int | IO[str]
) -> subprocess.Popen[str]:
    """`env` has the pool, the endpoint and the credentials."""
    return subprocess.Popen(
        [DUCKDB_BINARY_DIRECTORY / "python", Path(__file__).with_name(name), *arguments],
        env=create_environment({**env, "DEED_DUCKDB_EXTENSION": str(EXTENSION_PATH)}),
        stdin=subprocess.PIPE,
        stdout=stdout,
        text=True,
    )


class DuckdbProcess:
    """One connection in its own process."""

    def __init__(self, env: Mapping[str, str]) -> None:
        self.pool_url = env["DEED_POOL"]
        self.child = start_script("duckdb_connection.py", [], env, subprocess.PIPE)

    def attach_pool(self, *options: str) -> None:
        self.run_sql(f"ATTACH '{self.pool_url}' AS db ({', '.join(('TYPE deed', *options))})")

    def run_sql(self, sql: str) -> list[list[Any]]:
        """Returns the rows of the last statement."""
        assert self.child.stdin and self.child.stdout
        print(json.dumps(sql), file=self.child.stdin, flush=True)
        line = self.child.stdout.readline()
        if not line:
            raise RuntimeError(f"DuckDB exited with code {self.child.wait()} during: {sql}")
        reply = json.loads(line)
        if "error" in reply:
            raise SqlError(reply["error"])
        return list(reply["rows"])

    def close(self) -> None:
        if self.child.returncode is None:
            self.child.communicate(timeout=120)
            if self.child.returncode:
                raise RuntimeError(f"DuckDB exited with code {self.child.returncode}")
