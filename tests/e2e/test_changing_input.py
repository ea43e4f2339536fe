"""`deed publish` of a directory that changes during the upload commits nothing."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import DEED, TIMEOUT_S, create_environment, wait_until, write_directory


def rewrite_file(directory):
    with open(directory / "large", "r+b") as file:
        file.write(b"new")


def replace_with_link(directory):
    (directory / "small").unlink()
    (directory.parent / "outside").write_bytes(b"out")
    (directory / "small").symlink_to(directory.parent / "outside")


CHANGES = {
    "rewritten": (rewrite_file, b"large"),
    "linked": (replace_with_link, b"small"),
    "added": (lambda directory: (directory / "added").touch(), b"added"),
    "removed": (lambda directory: (directory / "small").unlink(), b"small"),
}


def is_open(pid, path):
    with contextlib.suppress(FileNotFoundError):  # A descriptor may be closed meanwhile.
        return any(link.readlink() == path for link in Path(f"/proc/{pid}/fd").iterdir())
    return False


@pytest.mark.parametrize("change", CHANGES)
def test_changed_directory_is_an_error(start_cluster, tmp_path, change):
    apply_change, changed_name = CHANGES[change]
    (node,) = start_cluster(1, "--in-memory").nodes
    directory = write_directory(tmp_path.resolve() / "part", {"large": b"", "small": b"old"})
    os.truncate(directory / "large", 64 << 20)
    # The paused node reads nothing, so the upload blocks inside the large file.
    node.send_signal(signal.SIGSTOP)
    command = [DEED, "publish", "table", "part", directory, "--node", node.url]
    with subprocess.Popen(command, env=create_environment(), stderr=subprocess.PIPE) as process:
        wait_until(lambda: is_open(process.pid, directory / "large"))
        apply_change(directory)
        node.send_signal(signal.SIGCONT)
        message = process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 2 and changed_name in message, message
    assert node.list_names("table") == []


def has_socket(pid):
    with contextlib.suppress(FileNotFoundError):
        links = list(Path(f"/proc/{pid}/fd").iterdir())
        return any(
            int(link.name) > 2 and str(link.readlink()).startswith("socket:") for link in links
        )
    return False


def test_write_that_keeps_the_modification_time_is_an_error(start_cluster, tmp_path):
    (node,) = start_cluster(1, "--in-memory").nodes
    path = write_directory(tmp_path.resolve() / "part", {"large": b""}) / "large"
    os.truncate(path, 64 << 20)
    status = path.stat()
    node.send_signal(signal.SIGSTOP)
    command = [DEED, "publish", "table", "part", path.parent, "--node", node.url]
    with subprocess.Popen(command, env=create_environment(), stderr=subprocess.PIPE) as process:
        # The command has scanned the file before it connects, and then blocks before its end.
        wait_until(lambda: has_socket(process.pid))
        with path.open("r+b") as file:
            file.seek(-3, os.SEEK_END)
            file.write(b"new")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))  # As through a memory map.
        node.send_signal(signal.SIGCONT)
        message = process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 2 and b"changed during the upload" in message, message
    assert node.list_names("table") == []
