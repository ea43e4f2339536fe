#!/usr/bin/env python3
"""Plots reports of merge_results.py, and prints the SVG."""

import argparse
import json
import sys
from operator import itemgetter
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt  # type: ignore[import]

Json = dict[str, Any]

SERIES = {
    "publish_p50_ms": ("all tables, p50", "tab:blue", "--"),
    "publish_p99_ms": ("all tables, p99", "tab:blue", "-"),
    "shared_table_publish_p50_ms": ("shared table, p50", "tab:orange", "--"),
    "shared_table_publish_p99_ms": ("shared table, p99", "tab:orange", "-"),
}


def plot_latencies(axes: Any, records: list[Json], x_key: str, marker: str = "") -> None:
    for key, (label, color, line_style) in SERIES.items():
        points = [(record[x_key], record[key]) for record in records if record.get(key)]
        axes.plot(*zip(*points, strict=True), label=label, c=color, ls=line_style, marker=marker)
    axes.set_ylabel("publish latency (ms)")


def plot_load(latency_axes: Any, cost_axes: Any, reports: list[Json]) -> None:
    reports = sorted(map(itemgetter("healthy"), reports), key=itemgetter("parts_per_second"))
    plot_latencies(latency_axes, reports, "parts_per_second", marker="o")
    rates = [report["parts_per_second"] for report in reports]
    costs = [report["dollars_per_million_parts_without_reads"] for report in reports]
    cost_axes.plot(rates, costs, marker="o", c="tab:green")
    cost_axes.set(xlabel="parts per second", ylabel="$ per million parts", xlim=(0, None))


def plot_timeline(latency_axes: Any, rate_axes: Any, report: Json) -> None:
    seconds = report["timeline"]
    plot_latencies(latency_axes, seconds, "second")
    latency_axes.set_yscale("log")
    for name in ("parts", "store_writes", "store_reads"):
        rates = [second[f"{name}_per_second"] for second in seconds]
        rate_axes.plot(rates, label=name.replace("_", " "))
    for event in report["events"]:
        for axes in (latency_axes, rate_axes):
            axes.axvspan(event["start_s"], event["end_s"], color="gray", alpha=0.15)
        rate_axes.annotate(
            event["name"], (event["start_s"], 1.02), xycoords=("data", "axes fraction")
        )
    rate_axes.set(xlabel="time (s)", ylabel="per second")
    rate_axes.legend(frameon=False, ncols=2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["load", "timeline"], help="a timeline takes one report")
    parser.add_argument("reports", type=Path, nargs="+")
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in arguments.reports]
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "deed"})
    figure, (upper, lower) = plt.subplots(
        2, sharex=True, figsize=(8, 5.5), height_ratios=[2, 1], layout="constrained"
    )
    if arguments.kind == "load":
        plot_load(upper, lower, reports)
    else:
        plot_timeline(upper, lower, reports[0])
    upper.set_title(arguments.title)
    upper.legend(frameon=False, ncols=2)
    for axes in (upper, lower):
        axes.set_ylim(0 if axes.get_yscale() == "linear" else None, axes.get_ylim()[1] * 1.2)
        axes.grid(alpha=0.3)
    figure.savefig(sys.stdout.buffer, format="svg", metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
