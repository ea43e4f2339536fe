"""The output directory of `deed fetch` and of the Python client's `fetch`."""

import hashlib
import os
import signal
import stat
import subprocess

import deedstore
import pytest
from harness import DEED, TIMEOUT_S, create_environment, read_directory, wait_until


@pytest.mark.parametrize("interface", ["command", "python"])
def test_existing_output_directory_keeps_its_mode(cluster, namespace, tmp_path, interface):
    cluster.nodes[0].publish(namespace, "part", {"f": b"1"}).expect(200)
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    output_directory.chmod(0o2710)
    if interface == "command":
        cluster.run_deed("fetch", namespace, "part", output_directory)
    else:
        with deedstore.Client(cluster.nodes[0].url, token="") as client:
            client.fetch(client.resolve(namespace, "part"), output_directory)
    assert read_directory(output_directory) == {"f": b"1"}
    assert stat.S_IMODE(output_directory.stat().st_mode) == 0o2710


def test_terminated_fetch_leaves_no_file(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    # The first file fills a read batch, and the store then withholds the blob of the second.
    files = {"a": os.urandom(5 << 20), "b": os.urandom(2 << 20)}
    cluster.nodes[0].publish("table", "part", files).expect(200)
    cluster.set_faults(
        read_error=1, key_prefix=f"pool/blobs/{hashlib.sha256(files['b']).hexdigest()}"
    )
    parent = tmp_path / "parent"
    command = [DEED, "fetch", "table", "part", parent / "output", "--dir", cluster.directory]
    with subprocess.Popen(
        [*command, f"--timeout={TIMEOUT_S}"], env=create_environment()
    ) as process:
        wait_until(
            lambda: process.poll() is not None or list(parent.glob(".deed-incomplete-*/part/a"))
        )
        process.terminate()
    assert process.returncode == -signal.SIGTERM
    assert list(parent.iterdir()) == []
