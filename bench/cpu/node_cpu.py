#!/usr/bin/env python3
"""Measures the CPU time, wake-ups and system calls of nodes that use a store with TLS.

Needs `perf` and the permission to trace. See docs/performance.md.
"""

import argparse
import contextlib
import json
import shlex
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from deed_processes import BINARY_DIRECTORY
from loopback_cluster import LoopbackCluster, get_cpu_time_ns
from processes import JsonObject, Process

PERF_TRY_COUNT = 3
RAMP_S = 4
REPORTED_COUNTER_PREFIXES = ("net.", "store.", "log.segments", "attempt.hedged", "node.payloads")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--nodes", type=int, default=6)
    add("--rate", type=float, default=800, help="parts per second of all nodes")
    add("--duration", type=int, default=6, help="seconds of timing, and then of tracing")
    add("--warmup", type=int, default=RAMP_S + 2, help="seconds; the logs are merged after 60")
    add("--store-threads", type=int, default=1, help="one serves about 2,000 parts/s")
    add("--workload", default="{}", help="JSON changes to the reference workload")
    add("--bin-directory", type=Path, default=BINARY_DIRECTORY, help="has deed and deed-emulator")
    add("--node-bin-directory", type=Path, help="has another version of deed for the nodes")
    add("--node-cores", help="runs the nodes on these cores, such as 0-7")
    add("--node-arguments", type=shlex.split, default=[], help="further options")
    add("--faults", type=Path, help="JSON file of the emulator's faults, set before the load")
    add("--profile", type=Path, help="write the nodes' samples to this perf.data file")
    return parser.parse_args()


def build_generator_arguments(options: argparse.Namespace, directory: Path) -> list[str]:
    arguments = [f"--rate={options.rate}", "--settle-timeout=5", "--verify-timeout=5"]
    arguments += [f"--duration={options.warmup + 2 * options.duration + 1}", "--verify-parts=100"]
    arguments += [f"--publishes={directory}/publish.csv", f"--resolves={directory}/resolve.csv"]
    for second in range(RAMP_S):
        arguments += ["--rate-change", str(second), "1", str((second + 1) / (RAMP_S + 1))]
    return arguments


def sample_node(node: Process, status: JsonObject) -> Counter[str]:
    pid = node.description["pid"]
    totals = Counter[str](status["counters"])
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    totals["page_faults"] = int(fields[7])
    totals["cpu_ns"] = get_cpu_time_ns(node)
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            totals[f"thread.{thread.name}"] = int((thread / "schedstat").read_text().split()[0])
    return totals


def run_perf(arguments: list[str]) -> str:
    """Returns its standard error. Retries, because perf fails if a thread ends as it attaches."""
    for _ in range(PERF_TRY_COUNT):
        result = subprocess.run(["perf", *arguments], check=False, capture_output=True, text=True)
        if result.returncode == 0:
            return result.stderr
    raise RuntimeError(f"perf failed: {result.stderr}")


def count_events(options: argparse.Namespace, nodes: list[Process]) -> dict[str, int]:
    """Blocks for `options.duration`. Tracing uses the nodes' CPU time, so it has its own period."""
    target = ["-p", ",".join(str(node.description["pid"]) for node in nodes)]
    target += ["--", "sleep", str(options.duration)]
    if options.profile:
        run_perf(["record", "-g", "-F", "2999", "-o", str(options.profile), *target])
        return {}
    events = ["-e", "raw_syscalls:sys_enter", "-e", "sched:sched_switch"]
    output = run_perf(["stat", "-x,", *events, "--filter", "prev_state == 1", *target])
    counts = [int(line.partition(",")[0]) for line in output.splitlines() if "," in line]
    return dict(zip(("system_calls", "wakeups"), counts, strict=True))


def compute_latencies(path: Path, warmup_s: int) -> JsonObject:
    rows = [line.split(",") for line in path.read_text().splitlines()]
    start, latency = rows[0].index("start_ms"), rows[0].index("latency_ms")
    latencies = sorted(int(row[latency]) for row in rows[1:] if int(row[start]) >= warmup_s * 1000)
    percentiles = (50, 99) if latencies else ()
    return {f"{path.stem}_p{p}_ms": latencies[len(latencies) * p // 100] for p in percentiles}


def measure_nodes(options: argparse.Namespace, cluster: LoopbackCluster) -> JsonObject:
    deed_path = (options.node_bin_directory or options.bin_directory) / "deed"
    prefix = ["taskset", "-c", options.node_cores] if options.node_cores else []
    cluster.start_nodes(options.nodes, [*prefix, deed_path, "node", *options.node_arguments])
    if options.faults:
        faults = json.loads(options.faults.read_text())
        cluster.caller.configure_emulator(cluster.access.endpoint, "faults", faults)
    nodes, directory = cluster.processes["node"], cluster.directory

    def sample_nodes() -> list[Counter[str]]:
        statuses = map(cluster.get_status, cluster.node_urls)
        return [sample_node(*pair) for pair in zip(nodes, statuses, strict=True)]

    cluster.start_load(json.loads(options.workload), build_generator_arguments(options, directory))
    time.sleep(options.warmup)
    before, start_time = sample_nodes(), time.monotonic()
    time.sleep(options.duration)
    after, duration_s = sample_nodes(), time.monotonic() - start_time
    events = count_events(options, nodes)
    report = cluster.wait_for_report()
    total = sum((end - start for start, end in zip(before, after, strict=True)), Counter[str]())
    part_count = options.rate * duration_s
    thread_times_ns = [value for name, value in total.items() if name.startswith("thread.")]
    figures: JsonObject = {
        "cpu_us_per_part": total["cpu_ns"] / 1000 / part_count,
        "page_faults_per_part": total["page_faults"] / part_count,
        "busiest_thread_utilization": max(thread_times_ns) / 1e9 / duration_s,
    }
    figures |= {f"{k}_per_part": n / options.rate / options.duration for k, n in events.items()}
    for name in ("publish.csv", "resolve.csv"):
        figures |= compute_latencies(directory / name, options.warmup)
    figures |= {name: report[name] for name in ("violation_count", "unresolved_count")}
    for name in sorted(total):
        if name.startswith(REPORTED_COUNTER_PREFIXES):
            figures[f"{name}_per_second"] = total[name] / duration_s
    return {name: round(value, 2) for name, value in figures.items()}


def main() -> None:
    options = parse_arguments()
    with LoopbackCluster(
        options.bin_directory, has_tls_store=True, store_thread_count=options.store_threads
    ) as cluster:
        print(json.dumps(measure_nodes(options, cluster)))


if __name__ == "__main__":
    main()
