#!/usr/bin/env python3
"""Merges the output directories of run_host.py into one fleet-wide JSON report."""

import argparse
import csv
import gzip
import json
import math
import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

HISTOGRAM_BASE = 1.01
QUANTILES = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1.0}
DOLLARS_PER_MILLION = {"PUT": 5, "LIST": 5, "GET": 0.4, "HEAD": 0.4, "DELETE": 0}
SUMMED_SUFFIXES = ("_count", "_per_second", "_bytes", "_cores")
# The publishes that arrive within this time after a kill are compared with those before it.
FAILOVER_WINDOW_MS = 5000


def get_quantile(counts: Counter[int], quantile: float) -> int:
    """Returns the nearest-rank quantile of the keys of `counts`."""
    rank = math.ceil(quantile * counts.total())
    for value in sorted(counts):
        rank -= counts[value]
        if rank <= 0:
            return value
    raise ValueError("the histogram is empty")


def sum_counts(counts: Iterable[Any]) -> Counter[Any]:
    total: Counter[Any] = Counter()
    for count in counts:
        total.update(dict(count or {}))
    return total


def merge_records(records: list[Json]) -> Json:
    """Merges reports or timeline seconds. A quantile is its bucket's upper bound."""
    if not records:
        raise ValueError("a --window contains no second of the timeline")
    merged: Json = {}
    for key in records[0]:
        values = [record[key] for record in records]
        if key.endswith("_histogram") and (histogram := sum_counts(values)):
            for name, quantile in QUANTILES.items():
                latency_ms = HISTOGRAM_BASE ** get_quantile(histogram, quantile)
                merged[key.replace("histogram", f"{name}_ms")] = round(latency_ms, 1)
        elif key in ("counters", "store_requests", "store_faults"):
            merged[key] = dict(+sum_counts(values))
        elif key in ("second", "node_count", "duration_s"):
            merged[key] = values[0]
        elif key.endswith(SUMMED_SUFFIXES):
            merged[key] = round(sum(value or 0 for value in values), 2)
    return merged


def compute_costs(report: Json) -> Json:
    part_count = report["parts_per_second"] * report["duration_s"]
    requests = report["store_requests"]
    dollars = sum(DOLLARS_PER_MILLION[method] * count for method, count in requests.items())
    read_count = report["counters"].get("data.client_read_requests", 0)
    totals = {
        "store_requests_per_part": sum(requests.values()),
        "store_puts_per_part": requests.get("PUT", 0),
        "dollars_per_million_parts": dollars,
        "dollars_per_million_parts_without_reads": dollars
        - read_count * DOLLARS_PER_MILLION["GET"],
    }
    return {name: round(total / part_count, 4) for name, total in totals.items()}


def compute_usage(directories: list[Path], summaries: list[Json], duration_s: float) -> Json:
    """Returns the mean cores and the peak memory of each kind of process in the measurement."""
    cores: dict[str, list[float]] = {}
    mebibytes: dict[str, list[float]] = {}
    network: dict[str, list[float]] = {}
    for directory, summary in zip(directories, summaries, strict=True):
        samples = [json.loads(line) for line in (directory / "usage.jsonl").open()]
        start = summary["measure_start_time"]
        samples = [sample for sample in samples if start <= sample["time"] <= start + duration_s]
        elapsed_s = samples[-1]["time"] - samples[0]["time"]
        for direction, byte_count in samples[-1].get("network", {}).items():
            rate = (byte_count - samples[0]["network"][direction]) / elapsed_s
            network.setdefault(direction, []).append(rate / 1e6)
        for name in samples[-1]["cpu_s"]:
            values = [sample["cpu_s"].get(name, 0) for sample in samples]
            # A restart resets the count.
            cpu_s = sum(max(0, b - a) for a, b in zip(values, values[1:], strict=False))
            kind = name.partition("-")[0]
            cores.setdefault(kind, []).append(cpu_s / elapsed_s)
            if peak := max(sample["resident_bytes"].get(name, 0) for sample in samples):
                mebibytes.setdefault(kind, []).append(peak / 2**20)
    return {
        unit: {
            kind: {"median": round(statistics.median(values), 2), "max": round(max(values), 2)}
            for kind, values in table.items()
        }
        for unit, table in (
            ("cores", cores),
            ("resident_mib", mebibytes),
            ("network_mb_s", network),
        )
    }


