#!/usr/bin/env python3
"""Runs one hard case on real processes, and prints a time line with one row for each second.

It runs in a new network namespace, so it needs `unshare`, `nsenter` and `ip`. Every load comes from
`deed bench`, which checks its history. The exit code is 0 if the case meets its limits, 1 if it
misses one, 2 after a setup error, and 3 after a violation of a promise.
"""

import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

from recovery_cluster import Cluster, ClusterOptions, SetupError
from recovery_fault_cases import FAULT_CASES
from recovery_load_cases import LOAD_CASES
from recovery_run import Measurement, Run, ViolationError

CASES = FAULT_CASES | LOAD_CASES
DEFAULT_COUNTERS = (
    "node.terms_bound",
    "log.heads_fenced",
    "node.reads_from_store",
    "node.degradations",
    "net.peer_connection_opened",
)
REPORT_FIELDS = (
    "violation_count",
    "unresolved_count",
    "error_count",
    "shed_count",
    "verified_part_count",
    "generator_lag_p99_ms",
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--node-bin-directory", type=Path, help="another version for the nodes")
    parser.add_argument("--node-count", type=int)
    parser.add_argument("--node-argument", action="append", default=[], help="for `deed node`")
    parser.add_argument("--rate-factor", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--counter", action="append", help="a column of the time line")
    parser.add_argument("--output-directory", type=Path, help="keeps the logs and the counters")
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def run_case(arguments: argparse.Namespace, output_directory: Path) -> list[Measurement]:
    output_directory.mkdir(parents=True, exist_ok=True)
    cluster = Cluster(
        ClusterOptions(
            arguments.bin_directory,
            arguments.node_bin_directory or arguments.bin_directory,
            output_directory,
            arguments.node_count,
            arguments.node_argument,
        )
    )
    run = Run(cluster, arguments.seed, arguments.rate_factor)
    try:
        cluster.start_emulator()
        measurements = CASES[arguments.case](run)
    finally:
        cluster.kill_processes()
    run.print_time_line(arguments.counter or DEFAULT_COUNTERS)
    for name, load in run.loads.items():
        print(f"{name}:", *(f"{field}={load.report[field]}" for field in REPORT_FIELDS))
        if load.report["violation_count"]:
            raise ViolationError(load.report["violations"])
    return measurements


def main() -> int:
    arguments = parse_arguments()
    if not arguments.is_isolated:
        unshare = ["unshare", "--net", *(["--map-root-user"] if os.geteuid() else [])]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--is-isolated"])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = arguments.output_directory or Path(temporary_directory)
            measurements = run_case(arguments, directory)
    except SetupError as error:
        print(f"SETUP ERROR: {error}")
        return 2
    except ViolationError as error:
        print(f"VIOLATION: {error}")
        return 3
    for name, value, limit in measurements:
        print("met   " if value <= limit else "missed", f"{name} <= {limit}: {value}")
    return int(any(value > limit for _, value, limit in measurements))


if __name__ == "__main__":
    sys.exit(main())
