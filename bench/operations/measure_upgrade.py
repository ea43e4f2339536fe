#!/usr/bin/python3
"""Stops a fleet of an earlier release, and starts all its nodes with this one at the same time.

Prints the time until the first and the last node is ready.
"""

import argparse
import io
import itertools
import json
import signal
import socket
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from deed_processes import DEED, wait_until  # noqa: E402
from local_cluster import LocalCluster  # noqa: E402
from processes import JsonObject, NodeProcess  # noqa: E402


def list_table_urls(node: NodeProcess, table_count: int) -> list[str]:
    return [f"{node.url}/v1/namespaces/{node.server_id}_{index}" for index in range(table_count)]


def publish_parts(cluster: LocalCluster, table_urls: list[str], part_count: int) -> None:
    """Each part gets a segment of its own."""
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as writer:
        entry = tarfile.TarInfo("data")
        entry.size = 1000
        writer.addfile(entry, io.BytesIO(bytes(entry.size)))
    for index in range(part_count):
        url = f"{table_urls[index % len(table_urls)]}/parts/{index}"
        cluster.fetch_bytes(url, "PUT", archive.getvalue())


def count_parts(cluster: LocalCluster, table_urls: list[str]) -> int:
    return sum(len(cluster.send_request(f"{url}/parts?limit=10000")["parts"]) for url in table_urls)


def stop_node(node: NodeProcess, signal_name: str) -> list[socket.socket]:
    """Returns sockets that keep the kernel from giving the node's ports to outgoing connections."""
    node.send_signal(signal.Signals[signal_name])
    wait_until(lambda: node.wait_for_exit(1))
    reservations = []
    for option, address in itertools.pairwise(node.description["command"]):
        if option.endswith("-listen"):
            reservations.append(socket.socket())
            reservations[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservations[-1].bind(("127.0.0.1", int(address.rpartition(":")[2])))
    return reservations


def start_new_release(cluster: LocalCluster, executor: ThreadPoolExecutor) -> JsonObject:
    def measure_start(node: NodeProcess) -> float:
        def fetch_health() -> bytes:
            node.check_running()
            return cluster.fetch_bytes(node.url + "/healthz")

        wait_until(fetch_health, poll_interval_s=0.25)
        return round(time.monotonic() - start_time, 1)

    start_time = time.monotonic()
    for node in cluster.nodes:
        node.description["command"][0] = DEED
        node.restart()
    ready_times_s = list(executor.map(measure_start, cluster.nodes))
    counters = [cluster.get_status(node)["counters"] for node in cluster.nodes]
    return {
        "first_ready_s": min(ready_times_s),
        "last_ready_s": max(ready_times_s),
        "upgrade_runs": sum(each["pool.upgrade_runs"] for each in counters),
        "sealed_logs": sum(each["log.seals_created"] for each in counters),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_deed", type=Path, help="the program of the earlier release")
    parser.add_argument("--nodes", type=int, default=300)
    parser.add_argument("--tables", type=int, default=1, help="of each node")
    parser.add_argument("--parts", type=int, default=90, help="of each node")
    parser.add_argument("--signal", choices=["SIGKILL", "SIGTERM"], default="SIGKILL")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        ThreadPoolExecutor(arguments.nodes) as executor,
    ):
        cluster = LocalCluster(arguments.old_deed, Path(directory) / "cluster")
        try:
            # Without rounds of the collector, the logs have the longest tails.
            cluster.start(["--nodes", arguments.nodes, "--in-memory", "--no-gc"])
            tables = [list_table_urls(node, arguments.tables) for node in cluster.nodes]
            list(executor.map(lambda urls: publish_parts(cluster, urls, arguments.parts), tables))
            _reservations = list(
                executor.map(lambda node: stop_node(node, arguments.signal), cluster.nodes)
            )
            print(json.dumps(start_new_release(cluster, executor)), flush=True)
            counts = set(executor.map(lambda urls: count_parts(cluster, urls), tables))
            if counts != {arguments.parts}:
                raise RuntimeError(f"the nodes have {counts} parts instead of {arguments.parts}")
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
