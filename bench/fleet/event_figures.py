"""The figures of an event: its own period, the failover, and the recovery."""

import statistics
from collections.abc import Iterable

from fleet_events import Event
from fleet_timeline import Measurements
from generator_output import SHARED_TABLE, store_minimum
from period_figures import WINDOW_S, compute_figures, divide_figures, list_windows
from processes import JsonObject

TARGET_P99_MS = 300
USUAL_P99_FACTOR = 1.5  # Times the healthy period's p99, or TARGET_P99_MS if that is lower.
FULL_RATE_FRACTION = 0.9
# The first commit of a table shows its failover time only if a publish arrived this early.
MAX_FIRST_ARRIVAL_MS = 500


def count_seconds_until_stable(results: Iterable[bool]) -> int | None:
    """Returns the index from which all results are true, or None if the last one is false."""
    values = list(results)
    index = max((index + 1 for index, value in enumerate(values) if not value), default=0)
    return index if index < len(values) else None


def meets_p99(second: Measurements, limit_ms: float) -> bool:
    p99_ms = second.get_quantile_ms("publish", 0.99)
    return p99_ms is not None and p99_ms <= limit_ms and not second.counts["generator.shed_count"]


def has_full_rate(second: Measurements) -> bool:
    offered_count = second.counts["generator.offered_part_count"]
    return second.counts["generator.committed_part_count"] >= FULL_RATE_FRACTION * offered_count > 0


def compute_recovery(event: Event, timeline: list[Measurements], healthy: JsonObject) -> JsonObject:
    during = timeline[event.start_s : event.end_s]
    after = timeline[event.end_s : event.recovery_end_s]
    usual_p99_ms = USUAL_P99_FACTOR * min(healthy["publish_p99_ms"] or 0, TARGET_P99_MS)
    return {
        "p99_300_ms_after_start_s": count_seconds_until_stable(
            meets_p99(second, TARGET_P99_MS) for second in during
        ),
        "usual_p99_after_start_s": count_seconds_until_stable(
            meets_p99(second, usual_p99_ms) for second in during
        ),
        "full_rate_after_start_s": count_seconds_until_stable(map(has_full_rate, during)),
        "usual_p99_after_end_s": count_seconds_until_stable(
            meets_p99(second, usual_p99_ms) for second in after
        ),
        "is_recovered": meets_p99(list_windows(after[-WINDOW_S:])[0], usual_p99_ms),
    }


def compute_failover(scopes: list[JsonObject]) -> JsonObject:
    """`scopes` has each generator's view of one event."""
    times_ms: dict[str, dict[int, int]] = {"first_arrival_ms": {}, "first_commit_ms": {}}
    for scope in scopes:
        for name, minimums in times_ms.items():
            for table, time_ms in scope[name]:
                store_minimum(minimums, table, time_ms)
    arrivals_ms, commits_ms = times_ms.values()
    tables = [table for table, time_ms in arrivals_ms.items() if time_ms <= MAX_FIRST_ARRIVAL_MS]
    delays_ms = [commits_ms[table] for table in tables if table in commits_ms]
    return {
        "affected_nodes": scopes[0]["nodes"],
        "affected_table_count": len(scopes[0]["tables"]),
        "affects_shared_table": SHARED_TABLE in scopes[0]["tables"],
        "timed_table_count": len(tables),
        "uncommitted_table_count": len(tables) - len(delays_ms),
        "first_commit_p50_ms": statistics.median(delays_ms) if delays_ms else None,
        "first_commit_max_ms": max(delays_ms, default=None),
    }


def compute_goodput(seconds: list[Measurements], healthy: JsonObject) -> JsonObject:
    """The best window stands for the capacity."""
    rates = [
        window.counts["generator.committed_part_count"] / min(WINDOW_S, len(seconds))
        for window in list_windows(seconds)
    ]
    backlog_count = sum(
        second.counts["generator.offered_part_count"]
        - second.counts["generator.committed_part_count"]
        - second.counts["generator.shed_count"]
        for second in seconds
    )
    spare_rate = max(max(rates) - healthy["parts_per_second"], 0)
    return {
        "worst_window_parts_per_second": min(rates),
        "best_window_parts_per_second": max(rates),
        "backlog_part_count": backlog_count,
        "backlog_drain_s": divide_figures(max(backlog_count, 0), spare_rate),
    }


def compute_store_load(
    event: Event, during: JsonObject, healthy: JsonObject, node_count: int
) -> JsonObject:
    figures = {
        f"store_{name}_over_limit": divide_figures(during[f"store_{name}"], limit)
        for name, limit in event.get_request_limits(node_count).items()
    }
    names = ("store_writes_per_second", "store_reads_per_second")
    extra_rate = sum(during[name] - healthy[name] for name in names)
    extra_count = round(extra_rate * (event.end_s - event.start_s) / node_count)
    return figures | {"extra_store_requests_per_node": extra_count}


def compute_event_figures(
    index: int, summaries: list[JsonObject], timeline: list[Measurements], healthy: JsonObject
) -> JsonObject:
    figures: JsonObject = dict(summaries[0]["events"][index])
    event = Event(**figures)
    figures["start_delay_ms"] = timeline[event.start_s].peaks["event.start_delay_ms"]
    during = compute_figures(summaries, timeline, range(event.start_s, event.end_s))
    final_period = range(event.end_s, event.recovery_end_s)[-WINDOW_S:]
    figures |= compute_recovery(event, timeline, healthy)
    figures |= compute_goodput(timeline[event.start_s : event.end_s], healthy)
    figures |= compute_store_load(event, during, healthy, summaries[0]["node_count"])
    if scopes := [summary["scopes"][index] for summary in summaries if "scopes" in summary]:
        figures |= compute_failover(scopes)
    return figures | {"during": during, "after": compute_figures(summaries, timeline, final_period)}
