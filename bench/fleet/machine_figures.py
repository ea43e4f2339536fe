"""Where the time of a period went, by machine. bench/README.md describes the figures."""

import statistics
from collections import Counter

from fleet_timeline import HISTOGRAM_BASE, STAGE_PREFIX, Measurements
from processes import JsonObject

# The machines are sorted by each figure. These are the positions that a row shows.
RANKS = {"best": 0.0, "half": 0.5, "90%": 0.9, "last": 1.0}
# The whole publish, its phases, and a plain write for comparison.
LATENCY_NAMES = (
    "publish",
    *(
        STAGE_PREFIX + stage
        for stage in (
            "publish.receive",
            "request.admission",
            "peer.transit",
            "operation.pack",
            "log.commit_wait",
            "log.segment_durable",
            "store.log_put",
        )
    ),
    "bare_put",
)
# Each is a count for each second, in millions.
USAGE_TERMS = {
    "node_cores": "node.cpu_us",
    "generator_cores": "generator.cpu_us",
    "stolen_cores": "host.stolen_cpu_us",
    "busy_cores": "host.cpu_us",
    "sent_mb_per_second": "host.sent_bytes",
}
SLOW_QUANTILE = 0.99


def sum_period(summary: JsonObject, period: range) -> Measurements:
    total = Measurements()
    for index in period:
        total.add_json(summary["seconds"][index])
    return total


def select_ranks(values: list[float | None]) -> JsonObject:
    """Returns an empty object if no machine has a value."""
    known = sorted(value for value in values if value is not None)
    return {
        name: round(known[int(rank * (len(known) - 1))], 2) for name, rank in RANKS.items() if known
    }


def count_above(total: Measurements, name: str, limit_ms: float) -> int:
    buckets = total.histograms.get(name, Counter())
    return sum(count for bucket, count in buckets.items() if HISTOGRAM_BASE**bucket > limit_ms)


def compute_thread_shares(machine: Measurements) -> tuple[float, float] | None:
    """Returns the shares of time in which a node's busiest thread ran, and waited for a core."""
    elapsed_us = machine.counts["node.elapsed_us"]
    if elapsed_us == 0:
        return None
    run_us, wait_us = machine.counts["node.thread_run_us"], machine.counts["node.thread_wait_us"]
    return run_us / elapsed_us, wait_us / elapsed_us


def compute_rows(machines: list[Measurements], duration_s: int) -> JsonObject:
    rows = {
        f"{name.removeprefix(STAGE_PREFIX)}_{label}_ms": select_ranks(
            [machine.get_quantile_ms(name, quantile) for machine in machines]
        )
        for name in LATENCY_NAMES
        for label, quantile in (("p50", 0.5), ("p99", 0.99))
    }
    shares = [pair for machine in machines if (pair := compute_thread_shares(machine))]
    rows["thread_running_share"] = select_ranks([running for running, _ in shares])
    rows["thread_runnable_share"] = select_ranks([runnable for _, runnable in shares])
    rows["thread_sleeping_share"] = select_ranks([1 - sum(pair) for pair in shares])
    for name, term in USAGE_TERMS.items():
        rows[name] = select_ranks([machine.counts[term] / duration_s / 1e6 for machine in machines])
    return {name: row for name, row in rows.items() if row}


def compute_slow_publishes(
    machines: list[Measurements], total: Measurements, duration_s: int
) -> JsonObject:
    """Returns the shares that the shared table and some machines have in the slowest 1%."""
    limit_ms = total.get_quantile_ms("publish", SLOW_QUANTILE) or 0
    counts = [count_above(machine, "publish", limit_ms) for machine in machines]
    if sum(counts) == 0:
        return {}
    stolen = [machine.counts["host.stolen_cpu_us"] / duration_s / 1e6 for machine in machines]
    third = sorted(zip(stolen, counts, strict=True))[-max(1, len(machines) // 3) :]
    shares = {
        "shared_table": count_above(total, "shared_table_publish", limit_ms),
        "worst_machine": max(counts),
        "most_stolen_third": sum(count for _, count in third),
    }
    return {f"{name}_share": round(count / sum(counts), 2) for name, count in shares.items()} | {
        "most_stolen_third_cores": round(statistics.fmean(cores for cores, _ in third), 2)
    }


def compute_machine_figures(
    summaries: list[JsonObject], total: Measurements, period: range
) -> JsonObject:
    """`total` is the sum of all hosts in `period`."""
    machines = [sum_period(summary, period) for summary in summaries if summary["role"] == "node"]
    return {
        "rows": compute_rows(machines, len(period)),
        "means_ms": {
            name.removeprefix(STAGE_PREFIX): total.get_mean_ms(name) for name in LATENCY_NAMES
        },
        "slowest_publishes": compute_slow_publishes(machines, total, len(period)),
    }
