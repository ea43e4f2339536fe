"""Several DuckDB processes write one table while some are killed. Then every row is checked.

The other cases measure queries.
"""

import argparse
import collections
import contextlib
import json
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from deed_processes import DEED, wait_until
from duckdb_process import DuckdbProcess, start_script
from duckdb_scans import measure_analytics, measure_cold_scans
from local_cluster import LocalCluster

AMBIGUOUS_FAULTS = (
    "reset_after_apply",
    "error_after_apply",
    "late_apply",
    "duplicate_apply",
    "drop_reply",
)
PAUSE_S = 4


class WriterGroup:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.children: list[subprocess.Popen[str]] = []
        self.record_paths: list[Path] = []

    def start_writer(self) -> subprocess.Popen[str]:
        env = self.cluster.description["env"]
        options = ", ".join(["TYPE deed", *self.arguments.attach_option])
        settings = vars(self.arguments) | {
            "attach_sql": f"ATTACH '{env['DEED_POOL']}' AS db ({options})",
            "process_index": len(self.record_paths),
        }
        self.record_paths.append(self.cluster.directory / f"writer-{len(self.record_paths)}.jsonl")
        with self.record_paths[-1].open("a") as output:
            self.children.append(
                start_script("duckdb_writer.py", [json.dumps(settings)], env, output)
            )
        return self.children[-1]

    def run_writers(self) -> None:
        """A killed writer is replaced. Every second fault is a pause instead."""
        for _ in range(self.arguments.process_count):
            self.start_writer()
        wait_until(
            lambda: all(path.stat().st_size for path in self.record_paths), "the writers attach"
        )
        end_time = time.monotonic() + self.arguments.duration_s
        for child in self.children:
            print(end_time, file=child.stdin, flush=True)
        interval_s = self.arguments.fault_interval_s
        is_kill = True
        while interval_s and time.monotonic() + interval_s < end_time:
            time.sleep(interval_s)
            victim = random.choice(self.children)
            assert victim.poll() is None, f"a writer exited with code {victim.returncode}"
            print(f"{'Killing' if is_kill else 'Pausing'} process {victim.pid}", file=sys.stderr)
            if is_kill:
                victim.kill()
                victim.wait()
                self.children.remove(victim)
                print(end_time, file=self.start_writer().stdin, flush=True)
            else:
                victim.send_signal(signal.SIGSTOP)
                time.sleep(PAUSE_S)
                victim.send_signal(signal.SIGCONT)
            is_kill = not is_kill
        exit_codes = [child.wait(self.arguments.duration_s + 300) for child in self.children]
        assert not any(exit_codes), f"the writers exited with codes {exit_codes}"

    def kill_writers(self) -> None:
        for child in self.children:
            child.kill()
            child.wait()

    def read_records(self) -> list[dict[str, Any]]:
        return [
            json.loads(line)
            for path in self.record_paths
            for line in path.read_text().splitlines()[1:]
        ]


def check_rows(database: DuckdbProcess, records: list[dict[str, Any]], row_count: int) -> int:
    """Returns the row count. Only a killed connection's last statement may have either outcome."""
    expected_states = {r["batch_id"]: r["state"] for r in records if r.get("is_committed")}
    last_records = {record["batch_id"]: record for record in records}
    rows = database.run_sql(
        "SELECT batch_id, min(state), max(state), count(*), sum(row_index) "
        "FROM db.events GROUP BY ALL"
    )
    for batch_id, state, *totals in rows:
        assert totals == [state, row_count, sum(range(row_count))], f"batch {batch_id} has {totals}"
        assert batch_id in last_records, f"no statement wrote batch {batch_id}"
    states = {row[0]: row[1] for row in rows}
    for batch_id, record in last_records.items():
        allowed_states = {expected_states.get(batch_id)}
        if "is_committed" not in record:
            allowed_states.add(record["state"])
        state = states.get(batch_id)
        assert state in allowed_states, (
            f"batch {batch_id} has state {state}, expected {allowed_states}"
        )
    return len(rows) * row_count


def summarize_statements(records: list[dict[str, Any]], duration_s: float) -> dict[str, Any]:
    summary = {}
    for verb in ("insert", "update", "delete"):
        results = [record for record in records if record.get("verb") == verb]
        if len(results) > 1:
            latencies_ms = statistics.quantiles(
                (r["latency_ms"] for r in results), n=100, method="inclusive"
            )
            commit_count = sum(result["is_committed"] for result in results)
            summary[verb] = {
                "commit_count": commit_count,
                "commits_per_second": round(commit_count / duration_s, 1),
                "p50_ms": round(latencies_ms[49]),
                "p99_ms": round(latencies_ms[98]),
                "errors": collections.Counter(
                    result["error"] for result in results if result["error"]
                ),
            }
    return summary


def run_workload(cluster: LocalCluster, arguments: argparse.Namespace) -> dict[str, Any]:
    with contextlib.ExitStack() as cleanup:
        database = cleanup.enter_context(
            contextlib.closing(DuckdbProcess(cluster.description["env"]))
        )
        database.attach_pool(*arguments.attach_option)
        database.run_sql(
            "CREATE TABLE db.events (batch_id BIGINT, row_index INT, state INT); DETACH db"
        )
        writers = WriterGroup(cluster, arguments)
        cleanup.callback(writers.kill_writers)
        fraction = arguments.ambiguous_fraction / len(AMBIGUOUS_FAULTS)
        cluster.set_store_faults([dict.fromkeys(AMBIGUOUS_FAULTS, fraction)])
        writers.run_writers()
        cluster.set_store_faults([])
        store = cluster.get_store_statistics()
        records = writers.read_records()
        database.attach_pool("READ_ONLY")
        totals = {
            "verified_row_count": check_rows(database, records, arguments.row_count),
            "part_count": database.run_sql(
                "SELECT count(DISTINCT __deed_part_index) FROM db.events"
            )[0][0],
            "store_requests": store["requests"],
            "deleted_object_count": store["deleted_object_count"],
        }
    return summarize_statements(records, arguments.duration_s) | totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    cases = {
        "writes": run_workload,
        "cold-scan": measure_cold_scans,
        "analytics": measure_analytics,
    }
    parser.add_argument("--case", choices=cases, default="writes")
    parser.add_argument("--part-count", type=int, default=1000, help="of cold-scan")
    parser.add_argument(
        "--size-gb", type=float, default=1, help="of analytics; needs twice that in TMPDIR"
    )
    parser.add_argument("--process-count", type=int, default=4)
    parser.add_argument("--connection-count", type=int, default=1, help="in each process")
    parser.add_argument("--row-count", type=int, default=1000, help="of each insert")
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--fault-interval-s", type=float, default=5, help="0: no kill or pause")
    parser.add_argument("--ambiguous-fraction", type=float, default=0, help="of the store's writes")
    parser.add_argument(
        "--change-fraction", type=float, default=0, help="of the statements: updates and deletes"
    )
    parser.add_argument("--attach-option", action="append", default=[])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(DEED), Path(directory) / "cluster")
        try:
            storage_options = [] if arguments.case == "analytics" else ["--in-memory"]
            cluster.start(["--nodes=1", "--latency=s3", *storage_options])
            cluster.nodes[0].stop()  # The DuckDB processes need no other node.
            print(json.dumps(cases[arguments.case](cluster, arguments), indent=2))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
