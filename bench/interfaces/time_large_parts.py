"""Measures the rates of one large part through HTTP and the CLI, and prints a Markdown table.

Run it with PYTHONPATH=scripts, after `./run build`. Each interface has a new in-memory pool, and
the files are in the temporary directory, so set TMPDIR to a RAM disk.
"""

import argparse
import contextlib
import functools
import http.client
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from deed_processes import run_deed

MIB = 1 << 20
PART_PATH = "/v1/namespaces/table/parts/part"

Step = Callable[[], object]


def time_step(step: Step) -> float:
    start_time = time.monotonic()
    step()
    return time.monotonic() - start_time


def write_part(directory: Path, file_count: int, file_bytes: int) -> None:
    directory.mkdir()
    piece = os.urandom(MIB)
    for index in range(file_count):
        with open(directory / f"{index}.bin", "wb") as file:
            for offset in range(0, file_bytes, MIB):
                file.write((os.urandom(16) + piece)[: min(MIB, file_bytes - offset)])


@contextlib.contextmanager
def run_cluster(directory: Path, latency: str) -> Iterator[tuple[str, int]]:
    """Yields the URL and the process id of a node that leads the namespace `table`."""
    run_deed("cluster", "up", "--nodes", 1, "--in-memory", "--latency", latency, "--dir", directory)
    try:
        node = json.loads((directory / "cluster.json").read_text())["nodes"][0]
        run_deed("drop", "table", "--node", node["url"])
        yield node["url"], node["pid"]
    finally:
        run_deed("cluster", "down", "--dir", directory)


def send_request(url: str, method: str, path: str, body_path: Path | None = None) -> None:
    """Sends the file at `body_path` without a copy, and discards the response's body."""
    with contextlib.closing(http.client.HTTPConnection(url.removeprefix("http://"))) as connection:
        size = body_path.stat().st_size if body_path else 0
        connection.request(method, path, headers={"Content-Length": str(size)})
        if body_path:
            with open(body_path, "rb") as file:
                connection.sock.sendfile(file)
        response, buffer = connection.getresponse(), bytearray(MIB)
        while response.readinto(buffer):
            pass
        if response.status != 200 or response.length:
            raise RuntimeError(f"{method} {path} is incomplete or has status {response.status}")


def get_steps(interface: str, directory: Path, url: str) -> list[Step]:
    """Returns the calls that publish the part, and that read it back."""
    if interface == "http":
        return [
            functools.partial(send_request, url, "PUT", PART_PATH, directory / "part.tar"),
            functools.partial(send_request, url, "GET", f"{PART_PATH}/archive"),
        ]
    options = ("--node", url) if interface == "remote" else ("--dir", directory / interface)
    return [
        functools.partial(run_deed, "publish", "table", "part", directory / "part", *options),
        functools.partial(run_deed, "fetch", "table", "part", directory / "copy", *options),
    ]


def get_peak_memory_mib(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024


def main() -> None:
    interfaces = ["http", "remote", "embedded"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--part-mib", type=int, default=4096)
    parser.add_argument("--files", type=int, default=1)
    parser.add_argument("--latency", default="s3")
    parser.add_argument("--interfaces", nargs="+", choices=interfaces, default=interfaces)
    arguments = parser.parse_args()
    file_bytes = arguments.part_mib * MIB // arguments.files
    print("| Interface | Publish, GB/s | Read, GB/s | Node's peak, MiB | Load average |")
    print("|---|---|---|---|---|")
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        write_part(directory / "part", arguments.files, file_bytes)
        subprocess.run(["tar", "-cf", "part.tar", "-C", "part", "."], cwd=directory, check=True)
        for interface in arguments.interfaces:
            with run_cluster(directory / interface, arguments.latency) as (url, pid):
                seconds = map(time_step, get_steps(interface, directory, url))
                cells = [f"{file_bytes * arguments.files / value / 1e9:.2f}" for value in seconds]
                cells += [str(get_peak_memory_mib(pid)), f"{os.getloadavg()[0]:.0f}"]
            print("|", interface, "|", " | ".join(cells), "|", flush=True)
            if interface != "http":
                subprocess.run(["diff", "--recursive", "part", "copy"], cwd=directory, check=True)
                shutil.rmtree(directory / "copy")


if __name__ == "__main__":
    main()
