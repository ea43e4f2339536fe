#!/usr/bin/env python3
"""Merges the output directories of run_host.py into one JSON report.

Prints a table of its main figures to standard error. The exit code is 1 if a check failed.
"""

import argparse
import json
import lzma
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from backlog_figures import compute_backlog, compute_backlog_trend, format_backlog
from event_figures import compute_event_figures
from fleet_timeline import Measurements
from host_run import SUMMARY_NAME
from period_figures import compute_figures, compute_latencies, compute_rates
from processes import JsonObject

FAILURE_COUNTS = ("violation_count", "unresolved_count", "error_count")
OTHER_COUNTS = ("aborted_count", "shed_count", "surviving_part_count", "verified_part_count")
TABLE_ROWS = """
    is_valid offered_parts_per_second parts_per_second worst_window_parts_per_second shed_count
    publish_p50_ms publish_p99_ms publish_p999_ms publish_worst_window_p99_ms
    shared_table_publish_p99_ms affected_publish_p99_ms resolve_p50_ms resolve_p99_ms
    affected_table_resolve_max_ms merge_p99_ms bare_put_p50_ms bare_put_p99_ms
    publish_p99_over_bare_put generator_lag_p99_ms dollars_per_million_parts_without_reads
    cross_zone_dollars_per_million_parts node_cpu_us_per_part uploaded_bytes_per_part
    forwarded_operations_per_part peak_node_resident_mib store_writes_per_second
    store_reads_per_second seal_count leader_change_count unhealthy_sample_count
    first_commit_p50_ms first_commit_max_ms uncommitted_table_count full_rate_after_start_s
    p99_300_ms_after_start_s usual_p99_after_start_s usual_p99_after_end_s is_recovered
"""


def merge_directories(directories: list[Path]) -> JsonObject:
    """A host without a summary becomes an error of the report."""
    paths = [path for directory in directories for path in directory.glob(SUMMARY_NAME)]
    summaries = [json.loads(lzma.decompress(path.read_bytes())) for path in paths]
    if not summaries:
        raise SystemExit(f"none of the {len(directories)} directories has a {SUMMARY_NAME}")
    first = summaries[0]
    timeline = [Measurements() for _ in first["seconds"]]
    for summary in summaries:
        for second, encoded in zip(timeline, summary["seconds"], strict=True):
            second.add_json(encoded)
    generators = [summary["generator"] for summary in summaries if "generator" in summary]
    report: JsonObject = {"node_count": first["node_count"]}
    for name in FAILURE_COUNTS + OTHER_COUNTS:
        report[name] = sum(generator[name] for generator in generators)
    report["violations"] = [each for generator in generators for each in generator["violations"]]
    missing_hosts = set(range(first["host_count"])) - {each["host_index"] for each in summaries}
    report["errors"] = [f"host {index} has no summary" for index in sorted(missing_hosts)]
    report["errors"] += [error for summary in summaries for error in summary["errors"]]
    report["healthy"] = compute_figures(summaries, timeline, range(first["healthy_duration_s"]))
    report["events"] = [
        compute_event_figures(index, summaries, timeline, report["healthy"])
        for index in range(len(first["events"]))
    ]
    report["backlog"] = compute_backlog(summaries, timeline)
    report["backlog_trend"] = compute_backlog_trend(report["backlog"])
    report["timeline"] = [
        {"second": index} | compute_rates(second, 1) | compute_latencies(second)
        for index, second in enumerate(timeline)
    ]
    return report


def format_cell(value: object) -> str:
    if isinstance(value, float) and value >= 100:
        return f"{value:.0f}"
    return "-" if value is None else str(value)


def format_rows(title: str, figures_by_name: JsonObject) -> list[str]:
    rows = [(title, list(figures)) for figures in list(figures_by_name.values())[:1]]
    rows += [(name, list(figures.values())) for name, figures in figures_by_name.items()]
    return [f"{name:40}" + "".join(f"{format_cell(c):>12}" for c in cells) for name, cells in rows]


def format_table(report: JsonObject) -> str:
    columns = [report["healthy"] | {"name": "healthy"}]
    columns += [event | event["during"] for event in report["events"]]
    lines = [
        f"{name:40}" + "".join(f"{format_cell(column.get(name)):>16}" for column in columns)
        for name in ("name", *TABLE_ROWS.split())
        if any(name in column for column in columns)
    ]
    lines += format_rows("stage", report["healthy"]["stages"])
    machines = report["healthy"]["machines"]
    lines += format_rows("by machine", machines["rows"])
    lines += [f"{name}: {machines[name]}" for name in ("means_ms", "slowest_publishes")]
    lines += format_backlog(report["backlog"])
    lines.append(f"backlog_trend: {report['backlog_trend']}")
    lines += [f"{name}: {report['healthy'].get(name)}" for name in ("node_hosts", "store_hosts")]
    lines.append(", ".join(f"{name} {report[name]}" for name in FAILURE_COUNTS + OTHER_COUNTS))
    return "\n".join(lines + report["errors"])


def print_report(directories: list[Path]) -> int:
    """Returns the exit code."""
    report = merge_directories(directories)
    print(json.dumps(report))
    print(format_table(report), file=sys.stderr)
    return int(any(report[name] for name in (*FAILURE_COUNTS, "errors")))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="one for each host")
    return print_report(parser.parse_args().directories)


if __name__ == "__main__":
    sys.exit(main())
