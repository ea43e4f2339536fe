"""The figures of one period of a run. bench/README.md describes them."""

import statistics

from fleet_timeline import STAGE_PREFIX, Measurements, sum_measurements
from machine_figures import compute_machine_figures
from processes import JsonObject

QUANTILES = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1.0}
DOLLARS_PER_MILLION = {"PUT": 5, "LIST": 5, "GET": 0.4, "HEAD": 0.4, "DELETE": 0}
DOLLARS_PER_CROSS_ZONE_GB = 0.02
# For a million of each unit that the nodes count. The sent bytes are stored for about 15 minutes.
ZONAL_DOLLARS_PER_MILLION = {
    "store.zonal_puts": 1.13,
    "store.zonal_gets": 0.03,
    "store.zonal_bytes_sent": (0.0032 + 0.11 * 15 / (30 * 24 * 60)) / 1000,
    "store.zonal_bytes_received": 0.0006 / 1000,
}
WINDOW_S = 5
MAX_VALID_LAG_MS = 50  # As in `deed bench`.

# Each figure is the sum of these counts, divided by the seconds, by the parts, or by nothing.
RATES = {
    "offered_parts_per_second": ["generator.offered_part_count"],
    "parts_per_second": ["generator.committed_part_count"],
    "store_writes_per_second": ["emulator.PUT", "emulator.delete_key_count"],
    "store_reads_per_second": ["emulator.GET", "emulator.HEAD", "emulator.LIST"],
    "deleted_objects_per_second": ["emulator.deleted_object_count"],
}
COSTS_PER_PART = {
    "node_cpu_us_per_part": "node.cpu_us",
    "store_puts_per_part": "emulator.PUT",
    "uploaded_bytes_per_part": "emulator.uploaded_bytes",
    "zonal_uploaded_bytes_per_part": "store.zonal_bytes_sent",
    "cross_zone_bytes_per_part": "peer.cross_zone_bytes",
    "forwarded_operations_per_part": "node.operations_forwarded",
}
TOTALS = {
    "shed_count": "generator.shed_count",
    "seal_count": "log.seals_created",
    "leader_change_count": "node.terms_bound",
    "unhealthy_sample_count": "node.unhealthy_samples",
}


def divide_figures(numerator: float | None, denominator: float | None) -> float | None:
    """Returns None unless both were measured and are not zero."""
    return round(numerator / denominator, 3) if numerator and denominator else None


def list_windows(seconds: list[Measurements]) -> list[Measurements]:
    """A window starts at each second. A shorter period is one window."""
    starts = range(max(len(seconds) - WINDOW_S, 0) + 1)
    return [sum_measurements(seconds[start : start + WINDOW_S]) for start in starts]


def compute_latencies(total: Measurements) -> JsonObject:
    figures: JsonObject = {
        f"{kind}_{name}_ms": total.get_quantile_ms(kind, quantile)
        for kind in sorted({"publish", *total.histograms})
        if not kind.startswith(STAGE_PREFIX)
        for name, quantile in QUANTILES.items()
    }
    for name in ("p50", "p99"):
        figures[f"publish_{name}_over_bare_put"] = divide_figures(
            figures[f"publish_{name}_ms"], figures.get(f"bare_put_{name}_ms")
        )
    return figures


def compute_stages(total: Measurements, duration_s: int) -> JsonObject:
    """A quantile is the end of a node's bucket, so it is up to 14% too high."""
    return {
        name.removeprefix(STAGE_PREFIX): {"per_second": round(histogram.total() / duration_s, 1)}
        | {f"{label}_ms": total.get_quantile_ms(name, value) for label, value in QUANTILES.items()}
        for name, histogram in sorted(total.histograms.items())
        if name.startswith(STAGE_PREFIX)
    }


def compute_rates(total: Measurements, duration_s: int) -> JsonObject:
    return {
        name: round(sum(total.counts[term] for term in terms) / duration_s, 1)
        for name, terms in RATES.items()
    }


def compute_costs(total: Measurements) -> JsonObject:
    counts = total.counts
    dollars = sum(  # S3 does not bill a request that it answers with a 5xx status.
        price * (counts[f"emulator.{name}"] - counts[f"emulator.server_errors.{name}"])
        for name, price in DOLLARS_PER_MILLION.items()
    )
    dollars += sum(price * counts[name] for name, price in ZONAL_DOLLARS_PER_MILLION.items())
    read_count = max(0, counts["data.client_read_requests"] - counts["zonal.byte_reads"])
    read_dollars = read_count * DOLLARS_PER_MILLION["GET"]
    transfer_dollars = counts["peer.cross_zone_bytes"] * 1e6 / 1e9 * DOLLARS_PER_CROSS_ZONE_GB
    totals: dict[str, float] = {name: counts[term] for name, term in COSTS_PER_PART.items()}
    totals["dollars_per_million_parts"] = dollars
    totals["dollars_per_million_parts_without_reads"] = dollars - read_dollars
    totals["cross_zone_dollars_per_million_parts"] = transfer_dollars
    part_count = counts["generator.committed_part_count"]
    return {name: divide_figures(value, part_count) for name, value in totals.items()}


def compute_host_usage(summaries: list[JsonObject], period: range) -> JsonObject:
    """Returns the median and the greatest of the hosts' means."""
    usage: JsonObject = {"core_count": min(summary["core_count"] for summary in summaries)}
    for name, term in (
        ("busy_cores", "host.cpu_us"),
        ("stolen_cores", "host.stolen_cpu_us"),
        ("received_mb_per_second", "host.received_bytes"),
        ("sent_mb_per_second", "host.sent_bytes"),
    ):
        means = [
            statistics.fmean(summary["seconds"][index]["counts"].get(term, 0) for index in period)
            / 1e6
            for summary in summaries
        ]
        usage[name] = {"median": round(statistics.median(means), 2), "max": round(max(means), 2)}
    return usage


def has_all_generators(summaries: list[JsonObject]) -> bool:
    return bool(
        sum("scopes" in summary for summary in summaries) == summaries[0]["node_host_count"]
    )


def compute_figures(
    summaries: list[JsonObject], timeline: list[Measurements], period: range
) -> JsonObject:
    seconds = timeline[period.start : period.stop]
    total = sum_measurements(seconds)
    figures = compute_rates(total, len(period)) | compute_latencies(total) | compute_costs(total)
    figures |= {name: total.counts[term] for name, term in TOTALS.items()}
    figures["is_valid"] = (
        has_all_generators(summaries)
        and (figures.get("generator_lag_p99_ms") or 0) <= MAX_VALID_LAG_MS
    )
    p99s_ms = [window.get_quantile_ms("publish", 0.99) for window in list_windows(seconds)]
    figures["publish_window_p99_ms"] = p99s_ms
    figures["publish_worst_window_p99_ms"] = max(filter(None, p99s_ms), default=None)
    figures["stages"] = compute_stages(total, len(period))
    figures["machines"] = compute_machine_figures(summaries, total, period)
    figures["peak_node_resident_mib"] = total.peaks["node.resident_bytes"] >> 20
    for role in {summary["role"] for summary in summaries}:
        hosts = [summary for summary in summaries if summary["role"] == role]
        figures[f"{role}_hosts"] = compute_host_usage(hosts, period)
    return figures | {"counters": dict(sorted(total.counts.items())), "peaks": total.peaks}
