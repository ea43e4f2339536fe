"""The previous release, which "./run test-upgrade" extracts and builds."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

import pytest
from harness import REPOSITORY_ROOT, Node, create_environment


@pytest.fixture(scope="session")
def previous_source_directory():
    return REPOSITORY_ROOT / "build/previous-release"


@pytest.fixture(scope="session")
def previous_deed(previous_source_directory):
    default_directory = previous_source_directory / "build/release/bin"
    return Path(os.environ.get("DEED_PREVIOUS_BIN_DIR", default_directory)) / "deed"


@pytest.fixture
def store(start_cluster):
    """A cluster of which the tests use only the emulator."""
    return start_cluster(1, "--in-memory", "--no-gc", "--pool", "s3://deed/unused")


@pytest.fixture
def environment(store):
    """Names a pool that does not exist yet."""
    return store.env | {"DEED_POOL": "s3://deed/upgraded"}


@pytest.fixture
def start_node(environment, tmp_path):
    """Returns a function that starts a node of either release. It is killed after the test."""
    with contextlib.ExitStack() as cleanup:

        def start(executable, server_id, *arguments):
            command = [executable, "node", "--server-id", server_id, *arguments]
            command += ["--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0"]
            log_path = tmp_path / f"{server_id}.log"
            with log_path.open("ab") as log:
                process = subprocess.Popen(
                    command, env=create_environment(environment), stdout=subprocess.PIPE, stderr=log
                )
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            if ready_line := process.stdout.readline():
                return Node(json.loads(ready_line))
            raise ChildProcessError(log_path.read_text())

        yield start
