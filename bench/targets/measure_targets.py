#!/usr/bin/env python3
"""Measures the cases that have a target on one machine, and prints a Markdown table.

Alternates between the given versions of the nodes. Every run has a new cluster and checks its
answers. The exit code is 1 if one fails that check. See bench/README.md.
"""

import argparse
import itertools
import json
import shlex
import sys
from pathlib import Path
from typing import NamedTuple

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from bench_reports import COLUMNS, ReportTable
from deed_processes import BINARY_DIRECTORY, REPOSITORY_ROOT
from loopback_cluster import LoopbackCluster
from processes import JsonObject


def read_workload(name: str) -> JsonObject:
    return dict(json.loads((REPOSITORY_ROOT / f"bench/workloads/{name}.json").read_text()))


class Case(NamedTuple):
    node_count: int
    parts_per_second: int
    workload: JsonObject
    node_arguments: tuple[str, ...] = ()
    bench_arguments: tuple[str, ...] = ()
    store_thread_count: int | None = None


SMALL_PARTS = read_workload("shared_table")
CASES = {
    "reference": Case(32, 4267, {}),
    "brownout": Case(32, 4267, {}, bench_arguments=("--faults=brownout",)),
    "saturated-store": Case(32, 4267, {}, store_thread_count=1),
    "one-table": Case(12, 1600, {"shared_table_fraction": 1}),
    "guarded-2400": Case(12, 2400, read_workload("guarded_inserts")),
    "guarded-8000": Case(12, 8000, read_workload("guarded_inserts")),
    "guarded-8000-properties": Case(12, 8000, read_workload("guarded_inserts_with_properties")),
    "one-leader": Case(300, 26_000, SMALL_PARTS, node_arguments=("--max-shards=1",)),
    "300-writers": Case(300, 20_000, SMALL_PARTS),
    "300-writers-partitioned": Case(300, 20_000, read_workload("partitioned_table")),
    "300-writers-shard-key": Case(300, 20_000, read_workload("shard_key_table")),
    "300-writers-step": Case(
        300, 20_000, SMALL_PARTS, bench_arguments=("--rate-change", "0", "86400", "2")
    ),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add(
        "versions",
        nargs="*",
        default=[str(BINARY_DIRECTORY)],
        metavar="'DIRECTORY [OPTION...]'",
        help="has the deed of the nodes; the options go to `deed node`",
    )
    add("--bin-directory", type=Path, default=BINARY_DIRECTORY, help="of generator and emulator")
    add("--cases", nargs="+", choices=CASES, default=list(CASES))
    add("--seeds", nargs="+", type=int, default=[1, 2, 3], help="one run for each")
    add("--warmup", type=int, default=20, help="seconds")
    add("--duration", type=int, default=20, help="measured seconds")
    add("--nodes", type=int, help="replaces the node count of each case")
    add("--rate", type=int, help="replaces the parts per second of each case")
    add("--workload", type=json.loads, default={}, help="JSON changes to the workload of each case")
    add("--output", type=Path, help="append each full report to this file as a JSON line")
    options = parser.parse_args()
    for version in options.versions:
        if not Path(*shlex.split(version)[:1], "deed").is_file():
            parser.error(f"the directory of version {version!r} has no program named deed")
    return options


def measure_case(options: argparse.Namespace, case: Case, version: str, seed: int) -> JsonObject:
    directory, *node_arguments = shlex.split(version)
    with LoopbackCluster(
        options.bin_directory, store_thread_count=case.store_thread_count
    ) as cluster:
        # With the default retention, the garbage would not fit in the emulator's memory.
        node_arguments += ["--gc-retention=20", *case.node_arguments]
        cluster.start_nodes(
            options.nodes or case.node_count, [Path(directory, "deed"), "node", *node_arguments]
        )
        arguments = [f"--rate={options.rate or case.parts_per_second}", f"--seed={seed}"]
        report = cluster.measure_load(
            case.workload | options.workload,
            options.warmup,
            options.duration,
            [*arguments, *case.bench_arguments],
        )
        statuses = [cluster.get_status(url) for url in cluster.node_urls]
    shards = {name for status in statuses for name in status["led_namespaces"] if "shared#" in name}
    return report | {"shard_count": max(1, len(shards))}


def main() -> int:
    options = parse_arguments()
    table = ReportTable(COLUMNS | {"Shards": "{shard_count}"}, options.output)
    try:
        for name, seed, version in itertools.product(
            options.cases, options.seeds, options.versions
        ):
            print(f"{name}, {version}, seed {seed}", file=sys.stderr)
            report = measure_case(options, CASES[name], version, seed)
            table.add_report(f"{name}, {version}", report)
    finally:
        print(table.format_markdown())
    return int(table.has_failure)


if __name__ == "__main__":
    sys.exit(main())
