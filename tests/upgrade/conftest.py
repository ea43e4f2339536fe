"""Releases 0.2.0, 0.4.0, 0.5.0 and 0.6.0, which "./run test-upgrade" extracts and builds."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

import pytest
from harness import REPOSITORY_ROOT, Node, create_environment


def find_deed(directory_name, variable_name):
    default_directory = REPOSITORY_ROOT / "build" / directory_name / "build/release/bin"
    return Path(os.environ.get(variable_name, default_directory)) / "deed"


@pytest.fixture(
    scope="session", params=["previous-release", "last-release", "release-0.5", "release-0.6"]
)
def previous_source_directory(request):
    return REPOSITORY_ROOT / "build" / request.param


@pytest.fixture(scope="session")
def last_deed():
    """The program of 0.4.0, which writes format 3."""
    return find_deed("last-release", "DEED_LAST_BIN_DIR")


@pytest.fixture(scope="session")
def format_5_deed():
    """The program of 0.6.0."""
    return find_deed("release-0.6", "DEED_FORMAT_5_BIN_DIR")


@pytest.fixture(scope="session", params=["0.2.0", "0.4.0", "0.5.0", "0.6.0"])
def previous_deed(request, last_deed, format_5_deed):
    """The upgrade from format 2, which 0.2.0 writes, has further steps."""
    if request.param == "0.4.0":
        return last_deed
    if request.param == "0.5.0":
        return find_deed("release-0.5", "DEED_FORMAT_4_BIN_DIR")
    if request.param == "0.6.0":
        return format_5_deed
    return find_deed("previous-release", "DEED_PREVIOUS_BIN_DIR")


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
    """Returns a function that starts a node of any release. It is killed after the test."""
    with contextlib.ExitStack() as cleanup:

        def start(executable, server_id, *arguments, peer_address="127.0.0.1:0"):
            command = [executable, "node", "--server-id", server_id, *arguments]
            command += ["--listen", "127.0.0.1:0", "--peer-listen", peer_address]
            log_path = tmp_path / f"{server_id}.log"
            with log_path.open("ab") as log:
                process = subprocess.Popen(
                    command, env=create_environment(environment), stdout=subprocess.PIPE, stderr=log
                )
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            if ready_line := process.stdout.readline():
                # Node.kill keeps the port of a `command` free for a restart.
                description = json.loads(ready_line)
                return Node(
                    description | {"command": ["--peer-listen", description["peer_address"]]}
                )
            raise ChildProcessError(log_path.read_text())

        yield start
