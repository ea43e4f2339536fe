"""The loads on a cluster, and the time line of their calls and of the nodes' counters."""

import collections
import contextlib
import csv
import dataclasses
import http.client
import json
import threading
import time
from collections.abc import Callable, Container, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from recovery_cluster import Cluster, Json, Process

SMALL_PARTS: Json = {"part_median_bytes": 2048, "part_p99_bytes": 32768}
ONE_TABLE: Json = {"shared_table_fraction": 1, "part_median_bytes": 1024, "part_p99_bytes": 1024}
SAMPLE_TIMEOUT_S = 0.8
FIRST_PRINTED_SECOND = -3


class ViolationError(Exception):
    """An answer has broken a promise."""


class Measurement(NamedTuple):
    name: str
    value: float
    limit: float


class Publish(NamedTuple):
    start_s: float
    latency_ms: int
    node_index: int


@dataclasses.dataclass
class Load:
    process: Process
    start_s: float
    # These two are set by Run.finish_loads.
    report: Json = dataclasses.field(default_factory=dict)
    publishes: list[Publish] = dataclasses.field(default_factory=list)


def get_percentile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[int(fraction * (len(values) - 1))] if values else 0


class Run:
    """All times are in seconds after the warm-up of the first load, which is named `main`."""

    def __init__(self, cluster: Cluster, seed: int, rate_factor: float) -> None:
        self.cluster = cluster
        self.rate_factor = rate_factor
        self.loads: dict[str, Load] = {}
        self.duration_s = 0
        self._seed = seed
        self._origin_time = 0.0
        self._events: list[tuple[float, str]] = []
        self._samples: dict[int, collections.Counter[str]] = collections.defaultdict(
            collections.Counter
        )

    def get_time_s(self) -> float:
        return time.time() - self._origin_time

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0, time_s - self.get_time_s()))

    def record_event(self, text: str) -> None:
        self._events.append((self.get_time_s(), text))

    def get_fleet_rate(self, parts_per_node: float = 133) -> float:
        return parts_per_node * len(self.cluster.nodes) * self.rate_factor

    def start_main_load(
        self, workload: Json, rate: float, duration_s: int, *arguments: str, warmup_s: int = 20
    ) -> None:
        self._origin_time = time.time() + 1 + warmup_s
        self.duration_s = duration_s
        threading.Thread(target=self._sample_counters, daemon=True).start()
        self.start_load("main", workload, rate, -warmup_s, *arguments)

    def start_load(
        self, name: str, workload: Json, rate: float, start_s: int, *arguments: str
    ) -> None:
        """Starts `deed bench`, which ends with the main load and checks its history."""
        path = self.cluster.options.output_directory / name
        path.with_suffix(".json").write_text(json.dumps(workload))
        command = [str(self.cluster.options.bin_directory / "deed"), "bench", "--json"]
        command += [f"--rate={rate}", f"--workload={path}.json", f"--publishes={path}.csv"]
        command += [f"--run-name={name}", f"--seed={self._seed}", "--settle-timeout=30"]
        command += [f"--duration={self.duration_s - start_s}", "--verify-parts=500"]
        command += [f"--start-time-ms={int((self._origin_time + start_s) * 1000)}"]
        command += ["--verify-timeout=30", *arguments]
        command += [
            f"--node={self.cluster.get_node_url(node)}" for node in sorted(self.cluster.nodes)
        ]
        self.loads[name] = Load(self.cluster.start_process(command, name), start_s)

    def finish_loads(self) -> None:
        directory = self.cluster.options.output_directory
        for name, load in self.loads.items():
            output = load.process.communicate(timeout=240)[0]
            if not output:
                raise self.cluster.create_setup_error(name)
            (directory / f"{name}-report.json").write_bytes(output)
            load.report = json.loads(output)
            with (directory / f"{name}.csv").open() as file:
                for row in csv.DictReader(file):
                    start_s = int(row["start_ms"]) / 1000 + load.start_s
                    load.publishes.append(
                        Publish(start_s, int(row["latency_ms"]), int(row["node"]))
                    )
        (directory / "counters.json").write_text(json.dumps(dict(self._samples)))

    def select_latencies(
        self, start_s: float, end_s: float, name: str = "main", excluded_nodes: Container[int] = ()
    ) -> list[int]:
        return [
            publish.latency_ms
            for publish in self.loads[name].publishes
            if start_s <= publish.start_s < end_s and publish.node_index not in excluded_nodes
        ]

    def get_p99(
        self, start_s: float, end_s: float, name: str = "main", excluded_nodes: Container[int] = ()
    ) -> float:
        return get_percentile(self.select_latencies(start_s, end_s, name, excluded_nodes), 0.99)

    def get_recovery_s(self, start_s: int, max_p99_ms: int) -> int:
        """Returns the time after `start_s` from which no second has a p99 above `max_p99_ms`."""
        seconds = range(start_s, self.duration_s)
        ends = [second + 1 for second in seconds if self.get_p99(second, second + 1) > max_p99_ms]
        return max(ends, default=start_s) - start_s

    def get_mean_rate(self, counter: str, start_s: int, end_s: int) -> float:
        total = sum(self._samples[second][counter] for second in range(start_s, end_s))
        return total / (end_s - start_s)

    def get_usual_rate(self, counter: str) -> float:
        return self.get_mean_rate(counter, FIRST_PRINTED_SECOND, 0)

    def print_time_line(self, node_counters: Sequence[str]) -> None:
        counters = ["store", "cpu_ms", *(["log_requests", "queue"] if self.cluster.proxy else [])]
        counters += node_counters
        print("second", *(f"| {name}: count p50 p99 max" for name in self.loads), "|", *counters)
        for second in range(FIRST_PRINTED_SECOND, self.duration_s):
            cells = []
            for name in self.loads:
                values = self.select_latencies(second, second + 1, name)
                figures = [get_percentile(values, fraction) for fraction in (0.5, 0.99, 1)]
                cells += ["|", *(f"{value:5}" for value in (len(values), *figures))]
            cells += ["|", *(f"{self._samples[second][name]:5}" for name in counters)]
            cells += [text for time_s, text in self._events if second <= time_s < second + 1]
            print(f"{second:3}", *cells)

    def _read_totals(self, node_index: int | None) -> tuple[int, dict[str, int]]:
        """Returns a node's process id and counters, or 0 and those of the store for None."""
        with contextlib.suppress(OSError, ValueError, KeyError, http.client.HTTPException):
            if node_index is None:
                totals = {"store": self.cluster.count_store_requests(SAMPLE_TIMEOUT_S)}
                if self.cluster.proxy:
                    totals["log_requests"] = self.cluster.proxy.request_count.value
                return 0, totals
            process_id = self.cluster.nodes[node_index].pid
            fields = Path(f"/proc/{process_id}/stat").read_text().split()
            totals = self.cluster.get_node_status(node_index, SAMPLE_TIMEOUT_S)["counters"]
            return process_id, totals | {"cpu_ms": 10 * (int(fields[13]) + int(fields[14]))}
        return 0, {}

    def _sample_counters(self) -> None:
        previous: dict[tuple[int, str], int] = {}
        with ThreadPoolExecutor(16) as executor:
            for second in range(FIRST_PRINTED_SECOND - 1, self.duration_s):
                self.sleep_until(second + 1)
                for source, totals in executor.map(self._read_totals, [None, *self.cluster.nodes]):
                    for name, total in totals.items():
                        self._samples[second][name] += total - previous.get((source, name), 0)
                        previous[source, name] = total
                if self.cluster.proxy:
                    self._samples[second]["queue"] = self.cluster.proxy.queue_length.value


Case = Callable[[Run], list[Measurement]]
