#!/usr/bin/python3
"""Measures a seeded table or a seeded pool on one machine. Prints one JSON object for each step."""

import argparse
import contextlib
import functools
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "operations"))

from measure_blobs import get_cpu_s
from measure_operations import take_peak_mib
from measure_volume import require_commit

# isort: split
from cluster_access import ClusterAccess, find_free_ports
from deed_processes import BINARY_DIRECTORY, create_environment
from deedstore import Client, Drop
from processes import JsonObject, NodeProcess, Process
from seeded_pool import SeededPool

TABLE = "seeded_0"
PUBLISHES_PER_SECOND = 60
SPLIT_LOAD = 200
STEP_TIMEOUT_S = 600


class SeededCluster:
    """An emulator with the `s3` latencies, which is empty if `pool` is None, and its nodes."""

    def __init__(self, directory: Path, bin_directory: Path, pool: SeededPool | None) -> None:
        self.directory, self.bin_directory = directory, bin_directory
        address = f"127.0.0.1:{find_free_ports(1)[0]}"
        self.access = ClusterAccess(f"http://{address}", os.urandom(16).hex())
        self.caller = self.access.create_caller(STEP_TIMEOUT_S)
        arguments = ["--threads=2", *(pool.get_emulator_arguments() if pool else [])]
        description = self.access.describe_emulator(bin_directory, address, arguments)
        self.emulator = Process(description, directory / "emulator.log")
        self.nodes: list[NodeProcess] = []

    def get_store_statistics(self) -> JsonObject:
        return self.caller.get_store_statistics(self.access.endpoint)

    def run_program(self, name: str, *arguments: str) -> JsonObject:
        """Returns its JSON output, if any, with the resources that it has used."""
        environment = create_environment(self.access.get_environment())
        start_time = time.monotonic()
        with tempfile.TemporaryFile() as output:
            command = [str(self.bin_directory / name), *arguments]
            with subprocess.Popen(command, env=environment, stdout=output) as process:
                _, wait_status, usage = os.wait4(process.pid, 0)
            output.seek(0)
            text = output.read()
        if wait_status != 0:
            raise RuntimeError(f"{command} has wait status {wait_status}: {text[-2000:]!r}")
        return {
            "output": json.loads(text or "{}"),
            "duration_s": round(time.monotonic() - start_time, 1),
            "cpu_s": round(usage.ru_utime + usage.ru_stime, 1),
            "peak_mib": usage.ru_maxrss >> 10,
        }

    def seed_pool(self, pool: SeededPool, job_count: int) -> JsonObject:
        self.run_program("deed-seed", "create")
        self.caller.configure_emulator(self.access.endpoint, "synthetic-blobs", {})
        arguments = [*pool.get_seed_arguments(), f"--jobs={job_count}"]
        result = self.run_program("deed-seed", "write", *arguments)
        self.run_program("deed-seed", "install")
        return {**result, "stored_mb": self.get_store_statistics()["stored_bytes"] // 10**6}

    def start_nodes(self, node_count: int, arguments: list[str]) -> None:
        for index in range(node_count):
            address = f"127.0.0.1:{find_free_ports(1)[0]}"
            settings = {"server-id": f"server-{index}", "listen": address}
            settings["peer-listen"] = "127.0.0.1:0"
            description = self.access.describe_node(
                self.bin_directory, f"http://{address}", settings, arguments
            )
            node = NodeProcess(description, self.directory)
            self.nodes.append(node)
            node.wait_until_ready(functools.partial(self.get_status, node))

    def get_status(self, node: NodeProcess) -> JsonObject:
        status: JsonObject = self.caller.fetch_json(f"{node.url}/v1/status")
        return status

    def sum_counter(self, name: str) -> int:
        return sum(self.get_status(node)["counters"].get(name, 0) for node in self.nodes)

    def create_client(self) -> Client:
        urls = [node.url for node in self.nodes]
        return Client(urls, token=self.access.secret, timeout_s=120)


def print_step(name: str, result: JsonObject) -> None:
    print(json.dumps({"step": name, **result, "load": round(os.getloadavg()[0])}), flush=True)


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace, pool: SeededPool | None) -> Iterator[SeededCluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = SeededCluster(Path(directory), arguments.bin_directory, pool)
        try:
            cluster.emulator.wait_until_ready(cluster.get_store_statistics)
            if pool:
                print_step("seed", cluster.seed_pool(pool, arguments.jobs))
            yield cluster
        finally:
            for process in [*cluster.nodes, cluster.emulator]:
                process.stop()


class TableMeasurement:
    """Publishes random names to the seeded table and resolves its parts, during each step."""

    def __init__(self, cluster: SeededCluster, pool: SeededPool) -> None:
        self._cluster, self._pool = cluster, pool
        self._client = cluster.create_client()
        self._published_count = 0
        self._is_dropped = False

    def measure_step(self, name: str, step: Callable[[], object], rate: int) -> None:
        cluster = self._cluster
        before, start_time = cluster.get_store_statistics(), time.monotonic()
        latencies_ms: dict[str, list[Future[int]]] = {"publish": [], "read": []}
        with ThreadPoolExecutor(8 * rate) as threads:
            result = threads.submit(step)
            while not result.done():
                latencies_ms["publish"].append(threads.submit(time_call, self._publish_part))
                if not self._is_dropped and random.random() < 10 / rate:
                    latencies_ms["read"].append(threads.submit(time_call, self._read_part))
                time.sleep(random.expovariate(rate))
        self._published_count += len(latencies_ms["publish"])
        after = cluster.get_store_statistics()
        report = {"result": result.result(), "duration_s": round(time.monotonic() - start_time, 1)}
        for kind, futures in latencies_ms.items():
            values = sorted(future.result() for future in futures) or [0]
            report[f"{kind}_p50_p99_max_ms"] = [
                values[int(fraction * (len(values) - 1))] for fraction in (0.5, 0.99, 1)
            ]
        for field in ("uploaded_bytes", "downloaded_bytes"):
            report[field.replace("bytes", "mb")] = (after[field] - before[field]) // 10**6
        report["stored_mb"] = after["stored_bytes"] // 10**6
        report["peak_mib"] = [take_peak_mib(node) for node in cluster.nodes]
        report["total_cpu_s"] = [round(get_cpu_s(node)) for node in cluster.nodes]
        print_step(name, report)

    def kill_leader(self, duration_s: int) -> None:
        node = max(self._cluster.nodes, key=self._count_led_shards)
        node.send_signal(signal.SIGKILL)
        node.restart()
        node.wait_until_ready(functools.partial(self._cluster.get_status, node))
        time.sleep(duration_s)

    def wait_for_split(self, duration_s: int) -> int:
        """Returns the number of shards, `duration_s` after the split."""
        deadline = time.monotonic() + STEP_TIMEOUT_S
        while (count := sum(map(self._count_led_shards, self._cluster.nodes))) <= 2:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{TABLE} was not split within {STEP_TIMEOUT_S} s")
            time.sleep(1)
        time.sleep(duration_s)
        return count

    def list_parts(self) -> int:
        """Counts the names without parsing the pages, since that would limit the rate."""
        url = f"{self._cluster.nodes[0].url}/v1/namespaces/{TABLE}/parts?limit=10000"
        page, seeded_count, part_count = self._cluster.caller.fetch_bytes(url), 0, 0
        while True:
            seeded_count += len(re.findall(rb'"owner": ?"seed"', page))
            part_count += page.count(b'"owner"')
            token = re.search(rb'"next_page_token": ?"([^"]+)"', page)
            if not token:
                break
            page = self._cluster.caller.fetch_bytes(f"{url}&page_token={token[1].decode()}")
        expected_count = self._pool.parts_per_table
        if seeded_count != expected_count or part_count < expected_count + self._published_count:
            raise RuntimeError(f"listed {part_count} parts, of which {seeded_count} are seeded")
        return part_count

    def drop_table(self, duration_s: int) -> JsonObject:
        self._is_dropped = True
        time.sleep(1)  # The reads end.
        drop_ms = time_call(lambda: require_commit(self._client.commit([Drop(TABLE)])))
        time.sleep(duration_s)
        purged_count = self._cluster.sum_counter("node.parts_purged")
        return {"drop_ms": drop_ms, "purged_part_count": purged_count}

    def _count_led_shards(self, node: NodeProcess) -> int:
        names = self._cluster.get_status(node)["led_namespaces"]
        return sum(name.startswith(TABLE) for name in names)

    def _publish_part(self) -> None:
        name = f"part_{os.urandom(10).hex()}"
        require_commit(self._client.publish(TABLE, name, {"data.bin": os.urandom(200)}))

    def _read_part(self) -> None:
        name = self._pool.get_part_name(random.randrange(self._pool.parts_per_table))
        part = self._client.resolve(TABLE, name)
        if part is None or len(self._client.read_file(part, "column_00000.bin")) != 16:
            raise RuntimeError(f"part {name} is missing or has other contents")


def time_call(call: Callable[[], object]) -> int:
    start_time = time.monotonic()
    call()
    return round(1000 * (time.monotonic() - start_time))


def measure_table(arguments: argparse.Namespace) -> None:
    pool = SeededPool(1, arguments.parts, 1, arguments.files, arguments.random_hash_bytes)
    duration_s = arguments.duration
    with run_cluster(arguments, pool) as cluster:
        cluster.start_nodes(arguments.nodes, [f"--split-load={SPLIT_LOAD}"])
        table = TableMeasurement(cluster, pool)
        steps: dict[str, Callable[[], object]] = {
            "wake": lambda: time.sleep(duration_s),
            "kill": lambda: table.kill_leader(duration_s),
            "split": lambda: table.wait_for_split(duration_s),
            "list": table.list_parts,
            "drop": lambda: table.drop_table(duration_s),
        }
        for name in arguments.steps:
            rate = 2 * SPLIT_LOAD if name == "split" else PUBLISHES_PER_SECOND
            table.measure_step(name, steps[name], rate)


def sample_backlog(cluster: SeededCluster, is_stopped: threading.Event) -> list[list[int]]:
    """Returns the committed round and the objects that await their deletion, every 10 s."""
    samples = []
    while not is_stopped.wait(10):
        status = cluster.run_program("deed", "gc", "status", "--json")["output"]
        samples.append([status["committed_round"], status["backlog_object_count"]])
    return samples


def measure_load(arguments: argparse.Namespace, cluster: SeededCluster) -> JsonObject:
    """Runs the reference workload, whose tables are new."""
    cluster.start_nodes(arguments.nodes, ["--gc-interval=5", "--gc-retention=10"])
    options = [f"--node={node.url}" for node in cluster.nodes]
    options += ["--json", "--warmup=10", f"--duration={arguments.duration}", "--verify-parts=1000"]
    options += ["--probe-rate=20"]
    is_stopped = threading.Event()
    with ThreadPoolExecutor() as threads:
        backlog = threads.submit(sample_backlog, cluster, is_stopped)
        try:
            report = cluster.run_program("deed", "bench", *options)["output"]
        finally:
            is_stopped.set()
    return {
        "publish_p50_p99_ms": [report["publish_p50_ms"], report["publish_p99_ms"]],
        "bare_put_p99_ms": report["bare_put_p99_ms"],
        "rounds_and_backlogs": backlog.result(),
        "deleted_object_count": cluster.sum_counter("gc.deleted_objects"),
        "peak_mib": [take_peak_mib(node) for node in cluster.nodes],
        "total_cpu_s": [round(get_cpu_s(node)) for node in cluster.nodes],
    }


def measure_whole_pool(arguments: argparse.Namespace) -> None:
    if "empty" in arguments.steps:
        with run_cluster(arguments, None) as cluster:
            print_step("empty", measure_load(arguments, cluster))
    with run_cluster(arguments, SeededPool.from_blob_count(arguments.blobs)) as cluster:
        if "load" in arguments.steps:
            print_step("load", measure_load(arguments, cluster))
        if "fsck" in arguments.steps:
            print_step("fsck", cluster.run_program("deed", "fsck", "--json"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--jobs", type=int, default=4, help="threads that seed the pool")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--duration", type=int, default=20, help="seconds of each step")
    cases = parser.add_subparsers(required=True)
    table = cases.add_parser("table", help="one table, whose parts each have one blob")
    table.add_argument("parts", type=int)
    table.add_argument("files", type=int)
    table.add_argument("--random-hash-bytes", type=int, default=32, help="of each file")
    steps = ["wake", "kill", "split", "list", "drop"]
    table.add_argument("--steps", nargs="+", choices=steps, default=steps)
    table.set_defaults(measure=measure_table)
    pool = cases.add_parser("pool", help="many tables, whose files each have one blob")
    pool.add_argument("blobs", type=int)
    steps = ["empty", "load", "fsck"]
    pool.add_argument("--steps", nargs="+", choices=steps, default=steps)
    pool.set_defaults(measure=measure_whole_pool)
    arguments = parser.parse_args()
    arguments.measure(arguments)


if __name__ == "__main__":
    main()
