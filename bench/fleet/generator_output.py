"""Reduces the files of `deed bench` to measurements by second.

Its times include the warm-up, because it changes its rate only during its own measurement.
"""

import json
from dataclasses import dataclass, field
from pathlib import Path

from fleet_events import GAP_S, Event
from fleet_timeline import Measurements
from processes import JsonObject

SHARED_TABLE = 0
COUNT_NAMES = ("offered_part", "committed_part", "shed", "retry", "failed_read")
HISTOGRAM_NAMES = ("merge", "bare_put", "generator_lag")
# An earlier publish could precede the event on a host whose clock differs.
MAX_CLOCK_SKEW_MS = 100


@dataclass
class EventScope:
    """The nodes that an event affects, and the tables that they led at its start."""

    event: Event
    nodes: set[int]
    tables: set[int]
    # By affected table, of the healthy callers' publishes, in ms from the start of the event.
    first_arrival_ms: dict[int, int] = field(default_factory=dict)
    first_commit_ms: dict[int, int] = field(default_factory=dict)

    def record_publish(self, table: int, start_ms: int, latency_ms: int | None) -> None:
        """`latency_ms` is None if the publish was aborted or got no outcome."""
        arrival_ms = start_ms - 1000 * self.event.start_s
        if arrival_ms >= MAX_CLOCK_SKEW_MS:
            store_minimum(self.first_arrival_ms, table, arrival_ms)
            if latency_ms is not None:
                store_minimum(self.first_commit_ms, table, arrival_ms + latency_ms)

    def encode_json(self) -> JsonObject:
        return {
            "nodes": sorted(self.nodes),
            "tables": sorted(self.tables),
            "first_arrival_ms": list(self.first_arrival_ms.items()),
            "first_commit_ms": list(self.first_commit_ms.items()),
        }


def store_minimum(minimums: dict[int, int], key: int, value: int) -> None:
    minimums[key] = min(minimums.get(key, value), value)


def import_timeline(path: Path, warmup_s: int, seconds: list[Measurements]) -> None:
    for record in map(json.loads, path.read_text().splitlines()):
        if record["second"] >= warmup_s:
            second = seconds[record["second"] - warmup_s]
            for name in COUNT_NAMES:
                second.counts[f"generator.{name}_count"] = record[f"{name}_count"]
            for name in HISTOGRAM_NAMES:
                second.histograms[name].update(dict(record[f"{name}_histogram"]))


def import_calls(
    kind: str, path: Path, warmup_s: int, scopes: list[EventScope], seconds: list[Measurements]
) -> None:
    """Only the histogram `affected_KIND` has the calls that were meant for an affected node."""
    scopes_by_second = {
        second: scope
        for scope in scopes
        for second in range(scope.event.start_s - GAP_S, scope.event.recovery_end_s)
    }
    for line in path.read_text().splitlines()[1:]:
        start_ms, latency_ms, table, node, latency_us, is_successful = map(int, line.split(","))
        start_ms -= 1000 * warmup_s
        if not 0 <= (second := start_ms // 1000) < len(seconds):
            continue
        names = [kind, f"shared_table_{kind}"] if table == SHARED_TABLE else [kind]
        scope = scopes_by_second.get(second)
        if scope and node in scope.nodes:
            names = [f"affected_{kind}"]
        elif scope and table in scope.tables:
            names.append(f"affected_table_{kind}")
            if kind == "publish":
                scope.record_publish(table, start_ms, latency_ms if is_successful else None)
        seconds[second].add_latency(names, latency_us / 1000)
