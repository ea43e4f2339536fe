"""The cases in which nothing fails, but the load is uneven or too high."""

import collections
import os
from functools import partial

from recovery_cluster import Json
from recovery_run import ONE_TABLE, SMALL_PARTS, Case, Measurement, Run


def start_hot_table(run: Run) -> list[Measurement]:
    run.cluster.start_nodes(12)
    run.start_main_load(SMALL_PARTS, run.get_fleet_rate(40), 14, warmup_s=15)
    run.start_load("hot", ONE_TABLE, 16000 * run.rate_factor, 0)
    run.finish_loads()
    return [Measurement(f"{name}_p99_ms", run.get_p99(0, 14, name), 1000) for name in run.loads]


def list_split_table(run: Run) -> list[Measurement]:
    """One leader could serve this split table. `--node-argument=--max-shards=1` is the control."""
    run.cluster.node_arguments.append("--split-load=600")
    run.cluster.start_nodes(12)
    workload = ONE_TABLE | {"listings_per_second": 20, "race_fraction": 0.05}
    workload |= {"overwrite_fraction": 0.05, "read_back_fraction": 0.3}
    run.start_main_load(workload, 2000 * run.rate_factor, 15, warmup_s=5)
    run.finish_loads()
    return [
        Measurement(name, round(run.loads["main"].report[name]), 500)
        for name in ("publish_p99_ms", "merge_p99_ms", "list_p99_ms")
    ]


def send_synchronized_bursts(run: Run) -> list[Measurement]:
    """The parts of each 2 s arrive within 0.1 s."""
    run.cluster.start_nodes(12)
    changes = []
    for start_s in range(20, 34, 2):
        changes += ["--rate-change", str(start_s), "0.1", "20"]
        changes += ["--rate-change", f"{start_s}.1", "1.9", "0.01"]
    run.start_main_load(SMALL_PARTS, run.get_fleet_rate(), 16, *changes)
    run.finish_loads()
    return [Measurement("publish_p99_ms", run.get_p99(0, 14), 600)]


def overwrite_required_part(run: Run) -> list[Measurement]:
    """Every insert of one table requires one part, which is overwritten twice a second."""
    run.cluster.start_nodes(12)
    workload = ONE_TABLE | {"guarded_insert_fraction": 1, "schema_changes_per_second": 2}
    run.start_main_load(workload, run.get_fleet_rate(), 10, "--threads=4", warmup_s=5)
    run.finish_loads()
    return [Measurement("publish_p99_ms", run.get_p99(0, 10), 1000)]


def write_rare_tables(run: Run) -> list[Measurement]:
    """Each of 100,000 tables gets a part every two minutes."""
    run.cluster.start_nodes(12)
    workload = SMALL_PARTS | {"tables_per_node": 100_000 // len(run.cluster.nodes)}
    workload |= {"table_zipf_exponent": 0, "shared_table_fraction": 0, "merge_source_count": 0}
    rate = 800 * run.rate_factor
    run.start_main_load(workload, rate, 40, warmup_s=5)
    run.finish_loads()
    print(f"store requests per part: {run.get_mean_rate('store', 30, 40) / rate:.1f}")
    return [Measurement("publish_p99_ms", run.get_p99(0, 40), 400)]


def add_other_load(run: Run, workload: Json, rate: float) -> list[Measurement]:
    """Runs `workload` beside small parts."""
    run.cluster.start_nodes(12)
    run.start_main_load(SMALL_PARTS, run.get_fleet_rate(60), 12)
    run.start_load("other", workload, rate * run.rate_factor, 0, "--threads=3")
    run.finish_loads()
    return [
        Measurement("small_publish_p99_ms", run.get_p99(2, 12), 300),
        Measurement("other_publish_p99_ms", run.get_p99(2, 12, "other"), 1500),
    ]


def overload_nodes(run: Run, factor: int) -> list[Measurement]:
    """For 5 s, the nodes get `factor` * 3,000 parts/s. Their one core serves 3,000 to 4,400."""
    *other_cores, node_core = sorted(os.sched_getaffinity(0))
    run.cluster.node_cores = [node_core]
    run.cluster.start_nodes(3)
    os.sched_setaffinity(0, other_cores)
    change = ("--rate-change", "10", "5", str(3 * factor), "--threads=4")
    run.start_main_load(SMALL_PARTS, 1000, 40, *change, warmup_s=10)
    run.finish_loads()
    commit_counts = collections.Counter(
        int(publish.start_s + publish.latency_ms / 1000) for publish in run.loads["main"].publishes
    )
    print("commits in each second:", *(commit_counts[second] for second in range(40)))
    # The backlog drains at the spare rate of 2,000 parts/s, but new calls need not wait for it.
    return [Measurement("recovery_s", run.get_recovery_s(5, max_p99_ms=600), 3)]


WIDE_PARTS = {"part_median_bytes": 200_000, "part_p99_bytes": 400_000, "files_per_part": 2000}
LARGE_PARTS = {"large_part_fraction": 1, "lifetime_s": 2}
MANY_READS = {"listings_per_second": 400, "read_back_fraction": 1, "merge_source_count": 0}

LOAD_CASES: dict[str, Case] = {
    "sudden_hot_table": start_hot_table,
    "split_table_with_listings": list_split_table,
    "synchronized_bursts": send_synchronized_bursts,
    "hot_key": overwrite_required_part,
    "rare_tables": write_rare_tables,
    "wide_parts": partial(add_other_load, workload=WIDE_PARTS, rate=120),
    "large_parts": partial(add_other_load, workload=LARGE_PARTS, rate=20),
    "read_storm": partial(add_other_load, workload=ONE_TABLE | MANY_READS, rate=1500),
    "overload_2x": partial(overload_nodes, factor=2),
    "overload_10x": partial(overload_nodes, factor=10),
}
