"""The collector's backlog in each of its rounds. bench/README.md describes the figures."""

import itertools
import statistics

from fleet_timeline import Measurements, sum_measurements
from processes import JsonObject

# Of `deed gc status`. The gauge of each has the prefix.
STATUS_FIELDS = ("committed_round", "round_duration_ms", "live_object_count", "logical_bytes")
STATUS_PREFIX = "collector."


def sum_store_gauge(summaries: list[JsonObject], name: str) -> list[int]:
    """Returns the sum of all shards in each second. A missing sample repeats the shard's last."""
    series = [
        itertools.accumulate(
            (second["peaks"].get(name, 0) for second in summary["seconds"]),
            lambda previous, value: value or previous,
        )
        for summary in summaries
        if summary["role"] == "store"
    ]
    return [sum(values) for values in zip(*series, strict=True)]


def list_commit_seconds(timeline: list[Measurements]) -> list[int]:
    """Returns the seconds whose sample is the first to show a committed round."""
    rounds = [second.peaks[f"{STATUS_PREFIX}committed_round"] for second in timeline]
    seconds = [index for index, number in enumerate(rounds) if number]
    return [end for start, end in itertools.pairwise(seconds) if rounds[end] > rounds[start]]


def compute_backlog(summaries: list[JsonObject], timeline: list[Measurements]) -> list[JsonObject]:
    """Returns the means between each two commits, since deletions come in bursts."""
    object_counts = sum_store_gauge(summaries, "emulator.object_count")
    blob_counts = sum_store_gauge(summaries, "emulator.blob_count")
    stored_bytes = sum_store_gauge(summaries, "emulator.stored_bytes")
    seeded_overhead_bytes = sum(summary.get("seeded_overhead_bytes", 0) for summary in summaries)
    rows = []
    for start, end in itertools.pairwise(list_commit_seconds(timeline)):
        period = slice(start + 1, end + 1)
        counts = sum_measurements(timeline[period]).counts
        status = {
            name: [timeline[second].peaks[STATUS_PREFIX + name] for second in (start, end)]
            for name in STATUS_FIELDS
        }
        mean_bytes = statistics.fmean(stored_bytes[period]) - seeded_overhead_bytes
        deleted_count = counts["emulator.deleted_object_count"]
        uploaded_bytes = counts["emulator.uploaded_bytes"]
        totals = {
            "created_objects": object_counts[end] - object_counts[start] + deleted_count,
            "deleted_objects": deleted_count,
            "new_live_objects": status["live_object_count"][1] - status["live_object_count"][0],
            "net_blobs": blob_counts[end] - blob_counts[start],
            "created_mb": uploaded_bytes / 1e6,
            "deleted_mb": (uploaded_bytes - stored_bytes[end] + stored_bytes[start]) / 1e6,
            "new_live_mb": (status["logical_bytes"][1] - status["logical_bytes"][0]) / 1e6,
            "repacked_mb": counts["repack.copied_bytes"] / 1e6,
        }
        row = {
            "second": end,
            "round": status["committed_round"][1],
            "round_duration_s": status["round_duration_ms"][1] / 1000,
            "backlog_objects": round(
                statistics.fmean(object_counts[period])
                - statistics.fmean(status["live_object_count"])
            ),
            "backlog_mb": round((mean_bytes - statistics.fmean(status["logical_bytes"])) / 1e6),
        }
        rates = {f"{name}_per_second": total / (end - start) for name, total in totals.items()}
        rows.append(row | {name: round(rate, 1) for name, rate in rates.items()})
    return rows


def compute_backlog_trend(rows: list[JsonObject]) -> JsonObject:
    """Compares the slope of the backlog with the mean rates, in the last half of `rows`."""
    rows = rows[len(rows) // 2 :]
    if len(rows) < 2:
        return {}
    trend: JsonObject = {"first_round": rows[0]["round"]}
    seconds = [row["second"] for row in rows]
    durations_s = [end - start for start, end in itertools.pairwise(seconds)]
    for unit in ("objects", "mb"):
        backlogs = [row[f"backlog_{unit}"] for row in rows]
        slope = statistics.linear_regression(seconds, backlogs).slope
        trend[f"backlog_{unit}_per_second"] = round(slope, 1)
        for name in (f"created_{unit}_per_second", f"deleted_{unit}_per_second"):
            trend[name] = round(statistics.fmean([row[name] for row in rows[1:]], durations_s), 1)
    return trend


def format_backlog(rows: list[JsonObject]) -> list[str]:
    names = [name.replace("_per_second", "/s") for row in rows[:1] for name in row]
    lines = [names, *([str(value) for value in row.values()] for row in rows)] if rows else []
    return [
        "  ".join(cell.rjust(len(name)) for cell, name in zip(line, names, strict=True))
        for line in lines
    ]
