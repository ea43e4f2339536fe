"""Runs deedstore, SlateDB, Delta Lake and Lance on one emulator; see journal/peers.md."""

import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from peer_runs import PARTS_PER_SECOND, ROOT, Json, Peer, Worker, create_parts, summarize_events

BIN_DIRECTORY = ROOT / "build/release/bin"
WARMUP_S = 2
DRAIN_TIMEOUT_S = 4
REQUEST_DOLLARS_PER_MILLION = {"PUT": 5, "LIST": 5, "GET": 0.4, "HEAD": 0.4, "DELETE": 0}
# Flushes as soon as the previous flush ends, and defers all compaction beyond the run.
SLATEDB_SETTINGS = {"flush_interval": "1ms", "compactor_options": None, "l0_max_ssts": 10000}
# Small memtables shorten the log's replay when a writer reopens after an error.
SLATEDB_LATENCY_SETTINGS = SLATEDB_SETTINGS | {"l0_sst_size_bytes": 2 << 20}
PEERS = [
    Peer("slatedb", "slatedb"),
    Peer("slatedb-tuned", "slatedb", is_tuned=True, settings=SLATEDB_LATENCY_SETTINGS),
    Peer("delta", "delta", is_open_loop=False),
    Peer("delta-tuned", "delta", is_tuned=True),
    Peer("lance", "lance", is_open_loop=False),
    Peer("lance-tuned", "lance", is_tuned=True),
]
ANOMALIES = ("failed", "unfinished", "lost", "duplicated", "misreported")


class Emulator:
    def __init__(self, stack: ExitStack, latency_model: str) -> None:
        command = [f"{BIN_DIRECTORY}/deed-emulator", "--listen", "127.0.0.1:0"]
        process = subprocess.Popen([*command, "--latency", latency_model], stdout=subprocess.PIPE)
        stack.enter_context(process)
        stack.callback(process.terminate)
        assert process.stdout
        self.endpoint: str = json.loads(process.stdout.readline())["endpoint"]
        # Complete, so that no client finds the user's credentials, proxy or telemetry settings.
        self.environment = {
            "PATH": os.environ["PATH"],
            "AWS_ACCESS_KEY_ID": "deed-access-key",
            "AWS_SECRET_ACCESS_KEY": "deed-secret-key",
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ENDPOINT": self.endpoint,
            "AWS_ALLOW_HTTP": "true",
            "AWS_BUCKET": "deed",
            "AWS_EC2_METADATA_DISABLED": "true",
            "CLOUD_PROVIDER": "aws",
            "DEED_POOL": "s3://deed/deedstore",
            "DO_NOT_TRACK": "1",
            "PYTHONDONTWRITEBYTECODE": "1",
        }

    def set_faults(self, faults: Json) -> None:
        url, body = f"{self.endpoint}/_emulator/faults", json.dumps(faults).encode()
        urllib.request.urlopen(urllib.request.Request(url, body, method="PUT"), timeout=10).close()

    def get_request_counts(self, label: str) -> Json:
        """Omits the requests that got a 5xx status, which S3 does not bill."""
        url = f"{self.endpoint}/_emulator/stats?prefix={label}/"
        with urllib.request.urlopen(url, timeout=10) as response:
            statistics = json.load(response)
        errors = statistics["server_errors"]
        return {method: count - errors[method] for method, count in statistics["requests"].items()}

    def run_program(self, name: str, *arguments: object, check: bool = True) -> str:
        command = [str(argument) for argument in (BIN_DIRECTORY / name, *arguments)]
        return subprocess.run(
            command, env=self.environment, stdout=subprocess.PIPE, text=True, check=check
        ).stdout


def compute_cost(before: Json, after: Json, part_count: float) -> Json:
    counts = {kind: (after[kind] - before[kind]) / max(part_count, 1) for kind in after}
    dollars = sum(REQUEST_DOLLARS_PER_MILLION[kind] * count for kind, count in counts.items())
    return {"requests_per_part": sum(counts.values()), "dollars_per_million_parts": dollars}