def compute_failover(directories: list[Path], summaries: list[Json]) -> Json:
    """Separates the tables that the killed nodes led from the others."""
    lost_tables = {
        0 if name.endswith(".shared") else int(name.rpartition(".t")[2])
        for summary in summaries
        for names in summary["killed_nodes"].values()
        for name in names
    }
    kill_ms = round(
        1000 * min(each["event_time"] - each["measure_start_time"] for each in summaries)
    )
    # By table: the arrival time and the completion time of the publishes since the kill.
    first_arrival_ms: dict[int, int] = {}
    first_commit_ms: dict[int, int] = {}
    windows: dict[str, Counter[int]] = {}
    seconds: dict[tuple[int, str], Counter[int]] = {}
    for directory in directories:
        with gzip.open(directory / "publishes.csv.gz", "rt") as file:
            for row in list(csv.reader(file))[1:]:
                start_ms, latency_ms, table, _ = map(int, row)
                group = "lost" if table in lost_tables else "other"
                seconds.setdefault((start_ms // 1000, group), Counter())[latency_ms] += 1
                age_ms = start_ms - kill_ms
                if 0 <= age_ms < FAILOVER_WINDOW_MS or 0 <= start_ms < kill_ms - FAILOVER_WINDOW_MS:
                    name = f"{group}_tables_{'after' if age_ms >= 0 else 'before'}_kill"
                    windows.setdefault(name, Counter())[latency_ms] += 1
                if group == "lost" and age_ms >= 0:
                    end_ms = age_ms + latency_ms
                    first_arrival_ms[table] = min(first_arrival_ms.get(table, age_ms), age_ms)
                    first_commit_ms[table] = min(first_commit_ms.get(table, end_ms), end_ms)
    windows["kill_to_first_commit"] = Counter(first_commit_ms.values())
    windows["first_arrival_to_first_commit"] = Counter(
        first_commit_ms[table] - arrival_ms for table, arrival_ms in first_arrival_ms.items()
    )
    return {
        "lost_table_count": len(lost_tables),
        "has_lost_shared_table": 0 in lost_tables,
        **{
            f"{window}_ms": {name: get_quantile(counts, value) for name, value in QUANTILES.items()}
            for window, counts in sorted(windows.items())
        },
        "timeline": [
            {"second": second, "tables": group, "p99_ms": get_quantile(counts, 0.99)}
            for (second, group), counts in sorted(seconds.items())
        ],
    }


def read_timeline(directory: Path) -> list[Json]:
    with gzip.open(directory / "timeline.jsonl.gz") as file:
        return [json.loads(line) for line in file]


def merge_directories(directories: list[Path], windows: list[list[int]]) -> Json:
    summaries = [json.loads((directory / "summary.json").read_text()) for directory in directories]
    reports = [
        json.loads((directory / "bench.log").read_text().splitlines()[-1])
        for directory in directories
    ]
    merged = merge_records(reports)
    if (
        sum(len(each["nodes"]) + len(each.get("killed_nodes", {})) for each in summaries)
        != merged["node_count"]
    ):
        merged["is_incomplete"] = True
    merged |= compute_costs(merged) | compute_usage(directories, summaries, merged["duration_s"])
    merged["violations"] = [violation for report in reports for violation in report["violations"]]
    merged["exited_processes"] = [name for each in summaries for name in each["exited_processes"]]
    if "restart_s" in summaries[0]:
        merged["restart_s"] = round(max(summary["restart_s"] for summary in summaries), 2)
    if "killed_nodes" in summaries[0]:
        merged["failover"] = compute_failover(directories, summaries)
    timelines = [read_timeline(directory) for directory in directories]
    merged["timeline"] = [merge_records(list(second)) for second in zip(*timelines, strict=True)]
    records = [record for timeline in timelines for record in timeline]
    merged["windows"] = [
        merge_records([record for record in records if start <= record["second"] < end])
        for start, end in windows
    ]
    return merged


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="one for each host")
    parser.add_argument(
        "--window",
        type=int,
        nargs=2,
        action="append",
        default=[],
        metavar=("START_S", "END_S"),
        help="also merges these seconds of the timeline; repeatable",
    )
    arguments = parser.parse_args()
    print(json.dumps(merge_directories(arguments.directories, arguments.window)))


if __name__ == "__main__":
    main()
