#!/usr/bin/python3
"""Measures the figures of docs/operations.md. Prints one JSON object for each run."""

import argparse
import concurrent.futures
import contextlib
import functools
import json
import os
import re
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(REPOSITORY_ROOT / path) for path in ("clients/python", "scripts")]

from deed_processes import DEED, wait_until  # noqa: E402
from deedstore import Client, Committed  # noqa: E402
from local_cluster import LocalCluster  # noqa: E402
from processes import JsonObject, NodeProcess  # noqa: E402

RESTART_NODE_COUNT = 8
RESTART_INTERVAL_S = 2.3
WARMUP_S = 3
TRANSFER_COUNT = 40
TRANSFER_BYTES = 40 << 20


@contextlib.contextmanager
def run_cluster(node_count: int, *options: str) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(DEED), Path(directory))
        try:
            cluster.start([f"--nodes={node_count}", "--in-memory", *options])
            yield cluster
        finally:
            cluster.stop()


def restart_each_node(cluster: LocalCluster, signal_number: signal.Signals) -> None:
    time.sleep(WARMUP_S + 1)
    for node in cluster.nodes:
        next_time = time.monotonic() + RESTART_INTERVAL_S
        node.send_signal(signal_number)
        cluster.restart_process(node)
        wait_until(functools.partial(cluster.get_status, node), f"{node.server_id} serves")
        time.sleep(max(0, next_time - time.monotonic()))


def measure_restarts(signal_name: str) -> JsonObject:
    with (
        run_cluster(RESTART_NODE_COUNT) as cluster,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        bench = pool.submit(cluster.run_on_pool, "bench", "--duration=20", f"--warmup={WARMUP_S}")
        if signal_name != "none":
            restart_each_node(cluster, signal.Signals[signal_name])
        report = bench.result()
    fields = ("publish_p99_ms", "publish_max_ms", "generator_lag_p99_ms", "unresolved_count")
    return {field: report[field] for field in fields}


def take_peak_mib(node: NodeProcess) -> int:
    """Returns the peak resident memory since the previous call."""
    directory = Path(f"/proc/{node.description['pid']}")
    peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", (directory / "status").read_text())[0])
    (directory / "clear_refs").write_text("5")
    return peak_kib >> 10


def measure_memory() -> JsonObject:
    contents = {f"part_{index}": os.urandom(TRANSFER_BYTES) for index in range(TRANSFER_COUNT)}
    with run_cluster(1) as cluster, concurrent.futures.ThreadPoolExecutor(TRANSFER_COUNT) as pool:
        (node,) = cluster.nodes
        client = Client(node.url, token="", timeout_s=120, try_timeout_s=60)

        def publish_part(name: str) -> bool:
            return isinstance(client.publish("table", name, {"f": contents[name]}), Committed)

        def verify_part(name: str) -> bool:
            return client.read_file(client.resolve("table", name), "f") == contents[name]

        peaks = {}
        for field, transfer in (("publish_peak_mib", publish_part), ("read_peak_mib", verify_part)):
            if not all(pool.map(transfer, contents)):
                raise RuntimeError(f"{transfer.__name__} failed")
            peaks[field] = take_peak_mib(node)
        return peaks


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    choices = ["memory", "none", "SIGTERM", "SIGKILL"]
    parser.add_argument("cases", nargs="+", choices=choices, help="or the signal of each restart")
    for case in parser.parse_args().cases:
        result = measure_memory() if case == "memory" else measure_restarts(case)
        print(json.dumps({"case": case, **result, "load_average": os.getloadavg()[0]}), flush=True)


if __name__ == "__main__":
    main()
