#!/usr/bin/python3
"""Times `deed du`, `status`, `rotate-secret` and a reload. Prints one JSON object for each case."""

import argparse
import concurrent.futures
import json
import os
import signal
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from measure_operations import WARMUP_S, run_cluster

# isort: split
from deed_processes import wait_until
from deedstore import Client, Clone, Committed
from processes import JsonObject

BATCH_SIZE = 5000


def time_call(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return round(time.monotonic() - start_time, 3)


def measure_du(namespace_count: int, part_count: int) -> JsonObject:
    """`part_count` is per namespace."""
    with run_cluster(3) as cluster, concurrent.futures.ThreadPoolExecutor(32) as pool:
        url = cluster.nodes[0].url

        def fill_namespace(namespace: str) -> bool:
            with Client(url, token="", timeout_s=120, try_timeout_s=60) as client:
                outcomes = [client.publish(namespace, "0", {"f": b"1"})]
                for first in range(1, part_count, BATCH_SIZE):
                    names = map(str, range(first, min(first + BATCH_SIZE, part_count)))
                    outcomes.append(client.commit(Clone(namespace, "0", name) for name in names))
            return all(isinstance(outcome, Committed) for outcome in outcomes)

        def check_usage() -> None:
            if cluster.run_on_pool("du")["part_count"] != namespace_count * part_count:
                raise RuntimeError("deed du returned a wrong part_count")

        if not all(pool.map(fill_namespace, (f"t{index}" for index in range(namespace_count)))):
            raise RuntimeError("a transaction did not commit")
        return {
            "du_s": time_call(check_usage),
            "scrape_s": time_call(lambda: cluster.fetch_bytes(url + "/metrics")),
        }


def measure_rotation(node_count: int, rotation_count: int) -> JsonObject:
    """Rotates during a benchmark, whose load does not depend on `node_count`."""
    with run_cluster(node_count) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        options = ("--duration=20", f"--warmup={WARMUP_S}", "--rate=400")
        bench = pool.submit(cluster.run_on_pool, "bench", *options)
        rotation_times_s = []
        for _ in range(rotation_count):
            time.sleep(WARMUP_S + 2)
            rotation_times_s.append(time_call(lambda: cluster.run_on_pool("rotate-secret")))
        report = bench.result()
        counters = [cluster.get_status(node)["counters"] for node in cluster.nodes]
        return {
            "rotation_s": rotation_times_s,
            "status_s": time_call(lambda: cluster.run_on_pool("status")),
            "fenced_count": sum(entry["node.leaders_fenced"] for entry in counters),
            **{
                key: report[key] for key in ("publish_p99_ms", "publish_max_ms", "unresolved_count")
            },
        }


def measure_reload(token_count: int) -> JsonObject:
    with run_cluster(1) as cluster, tempfile.TemporaryDirectory() as directory:
        entries = (f'[tokens.t{i}]\nsecret = "s{i}"\nwrite = [""]\n' for i in range(token_count))
        path = Path(directory) / "access.toml"
        path.write_text("".join(entries))
        (node,) = cluster.nodes
        node.send_signal(signal.SIGTERM)
        node.description["command"] += ["--access-file", str(path)]
        cluster.restart_process(node)
        cluster.environment["DEED_TOKEN"] = "s0"
        wait_until(lambda: cluster.get_status(node))

        def reload_node() -> None:
            node.send_signal(signal.SIGHUP)
            wait_until(
                lambda: bool(cluster.get_status(node)["counters"]["api.reloads"]),
                poll_interval_s=0.001,
            )

        return {"reload_s": time_call(reload_node)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases", nargs="+", help="du:NAMESPACES:PARTS, rotate:NODES:ROTATIONS or reload:TOKENS"
    )
    functions: dict[str, Callable[..., JsonObject]] = {
        "du": measure_du,
        "rotate": measure_rotation,
        "reload": measure_reload,
    }
    for case in parser.parse_args().cases:
        name, *counts = case.split(":")
        result = functions[name](*map(int, counts))
        print(json.dumps({"case": case, **result, "load_average": os.getloadavg()[0]}), flush=True)


if __name__ == "__main__":
    main()
