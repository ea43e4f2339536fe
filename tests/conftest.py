"""Fixtures of the end-to-end tests. DEED_BIN_DIR selects the binaries."""

import contextlib
import uuid

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster  # noqa: E402

running_test_ids = set()


def pytest_runtest_logstart(nodeid):
    running_test_ids.add(nodeid)


def pytest_runtest_logfinish(nodeid):
    running_test_ids.discard(nodeid)


def pytest_collection_modifyitems(items):
    """Starts the longest files first, so that no worker runs them alone at the end."""
    items.sort(key=lambda item: item.path.parent.name not in ("faults", "stores"))


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_terminal_summary(terminalreporter):
    """Ends the output with the last lines of each error, so that a truncated log has them."""
    yield
    for test_id in sorted(running_test_ids):
        terminalreporter.write_line(f"INTERRUPTED {test_id}")
    for report in terminalreporter.getreports("failed") + terminalreporter.getreports("error"):
        error_lines = [line for line in report.longreprtext.splitlines() if line.startswith("E ")]
        for line in error_lines[-5:]:
            terminalreporter.write_line(f"{report.head_line[:40]}: {line[1:].strip()[:300]}")


@pytest.fixture
def start_cluster(tmp_path):
    """Returns a function that starts a private cluster, which is stopped after the test."""
    with contextlib.ExitStack() as cleanup:

        def start(node_count, *arguments, env=None, directory=None):
            directory = directory or tmp_path / f"cluster-{uuid.uuid4().hex[:8]}"
            started = Cluster(directory, node_count, *arguments, env=env)
            cleanup.callback(started.stop)
            return started

        yield start


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three nodes with 1 MiB chunks, shared by the tests that inject no fault."""
    directory = tmp_path_factory.mktemp("cluster")
    shared = Cluster(directory, 3, "--in-memory", "--chunk-size", "1MiB")
    yield shared
    shared.stop()


@pytest.fixture
def namespace():
    """A namespace that no other test uses."""
    return f"db.table_{uuid.uuid4().hex[:12]}"