def run_deed_bench(emulator: Emulator, directory: Path, case: str, *arguments: object) -> Json:
    workload = json.loads((ROOT / "bench/workloads/publish_only.json").read_text()) | {
        "tables_per_node": 1,
        "max_writers_per_table": 1,
        "shared_table_fraction": int(case == "shared"),
    }
    (directory / "workload.json").write_text(json.dumps(workload))
    options = ["--dir", directory, "--workload", directory / "workload.json", "--json", *arguments]
    report = json.loads(emulator.run_program("deed", "bench", *options, check=False))
    return {
        "parts_per_second": report["parts_per_second"],
        "p50_ms": report["publish_p50_ms"],
        "p99_ms": report["publish_p99_ms"],
        "failed": report["refused_count"] + report["aborted_count"] + report["error_count"],
        "unfinished": report["unresolved_count"] + report["shed_count"],
        # Any of these three is a violation for the history checker.
        **dict.fromkeys(("lost", "duplicated", "misreported"), report["violation_count"]),
    }


def assign_parts(peer: Peer, case: str, schedules: list[list[Json]]) -> list[tuple[str, Any]]:
    """Returns the table and the parts of each writer process."""
    if case != "shared":
        return [(f"{peer.label}/{index}", parts) for index, parts in enumerate(schedules)]
    if peer.system == "slatedb" and peer.is_tuned:  # Its writers fence each other, so use one.
        all_parts = [part for parts in schedules for part in parts]
        schedules = [sorted(all_parts, key=lambda part: float(part["offset_s"]))]
    return [(f"{peer.label}/shared", parts) for parts in schedules]


def run_fixed_rate(stack: ExitStack, case: str, options: argparse.Namespace) -> Iterator[Json]:
    """Runs all systems at the same time, each under its own key prefix."""
    emulator = Emulator(stack, "s3")
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    schedules = [create_parts(i, WARMUP_S + options.duration) for i in range(options.writers)]
    jobs = [(peer, *job) for peer in PEERS for job in assign_parts(peer, case, schedules)]
    tables = {table: peer for peer, table, _ in jobs}

    def start_worker(peer: Peer, table: str, action: str, parts: Any = None) -> Worker:
        return Worker(stack, emulator.environment, peer, table=table, action=action, parts=parts)

    creators = [start_worker(peer, table, "create") for table, peer in tables.items()]
    stack.callback(emulator.run_program, "deed", "cluster", "down", "--dir", directory)
    cluster_options = ["--nodes", options.writers, "--endpoint", emulator.endpoint]
    cluster_options += ["--pool", emulator.environment["DEED_POOL"], "--dir", directory]
    emulator.run_program("deed", "cluster", "up", *cluster_options)
    for creator in creators:
        creator.wait_for_exit()
    writers = [start_worker(peer, table, "write", parts) for peer, table, parts in jobs]
    for writer in writers:
        writer.wait_until_ready()

    load_start = time.time() + 0.5
    start, end = load_start + WARMUP_S, load_start + WARMUP_S + options.duration
    for writer in writers:
        writer.send_start_time(load_start)
    bench_options = ["--start-time-ms", int(load_start * 1000), "--warmup", WARMUP_S]
    bench_options += ["--duration", options.duration]
    executor = stack.enter_context(ThreadPoolExecutor())
    deed_report = executor.submit(run_deed_bench, emulator, directory, case, *bench_options)
    labels = ["deedstore", *(peer.label for peer in PEERS)]
    time.sleep(max(0, start - time.time()))
    if case == "brownout":
        emulator.set_faults(json.loads((ROOT / "bench/fleet/brownout.json").read_text()))
    before = {label: emulator.get_request_counts(label) for label in labels}
    time.sleep(max(0, end - time.time()))
    after = {label: emulator.get_request_counts(label) for label in labels}
    emulator.set_faults({})
    while time.time() < end + DRAIN_TIMEOUT_S and any(w.process.poll() is None for w in writers):
        time.sleep(0.05)
    for writer in writers:
        writer.process.kill()

    emulator.set_faults({"latency_multiplier": 0.01})  # Shortens the read-back.
    readers = {table: start_worker(peer, table, "read") for table, peer in tables.items()}
    scheduled = {p["name"]: load_start + p["offset_s"] for parts in schedules for p in parts}
    reports = {"deedstore": deed_report.result()}
    for peer in PEERS:
        events = [
            e
            for w, job in zip(writers, jobs, strict=True)
            if job[0] is peer
            for e in w.get_events()
        ]
        events += [e for t in tables if tables[t] is peer for e in readers[t].wait_for_exit()]
        reports[peer.label] = summarize_events(
            events, scheduled if peer.is_open_loop else {}, start, end
        )
    for label, report in reports.items():
        part_count = report["parts_per_second"] * options.duration
        yield {"system": label} | report | compute_cost(before[label], after[label], part_count)


