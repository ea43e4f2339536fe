"""The output directory of `deed fetch` and of the Python client's `fetch`."""

import contextlib
import hashlib
import os
import signal
import stat
import subprocess
import sys
from pathlib import Path

import deedstore
import pytest
from harness import DEED, TIMEOUT_S, create_environment, read_directory, wait_until, write_directory

PYTHON_FETCH = """
import sys, deedstore
client = deedstore.Client(sys.argv[1], token="")
client.fetch(client.resolve("table", "part"), sys.argv[2])
"""


def fetch_part(cluster, interface, namespace, name, output_directory):
    if interface == "command":
        cluster.run_deed("fetch", namespace, name, output_directory)
    else:
        with deedstore.Client(cluster.nodes[0].url, token="") as client:
            client.fetch(client.resolve(namespace, name), output_directory)


@contextlib.contextmanager
def start_blocked_fetch(cluster, parent, interface="command"):
    """Yields a process that has begun its first file, and waits until the faults are cleared."""
    # The first file fills a read batch, and the store then withholds the blob of the second.
    files = {"a": os.urandom(5 << 20), "b": os.urandom(2 << 20), "c": b"last"}
    cluster.nodes[0].publish("table", "part", files).expect(200)
    cluster.set_faults(
        read_error=1, key_prefix=f"pool/blobs/{hashlib.sha256(files['b']).hexdigest()}"
    )
    if interface == "command":
        options = ["--dir", cluster.directory, f"--timeout={TIMEOUT_S}"]
        command = [DEED, "fetch", "table", "part", parent / "output", *options]
    else:
        command = [sys.executable, "-c", PYTHON_FETCH, cluster.nodes[0].url, parent / "output"]
    environment = create_environment({"PYTHONPATH": str(Path(deedstore.__file__).parent.parent)})
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE) as process:
        try:
            wait_until(lambda: list(parent.glob(".deed-incomplete-*/part/a")))
            yield process
        except BaseException:
            process.kill()
            raise


@pytest.mark.parametrize("interface", ["command", "python"])
def test_existing_output_directory_keeps_its_mode(cluster, namespace, tmp_path, interface):
    cluster.nodes[0].publish(namespace, "part", {"f": b"1"}).expect(200)
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    output_directory.chmod(0o2710)
    fetch_part(cluster, interface, namespace, "part", output_directory)
    assert read_directory(output_directory) == {"f": b"1"}
    assert stat.S_IMODE(output_directory.stat().st_mode) == 0o2710


def test_terminated_fetch_leaves_no_file(start_cluster, tmp_path):
    parent = tmp_path / "parent"
    with start_blocked_fetch(start_cluster(1, "--in-memory"), parent) as process:
        process.terminate()
    assert process.returncode == -signal.SIGTERM
    assert list(parent.iterdir()) == []


@pytest.mark.parametrize(("killed", "later"), [("command", "python"), ("python", "command")])
def test_fetch_removes_only_the_directory_of_a_dead_process(start_cluster, tmp_path, killed, later):
    cluster, parent = start_cluster(1, "--in-memory"), tmp_path / "parent"
    cluster.nodes[0].publish("table", "small", {"f": b"1"}).expect(200)
    with start_blocked_fetch(cluster, parent, killed) as process:
        fetch_part(cluster, later, "table", "small", parent / "first")
        assert len(list(parent.glob(".deed-incomplete-*/part/a"))) == 1
        process.kill()
    fetch_part(cluster, later, "table", "small", parent / "second")
    assert sorted(path.name for path in parent.iterdir()) == ["first", "second"]


@pytest.mark.parametrize("interface", ["command", "python"])
def test_fetch_keeps_the_directory_of_an_older_client(cluster, namespace, tmp_path, interface):
    cluster.nodes[0].publish(namespace, "part", {"f": b"1"}).expect(200)
    # Release 0.3.0 writes the files of a part directly into its hidden directory.
    older_directory = write_directory(tmp_path / ".deed-incomplete-older", {"lock": b"1"})
    fetch_part(cluster, interface, namespace, "part", tmp_path / "output")
    assert read_directory(older_directory) == {"lock": b"1"}


@pytest.mark.parametrize("interface", ["command", "python"])
def test_fetch_fails_if_its_directory_is_removed(start_cluster, tmp_path, interface):
    cluster, parent = start_cluster(1, "--in-memory"), tmp_path / "parent"
    with start_blocked_fetch(cluster, parent, interface) as process:
        (temporary_directory,) = parent.iterdir()
        temporary_directory.rename(tmp_path / "removed")
        cluster.set_faults()
        assert b"another process has removed" in process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 1
    assert list(parent.iterdir()) == []
