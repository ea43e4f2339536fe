#!/usr/bin/python3
"""Measures a pool under steady churn: space, backlog, round time, memory and collector requests.

Prints one JSON object. DIR keeps the logs, the benchmark's report and samples.jsonl. Other options,
such as --pack-threshold, go to `deed cluster up`.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_ROOT = WORKLOAD_DIRECTORY.parents[1]
sys.path += [str(REPOSITORY_ROOT / "scripts")]

from local_cluster import LocalCluster  # noqa: E402
from processes import JsonObject, NodeProcess  # noqa: E402

SAMPLE_INTERVAL_S = 3
WINDOW_COUNT = 4
COLD_PARTS_PER_SECOND = 2000
STATUS_FIELDS = (
    "round_duration_ms",
    "backlog_object_count",
    "live_object_count",
    "logical_bytes",
    "reclaimable_bytes",
)
REPORT_FIELDS = (
    "parts_per_second",
    "publish_p50_ms",
    "publish_p99_ms",
    "small_publish_p99_ms",
    "large_publish_p50_ms",
    "read_p50_ms",
    "store_puts_per_part",
    "dollars_per_million_parts",
    "violation_count",
)


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--rate", type=float, default=800, help="parts per second")
    parser.add_argument("--warmup", type=float, default=180, help="seconds until a steady state")
    parser.add_argument("--duration", type=float, default=600, help="seconds")
    parser.add_argument("--cold-parts", type=int, default=0, help="written first, never removed")
    parser.add_argument("--workload", type=Path, default=WORKLOAD_DIRECTORY / "steady_churn.json")
    parser.add_argument("--gc-interval", type=float, default=4, help="seconds")
    parser.add_argument("--gc-retention", type=float, default=60, help="seconds")
    parser.add_argument("--receipt-retention", type=float, default=60, help="seconds")
    parser.add_argument("--bin-dir", type=Path, default=REPOSITORY_ROOT / "build/release/bin")
    return parser.parse_known_args()


def get_resident_mib(node: NodeProcess) -> float:
    status = Path(f"/proc/{node.description['pid']}/status").read_text()
    return int(re.findall(r"VmRSS:\s*(\d+)", status)[0]) / 1024


def take_sample(cluster: LocalCluster) -> dict[str, float]:
    status = cluster.run_on_pool("gc", "status")
    resident_mib = [get_resident_mib(node) for node in cluster.nodes]
    return {field: status[field] for field in STATUS_FIELDS} | {
        "stored_bytes": cluster.get_store_statistics()["stored_bytes"],
        "mean_node_mib": statistics.mean(resident_mib),
        "max_node_mib": max(resident_mib),
    }


def run_churn(cluster: LocalCluster, options: argparse.Namespace) -> list[dict[str, float]]:
    """Writes report.json, and returns the samples after the warmup."""
    command = [str(cluster.deed_path), "bench", "--json", f"--dir={cluster.directory}"]
    command += [f"--{name}={vars(options)[name]}" for name in ("rate", "warmup", "duration")]
    command += [f"--workload={options.workload}", "--verify-parts=2000"]
    samples = []
    with (
        (cluster.directory / "report.json").open("wb") as report_file,
        (cluster.directory / "samples.jsonl").open("w", buffering=1) as sample_file,
        subprocess.Popen(command, env=cluster.environment, stdout=report_file) as bench,
    ):
        start_time = time.monotonic() + options.warmup
        while (time_s := time.monotonic() - start_time) < options.duration and not bench.poll():
            sample = {"time_s": time_s} | take_sample(cluster)
            print(json.dumps(sample), file=sample_file)
            if time_s >= 0:
                samples.append(sample)
            time.sleep(SAMPLE_INTERVAL_S)
    if bench.returncode != 0:
        raise RuntimeError(f"deed bench exited {bench.returncode}; see {report_file.name}")
    return samples


def summarize_window(samples: list[dict[str, float]], retained_bytes: float) -> dict[str, float]:
    means = {field: statistics.mean(sample[field] for sample in samples) for field in samples[0]}
    space_ratio = means["stored_bytes"] / (means["logical_bytes"] + retained_bytes)
    return {field: round(mean) for field, mean in means.items()} | {
        "stored_per_live_and_retained": round(space_ratio, 3)
    }


def summarize_run(
    samples: list[dict[str, float]], report: JsonObject, options: argparse.Namespace
) -> JsonObject:
    counters = report["counters"]
    # In a steady state, bytes are removed as fast as they are written, and a merge rewrites each
    # byte once. Large parts are not merged, so this is too high for a workload that has them.
    retained_bytes = options.gc_retention * 2 * report["bytes_per_second"]
    bounds = [len(samples) * index // WINDOW_COUNT for index in range(WINDOW_COUNT + 1)]
    part_count = report["parts_per_second"] * options.duration
    return {field: report[field] for field in REPORT_FIELDS} | {
        "collector_requests_per_part": counters.get("gc.store_requests", 0) / part_count,
        "deduplicated_blob_count": counters.get("data.blobs_deduplicated", 0),
        "repacked_bytes": counters.get("repack.copied_bytes", 0),
        "retained_bytes": round(retained_bytes),
        "windows": [
            summarize_window(samples[start:end], retained_bytes)
            for start, end in zip(bounds, bounds[1:], strict=False)
        ],
    }


def main() -> None:
    options, cluster_arguments = parse_arguments()
    for name in ("nodes", "gc_interval", "gc_retention", "receipt_retention"):
        cluster_arguments.append(f"--{name.replace('_', '-')}={vars(options)[name]}")
    directory = options.dir.resolve()
    cluster = LocalCluster(options.bin_dir.resolve() / "deed", directory)
    try:
        cluster.start(["--in-memory", *cluster_arguments])
        if options.cold_parts:
            cluster.run_deed(
                "bench",
                f"--dir={directory}",
                f"--workload={WORKLOAD_DIRECTORY / 'cold_data.json'}",
                f"--rate={COLD_PARTS_PER_SECOND}",
                f"--duration={options.cold_parts / COLD_PARTS_PER_SECOND}",
                "--verify-parts=100",
            )
        samples = run_churn(cluster, options)
    finally:
        cluster.stop()
    report = json.loads((directory / "report.json").read_text())
    print(json.dumps(summarize_run(samples, report, options), indent=1))


if __name__ == "__main__":
    main()
