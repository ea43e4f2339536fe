"""DuckDB processes on a pool without other nodes."""

import contextlib
import signal

import pytest
from duckdb_process import DuckdbProcess


@pytest.fixture
def store(start_cluster):
    cluster = start_cluster(1, "--in-memory")
    cluster.nodes[0].kill(signal.SIGTERM)
    return cluster


@pytest.fixture
def attach(store):
    """Returns a function that starts a process whose default database is the pool."""
    with contextlib.ExitStack() as cleanup:

        def start(*options):
            process = cleanup.enter_context(contextlib.closing(DuckdbProcess(store.env)))
            process.attach_pool(*options)
            process.run_sql("USE db")
            return process

        yield start
