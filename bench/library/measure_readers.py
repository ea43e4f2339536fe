#!/usr/bin/python3
"""Measures the change feed and listings with one process for each embedded node.

Each node publishes 133 parts/s, a tenth of them into one shared table. The nodes first only
publish, then also follow that table, and then list it each second.
"""

import argparse
import contextlib
import json
import os
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

BINARY_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"
WARMUP_MS = 8000
MARGIN_MS = 3000  # The nodes do not end at the same time.


@contextlib.contextmanager
def run_emulator() -> Iterator[dict[str, str]]:
    """Yields the environment of a pool on a new emulator."""
    command = [
        str(BINARY_DIRECTORY / "deed-emulator"),
        "--listen",
        "127.0.0.1:0",
        "--latency",
        "s3",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as emulator:
        try:
            assert emulator.stdout is not None
            yield os.environ | {
                "AWS_ENDPOINT_URL": emulator.stdout.readline().split('"')[3],
                "AWS_REGION": "us-east-1",
                "AWS_EC2_METADATA_DISABLED": "true",
                "AWS_ACCESS_KEY_ID": "deed-access-key",
                "AWS_SECRET_ACCESS_KEY": "deed-secret-key",
                "DEED_POOL": "s3://deed/pool",
            }
        finally:
            emulator.terminate()


def run_nodes(options: argparse.Namespace, flags: list[str]) -> list[Any]:
    """Returns the report of each node."""
    program = str(BINARY_DIRECTORY / "deed-library-bench")
    with run_emulator() as environment:
        fill = [program, "publish", f"--parts={options.parts}", "--part-bytes=1024"]
        subprocess.run(fill, env=environment, check=True, stdout=subprocess.DEVNULL)
        command = [program, "reader", f"--duration={options.duration}", *flags]
        nodes = [
            subprocess.Popen(
                [*command, f"--server-id=node-{index}"], env=environment, stdout=subprocess.PIPE
            )
            for index in range(options.nodes)
        ]
        outputs = [node.communicate()[0] for node in nodes]
    return [json.loads(output) for output in outputs]


def format_percentiles(values_ms: Iterable[float]) -> str:
    values_ms = sorted(values_ms)
    p50, p99 = (values_ms[int(fraction * len(values_ms))] for fraction in (0.5, 0.99))
    return f"{p50:.1f} / {p99:.1f} ms of {len(values_ms)}"


def print_figures(reports: list[Any], min_part_count: int) -> None:
    start_ms = max(report["publishes"][0][1] for report in reports) + WARMUP_MS
    end_ms = min(report["publishes"][-1][1] for report in reports) - MARGIN_MS

    def select_rows(key: str, time_index: int) -> list[Any]:
        rows = (row for report in reports for row in report[key])
        return [row for row in rows if start_ms <= row[time_index] < end_ms]

    publishes = select_rows("publishes", 1)
    print("  publish:", format_percentiles(end - start for _, start, end, _ in publishes))
    if reports[0]["changes"]:
        arrivals = [dict(report["changes"]) for report in reports]
        delays_ms = (
            max(0, arrival_times[operation_id] - end)
            for operation_id, _, end, is_shared in publishes
            for arrival_times in arrivals
            if is_shared
        )
        print("  change:", format_percentiles(delays_ms))
    if listings := select_rows("listings", 0):
        assert all(part_count >= min_part_count for _, _, part_count in listings)
        print("  listing:", format_percentiles(end - start for start, end, _ in listings))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--parts", type=int, default=50_000, help="of the shared table")
    parser.add_argument("--duration", type=int, default=30, help="seconds of each run")
    options = parser.parse_args()
    for flags in ("", "--reads-changes", "--lists-parts"):
        print(flags or "publishes only", flush=True)
        print_figures(run_nodes(options, flags.split()), options.parts)


if __name__ == "__main__":
    main()
