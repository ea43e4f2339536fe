#!/usr/bin/python3
"""Runs `deed bench` on real processes under a seeded fault schedule, and checks the result.

Prints one JSON object, and exits with 1 if its `failures` is not empty. DIR keeps the nodes' logs,
the history and the timeline.
"""

import argparse
import collections
import contextlib
import functools
import http.client
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from fault_scenarios import SCENARIOS, Action, Scenario, Step
from local_cluster import TIMEOUT_S, JsonObject, LocalCluster, NodeProcess, request_json

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
PARTS_PER_SECOND_PER_CORE = 30
# Covers the benchmark's settlement and verification.
BENCH_TIMEOUT_S = 600
# A part is refused with upload_lost if its node is sealed during a large upload.
MIN_COMMITTED_FRACTION = 0.99
EXPECTED_ZERO_FIELDS = (
    "violation_count",
    "unresolved_count",
    "aborted_count",
    "error_count",
    "shed_count",
    "inconclusive_name_count",
)


def parse_arguments(argv: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--duration", type=float, default=60, help="seconds of load and faults")
    core_count = len(os.sched_getaffinity(0))
    parser.add_argument("--rate", type=float, default=PARTS_PER_SECOND_PER_CORE * core_count)
    parser.add_argument("--seed", type=int, default=1)
    default_workload = REPOSITORY_ROOT / "bench/workloads/all_operations.json"
    parser.add_argument("--workload", type=Path, default=default_workload)
    parser.add_argument("--gc-interval", default="1", help="seconds")
    parser.add_argument("--gc-retention", default="0", help="seconds")
    default_binaries = os.environ.get("DEED_BIN_DIR", REPOSITORY_ROOT / "build/release/bin")
    parser.add_argument("--bin-dir", type=Path, default=default_binaries)
    return parser.parse_args(argv)


def wait_until(predicate: Callable[[], object], description: str) -> None:
    """A network error counts as false."""
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if predicate():
                return
        time.sleep(0.05)
    raise RuntimeError(f"timeout of {TIMEOUT_S} s while waiting until {description}")


def get_status(node: NodeProcess) -> JsonObject:
    try:
        return request_json(node.url + "/v1/status")
    except OSError as error:
        raise RuntimeError(f"{node.server_id} does not serve: {error}") from error


def list_namespaces(node: NodeProcess) -> None:
    """The node may be down, and the store's listing incomplete, so any result is legal."""
    with contextlib.suppress(OSError, http.client.HTTPException):
        request_json(node.url + "/v1/namespaces")


def apply_step(cluster: LocalCluster, step: Step) -> None:
    node = cluster.nodes[step.node_index]
    match step.action:
        case Action.SET_STORE_FAULTS:
            cluster.set_store_faults(step.store_faults)
        case Action.KILL:
            node.send_signal(signal.SIGKILL)
        case Action.RESTART:
            cluster.restart_node(node)
        case Action.PAUSE:
            node.send_signal(signal.SIGSTOP)
        case Action.RESUME:
            node.send_signal(signal.SIGCONT)
        case Action.LIST_NAMESPACES:
            threading.Thread(target=list_namespaces, args=[node], daemon=True).start()


def run_steps(cluster: LocalCluster, scenario: Scenario) -> None:
    start_time = time.monotonic()
    for step in scenario.steps:
        while (remaining_s := start_time + step.time_s - time.monotonic()) > 0:
            time.sleep(min(remaining_s, 1))
            if scenario.has_healthy_nodes:
                for node in cluster.nodes:
                    get_status(node)
        apply_step(cluster, step)
        is_store_step = step.action is Action.SET_STORE_FAULTS
        subject = step.store_faults if is_store_step else cluster.nodes[step.node_index].server_id
        print(f"{step.time_s:6.2f} s {step.action.name} {subject}", file=sys.stderr)


def run_bench(cluster: LocalCluster, scenario: Scenario, options: argparse.Namespace) -> JsonObject:
    report_path = cluster.directory / "report.json"
    command = [str(cluster.deed_path), "bench", "--json", "--dir", str(cluster.directory)]
    command += [
        f"--{name}={vars(options)[name]}" for name in ("rate", "duration", "seed", "workload")
    ]
    command += [f"--{name}={cluster.directory / name}.jsonl" for name in ("history", "timeline")]
    with (
        report_path.open("wb") as report_file,
        subprocess.Popen(command, env=cluster.environment, stdout=report_file) as bench,
    ):
        try:
            wait_until(
                lambda: (
                    bench.poll() is not None
                    or any(get_status(node)["led_namespaces"] for node in cluster.nodes)
                ),
                "the load starts",
            )
            if bench.poll() is None:
                run_steps(cluster, scenario)
            bench.wait(BENCH_TIMEOUT_S)
        finally:
            bench.kill()
    report: JsonObject = json.loads(report_path.read_text() or "{}")
    if "violation_count" not in report:
        raise RuntimeError(f"deed bench exited {bench.returncode} with {report}")
    return report


def check_report(report: JsonObject) -> Iterator[str]:
    for violation in report["violations"][:5]:
        yield f"promise {violation['promise']}, {violation['kind']}: {violation['message']}"
    for field in EXPECTED_ZERO_FIELDS:
        if report[field] != 0:
            yield f"{field} is {report[field]}, expected 0"
    if report["committed_part_count"] < MIN_COMMITTED_FRACTION * report["offered_part_count"]:
        yield f"{report['committed_part_count']} of {report['offered_part_count']} parts committed"
    if not 0 < report["verified_part_count"] == report["surviving_part_count"]:
        yield f"{report['verified_part_count']} of {report['surviving_part_count']} parts verified"


def check_nodes_serve(cluster: LocalCluster) -> Iterator[str]:
    """Publishes through each node, and reads the part through its predecessor."""
    part_directory = cluster.directory / "final_part"
    part_directory.mkdir(exist_ok=True)
    for index, node in enumerate(cluster.nodes):
        content = os.urandom(1000)
        (part_directory / "data").write_bytes(content)
        part = (f"final.{node.server_id}", content[:8].hex())
        cluster.run_deed("publish", "--node", node.url, *part, str(part_directory))
        reader = cluster.nodes[index - 1]
        if cluster.run_deed("cat", "--node", reader.url, *part, "data") != content:
            yield f"{reader.server_id} returned other bytes than {node.server_id} published"


def sum_counters(cluster: LocalCluster) -> collections.Counter[str]:
    counters: collections.Counter[str] = collections.Counter()
    for node in cluster.nodes:
        node.check_running()
        url = node.url + "/v1/status"
        wait_until(functools.partial(request_json, url), f"{node.server_id} serves")
        counters.update(get_status(node)["counters"])
    return counters


def run_and_check(
    cluster: LocalCluster, scenario: Scenario, options: argparse.Namespace, result: JsonObject
) -> Iterator[str]:
    """Fills `result` with the evidence, and yields each failure."""
    result["report"] = run_bench(cluster, scenario, options)
    yield from check_report(result["report"])
    result["store"] = cluster.get_store_statistics()
    for fault in scenario.expected_faults:
        if not result["store"]["faults"].get(fault):
            yield f"the emulator never injected {fault}"
    result["counters"] = sum_counters(cluster)
    for counter in ("log.seal_found", "log.seals_created"):
        if scenario.has_healthy_nodes and result["counters"][counter] != 0:
            yield f"{counter} is {result['counters'][counter]}, although all nodes were healthy"
    yield from check_nodes_serve(cluster)


def run_scenario(options: argparse.Namespace) -> JsonObject:
    scenario = SCENARIOS[options.scenario](options.nodes, options.duration, options.seed)
    failures: list[str] = []
    result: JsonObject = {
        "failures": failures,
        "actions": collections.Counter(step.action.name.lower() for step in scenario.steps),
    }
    cluster = LocalCluster(
        options.bin_dir.resolve() / "deed",
        options.dir.resolve(),
        [
            f"--nodes={options.nodes}",
            "--in-memory",
            f"--gc-interval={options.gc_interval}",
            f"--gc-retention={options.gc_retention}",
        ],
    )
    try:
        failures.extend(run_and_check(cluster, scenario, options, result))
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        failures.append(str(error))
    finally:
        cluster.stop()
    return result


def main() -> int:
    result = run_scenario(parse_arguments())
    print(json.dumps(result))
    return 1 if result["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