def run_saturation(stack: ExitStack, options: argparse.Namespace) -> Iterator[Json]:
    """Runs one writer at a time on the express model, as fast as its callers can."""
    emulator = Emulator(stack, "express")
    settings = SLATEDB_SETTINGS | {"flush_interval": "10ms"}
    # A memtable larger than the run: only the write-ahead log is written.
    log_only = settings | {"l0_sst_size_bytes": 1 << 34, "max_unflushed_bytes": 1 << 35}
    variants = [
        (Peer("slatedb", "slatedb"), 10),
        (Peer("slatedb-tuned", "slatedb", is_tuned=True, settings=settings), 10),
        (Peer("slatedb-1key-wal", "slatedb", is_tuned=True, settings=log_only), 1),
    ]
    no_requests = emulator.get_request_counts("deedstore")

    def add_cost(label: str, report: Json, part_count: int) -> Json:
        cost = compute_cost(no_requests, emulator.get_request_counts(label), part_count)
        return {"system": label} | report | cost

    arguments = ["publish", "--parts", options.parts, "--concurrency", options.concurrency]
    report = json.loads(emulator.run_program("deed-library-bench", *arguments))
    yield add_cost("deedstore", report, options.parts)
    for peer, key_count in variants:
        parts = create_parts(0, options.parts / PARTS_PER_SECOND, key_count)
        request = {"action": "saturate", "parts": parts, "concurrency": options.concurrency}
        worker = Worker(stack, emulator.environment, peer, table=f"{peer.label}/0", **request)
        yield add_cost(peer.label, worker.wait_for_exit()[0], len(parts))


def format_row(row: Json) -> str:
    text = (
        "{system:16} {parts_per_second:5.0f} {p50_ms:4.0f} {p99_ms:5.0f} "
        "{requests_per_part:6.3f} {dollars_per_million_parts:6.2f} "
    ).format(**row)
    if "parts_per_cpu_second" not in row:
        return text + "/".join(str(row[name]) for name in ANOMALIES)
    text += f"{row['parts_per_cpu_second']:.0f}/CPU-s"
    if "binding_share" in row:
        text += f", {row['parts_per_cpu_second'] / (1 - row['binding_share']):.0f} without Node"
    return text


def main() -> None:
    cases = ["separate", "shared", "brownout", "express"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="*", choices=cases, default=cases)
    parser.add_argument("--writers", type=int, default=4)
    parser.add_argument("--duration", type=int, default=30, help="seconds of each fixed-rate case")
    parser.add_argument("--parts", type=int, default=20000, help="parts of the express case")
    parser.add_argument("--concurrency", type=int, default=512, help="callers of the express case")
    parser.add_argument("--json", action="store_true", help="print a JSON object for each row")
    options = parser.parse_args()
    if not options.json:
        print("system, parts/s, p50 ms, p99 ms, requests/part, $/million,", "/".join(ANOMALIES))
    for case in options.cases:
        with ExitStack() as stack:
            if case == "express":
                rows = list(run_saturation(stack, options))
            else:
                rows = list(run_fixed_rate(stack, case, options))
        if options.json:
            print(*(json.dumps({"case": case} | row) for row in rows), sep="\n", flush=True)
        else:
            print(f"[{case}]", *map(format_row, rows), sep="\n", flush=True)


if __name__ == "__main__":
    main()
