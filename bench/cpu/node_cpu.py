#!/usr/bin/env python3
"""Measures the CPU time, wake-ups and system calls of nodes that use a store with TLS.

Needs `perf` and the permission to trace. See docs/performance.md.
"""

import argparse
import contextlib
import functools
import json
import secrets
import shlex
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from cluster_access import ClusterAccess, create_certificate, find_free_ports
from deed_processes import BINARY_DIRECTORY, create_environment
from processes import JsonObject, NodeProcess, Process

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
    add("--workload", default="{}", help="JSON changes to the reference workload")
    add("--bin-directory", type=Path, default=BINARY_DIRECTORY, help="has deed and deed-emulator")
    add("--node-bin-directory", type=Path, help="has another version of deed for the nodes")
    add("--node-arguments", type=shlex.split, default=[], help="further options")
    add("--faults", type=Path, help="JSON file of the emulator's faults, set before the load")
    add("--profile", type=Path, help="write the nodes' samples to this perf.data file")
    return parser.parse_args()


def start_nodes(
    options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack
) -> tuple[ClusterAccess, list[NodeProcess]]:
    certificate, key = create_certificate(directory, "store")
    store_port, *node_ports = find_free_ports(1 + options.nodes)
    access = ClusterAccess(f"https://127.0.0.1:{store_port}", secrets.token_hex(16), certificate)
    caller = access.create_caller()
    arguments = [f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"]
    emulator = Process(
        access.describe_emulator(options.bin_directory, f"127.0.0.1:{store_port}", arguments),
        directory / "emulator.log",
    )
    stack.callback(emulator.stop)
    emulator.wait_until_ready(lambda: caller.get_store_statistics(access.endpoint))
    nodes = []
    for index, port in enumerate(node_ports):
        description = access.describe_node(
            options.node_bin_directory or options.bin_directory,
            f"http://127.0.0.1:{port}",
            {"server-id": f"server-{index}", "listen": f"127.0.0.1:{port}"},
            options.node_arguments,
        )
        nodes.append(NodeProcess(description, directory))
        stack.callback(nodes[-1].stop)
        if index in (0, options.nodes - 1):  # The first node creates the pool.
            for node in nodes:
                node.wait_until_ready(functools.partial(caller.fetch_json, node.url + "/v1/status"))
    if options.faults:
        caller.configure_emulator(access.endpoint, "faults", json.loads(options.faults.read_text()))
    return access, nodes


def build_generator_command(
    options: argparse.Namespace, directory: Path, nodes: list[NodeProcess]
) -> list[str]:
    (directory / "workload.json").write_text(options.workload)
    command = [str(options.bin_directory / "deed"), "bench", "--json", f"--rate={options.rate}"]
    command += [f"--duration={options.warmup + 2 * options.duration + 1}", "--verify-parts=100"]
    command += [f"--workload={directory}/workload.json", f"--publishes={directory}/publish.csv"]
    command += [f"--resolves={directory}/resolve.csv"]
    command += ["--settle-timeout=5", "--verify-timeout=5"]
    for second in range(RAMP_S):
        command += ["--rate-change", str(second), "1", str((second + 1) / (RAMP_S + 1))]
    return command + [f"--node={node.url}" for node in nodes]


def sample_node(access: ClusterAccess, node: NodeProcess) -> Counter[str]:
    pid = node.description["pid"]
    totals = Counter(access.create_caller().fetch_json(node.url + "/v1/status")["counters"])
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    totals["page_faults"] = int(fields[7])
    totals["cpu_ns"] = time.clock_gettime_ns((~pid << 3) | 2)  # See clock_getcpuclockid.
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


def count_events(options: argparse.Namespace, nodes: list[NodeProcess]) -> dict[str, int]:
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


def measure_nodes(options: argparse.Namespace, directory: Path) -> JsonObject:
    with contextlib.ExitStack() as stack:
        access, nodes = start_nodes(options, directory, stack)
        generator = subprocess.Popen(
            build_generator_command(options, directory, nodes),
            env=create_environment(access.get_environment()),
            stdout=subprocess.PIPE,
        )
        stack.callback(generator.kill)
        time.sleep(options.warmup)
        before, start_time = [sample_node(access, node) for node in nodes], time.monotonic()
        time.sleep(options.duration)
        after, duration_s = [sample_node(access, node) for node in nodes], time.monotonic()
        duration_s -= start_time
        events = count_events(options, nodes)
        report = json.loads(generator.communicate()[0])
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
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure_nodes(parse_arguments(), Path(directory))))


if __name__ == "__main__":
    main()
