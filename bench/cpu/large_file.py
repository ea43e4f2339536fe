#!/usr/bin/env python3
"""Measures the rates at which a node with a TLS store publishes and serves one large file."""

import argparse
import contextlib
import http.client
import json
import os
import shlex
import sys
import tarfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from deed_processes import BINARY_DIRECTORY
from loopback_cluster import LoopbackCluster, get_cpu_time_ns

MIB = 1 << 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--mebibytes", type=int, default=1024)
    add("--store-threads", type=int, default=8, help="one computes ETags at 0.7 GB/s")
    add("--runs", type=int, default=3)
    add("--bin-directory", type=Path, default=BINARY_DIRECTORY, help="has deed and deed-emulator")
    add("--node-bin-directory", type=Path, help="has another version of deed for the node")
    add("--node-cores", help="runs the nodes on these cores, such as 0-7")
    add("--node-arguments", type=shlex.split, default=[], help="further options")
    return parser.parse_args()


def publish_file(
    connection: http.client.HTTPConnection, path: str, headers: dict[str, str], content: bytearray
) -> None:
    entry = tarfile.TarInfo("data")
    entry.size = len(content)
    pieces = (entry.tobuf(), content, bytes(2 * tarfile.BLOCKSIZE))
    connection.request(
        "PUT", path, headers=headers | {"Content-Length": str(sum(map(len, pieces)))}
    )
    for piece in pieces:
        connection.sock.sendall(piece)
    response = connection.getresponse()
    body = response.read()
    if response.status != http.HTTPStatus.OK:
        raise RuntimeError(f"the publish of {path} failed with {response.status}: {body!r}")


def read_file(
    connection: http.client.HTTPConnection, path: str, headers: dict[str, str], output: bytearray
) -> None:
    connection.request("GET", f"{path}/files/data", headers=headers)
    response = connection.getresponse()
    if response.status != http.HTTPStatus.OK or response.readinto(output) != len(output):
        raise RuntimeError(f"the read of {path} is incomplete, with status {response.status}")


def main() -> None:
    options = parse_arguments()
    content = bytearray(os.urandom(MIB)) * options.mebibytes
    output = bytearray(content)
    with LoopbackCluster(
        options.bin_directory, has_tls_store=True, store_thread_count=options.store_threads
    ) as cluster:
        deed_path = (options.node_bin_directory or options.bin_directory) / "deed"
        prefix = ["taskset", "-c", options.node_cores] if options.node_cores else []
        cluster.start_nodes(1, [*prefix, deed_path, "node", *options.node_arguments])
        (node,), address = cluster.processes["node"], cluster.node_urls[0].removeprefix("http://")
        headers = {"Authorization": "Bearer " + cluster.access.get_environment()["DEED_TOKEN"]}
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            for run in range(options.runs):
                for offset in range(0, len(content), MIB):  # Prevents deduplication.
                    content[offset : offset + 16] = os.urandom(16)
                figures = {}
                for transfer, buffer in ((publish_file, content), (read_file, output)):
                    start_time, start_cpu_ns = time.monotonic(), get_cpu_time_ns(node)
                    transfer(connection, f"/v1/namespaces/table/parts/{run}", headers, buffer)
                    figures[transfer.__name__] = {
                        "gb_per_second": round(
                            len(buffer) / 1e9 / (time.monotonic() - start_time), 2
                        ),
                        "node_cpu_s": round((get_cpu_time_ns(node) - start_cpu_ns) / 1e9, 2),
                    }
                if output != content:
                    raise RuntimeError(f"run {run} read other bytes than it published")
                print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
