#!/usr/bin/python3
"""Runs `deed bench` on real processes under a seeded fault schedule, and checks the result.

Prints one JSON object, and exits with 1 if its `failures` is not empty, or with 77 if it may not
create network namespaces. DIR keeps the nodes' logs, the history and the timeline.
"""

import argparse
import collections
import contextlib
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

import final_checks
from collector_actor import CollectorActor
from deed_processes import REPOSITORY_ROOT, TIMEOUT_S, wait_until
from fault_injector import FaultInjector
from fault_scenarios import SCENARIOS, Scenario
from local_cluster import LocalCluster
from network_cluster import MissingPrivilegeError, NetworkCluster
from processes import JsonObject

PARTS_PER_SECOND_PER_CORE = 30
MAX_DEFAULT_PARTS_PER_SECOND_PER_NODE = 30
MIN_NODE_COUNT = 4
# Covers the benchmark's settlement and verification.
BENCH_TIMEOUT_S = 600
SKIPPED_EXIT_CODE = 77


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--duration", type=float, default=75, help="seconds of load and faults")
    parser.add_argument("--rate", type=float, help="parts per second")
    parser.add_argument("--seed", type=int, default=1)
    default_workload = REPOSITORY_ROOT / "bench/workloads/all_operations.json"
    parser.add_argument("--workload", type=Path, default=default_workload)
    parser.add_argument("--gc-interval", default="1", help="seconds")
    parser.add_argument("--gc-retention", default="0", help="seconds")
    parser.add_argument("--endpoint", help="a store to use with the caller's AWS_ variables")
    parser.add_argument("--pool", help="a new pool in that store; the run drops all its parts")
    default_binaries = os.environ.get("DEED_BIN_DIR", REPOSITORY_ROOT / "build/release/bin")
    parser.add_argument("--bin-dir", type=Path, default=default_binaries)
    options = parser.parse_args()
    if options.nodes < MIN_NODE_COUNT:
        parser.error(f"--nodes is {options.nodes}; the minimum is {MIN_NODE_COUNT}")
    if bool(options.endpoint) != bool(options.pool):
        parser.error("--endpoint and --pool require each other")
    if options.endpoint and options.scenario not in ("processes", "failover"):
        parser.error(f"the scenario {options.scenario} needs the emulator, so it has no --endpoint")
    options.rate = options.rate or min(
        PARTS_PER_SECOND_PER_CORE * len(os.sched_getaffinity(0)),
        MAX_DEFAULT_PARTS_PER_SECOND_PER_NODE * options.nodes,
    )
    return options


@contextlib.contextmanager
def run_cluster(scenario: Scenario, options: argparse.Namespace) -> Iterator[LocalCluster]:
    cluster_type = NetworkCluster if scenario.needs_network_namespaces else LocalCluster
    cluster = cluster_type(options.bin_dir.resolve() / "deed", options.dir.resolve())
    arguments = [f"--gc-interval={options.gc_interval}", f"--gc-retention={options.gc_retention}"]
    arguments.append(f"--gc-undo-period={options.gc_retention}")
    # A node that is restarted without a route to the store exits after its timeout.
    arguments.append(f"--timeout={TIMEOUT_S}")
    arguments += ["--zonal-logs"] if scenario.has_zonal_logs else []
    arguments += scenario.node_arguments
    try:
        if isinstance(cluster, NetworkCluster):
            cluster.start_in_namespaces(options.nodes, arguments)
        elif options.endpoint:
            cluster.environment |= {k: v for k, v in os.environ.items() if k.startswith("AWS_")}
            arguments += [f"--endpoint={options.endpoint}", f"--pool={options.pool}"]
            cluster.start([f"--nodes={options.nodes}", *arguments])
            if cluster.run_on_pool("ls")["namespaces"]:
                raise RuntimeError(f"{options.pool} has namespaces, which the run would drop")
        else:
            cluster.start([f"--nodes={options.nodes}", "--in-memory", *arguments])
        yield cluster
    finally:
        cluster.stop()


def run_bench(
    cluster: LocalCluster, injector: FaultInjector, options: argparse.Namespace
) -> JsonObject:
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
                    or any(cluster.get_status(node)["led_namespaces"] for node in cluster.nodes)
                ),
                "the load starts",
            )
            if bench.poll() is None:
                injector.run_steps()
            bench.wait(BENCH_TIMEOUT_S)
        finally:
            bench.kill()
    report: JsonObject = json.loads(report_path.read_text() or "{}")
    if "violation_count" not in report:
        raise RuntimeError(f"deed bench exited {bench.returncode} with {report}")
    return report


def run_load(
    cluster: LocalCluster, scenario: Scenario, options: argparse.Namespace, result: JsonObject
) -> Iterator[str]:
    with contextlib.ExitStack() as cleanup:
        actors = []
        for index in range(scenario.actor_count):
            actors.append(CollectorActor(cluster, f"actor-{index}"))
            cleanup.callback(actors[-1].stop)
        injector = FaultInjector(cluster, scenario, actors)
        result["measurements"] = injector.measurements
        result["report"] = run_bench(cluster, injector, options)
        for actor in actors:
            actor.finish_run()
    result["deleted_object_count_under_faults"] = injector.deleted_object_count
    result["actors"] = sum((actor.counts for actor in actors), collections.Counter[str]())
    for actor in actors:
        yield from actor.failures[:5]
    yield from final_checks.check_report(result["report"])


def run_and_check(
    cluster: LocalCluster, scenario: Scenario, options: argparse.Namespace, result: JsonObject
) -> Iterator[str]:
    """Fills `result` with the evidence, and yields each failure."""
    yield from run_load(cluster, scenario, options, result)
    if cluster.emulator:
        result["store"] = cluster.get_store_statistics()
    for fault in scenario.expected_faults:
        if not result["store"]["faults"].get(fault):
            yield f"the emulator never injected {fault}"
    result["counters"] = final_checks.sum_counters(cluster)
    for counter in ("log.seal_found", "log.seals_created"):
        if scenario.has_healthy_nodes and result["counters"][counter] != 0:
            yield f"{counter} is {result['counters'][counter]}, although all nodes were healthy"
    yield from final_checks.check_nodes_serve(cluster)
    yield from final_checks.check_stored_state(cluster, result)
    yield from final_checks.check_pool_drains(cluster, result)


def main() -> int:
    options = parse_arguments()
    scenario = SCENARIOS[options.scenario](options.nodes, options.duration, options.seed)
    failures: list[str] = []
    result: JsonObject = {
        "failures": failures,
        "actions": collections.Counter(step.action.name.lower() for step in scenario.steps),
    }
    try:
        with run_cluster(scenario, options) as cluster:
            failures.extend(run_and_check(cluster, scenario, options, result))
    except MissingPrivilegeError as error:
        print(error, file=sys.stderr)
        return SKIPPED_EXIT_CODE
    except (OSError, RuntimeError, subprocess.SubprocessError) as error:
        failures.append(repr(error))
    print(json.dumps(result))
    for failure in failures:
        print(f"failure: {failure}", file=sys.stderr)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
