"""Measurements by second, in a form that adds up over seconds and over hosts."""

import contextlib
import math
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from processes import JsonObject

# Bucket n ends at HISTOGRAM_BASE ** n ms, as in the histograms of `deed bench`.
HISTOGRAM_BASE = 1.01
MIN_LATENCY_MS = 0.1
# A total named HISTOGRAM<=BOUND_US is the count of one bucket.
BUCKET_SEPARATOR = "<="
STAGE_PREFIX = "stage."


class Measurements:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.peaks: Counter[str] = Counter()
        self.histograms: defaultdict[str, Counter[int]] = defaultdict(Counter)

    def add_latency(self, names: Iterable[str], latency_ms: float, count: int = 1) -> None:
        bucket = math.ceil(math.log(max(latency_ms, MIN_LATENCY_MS), HISTOGRAM_BASE))
        for name in names:
            self.histograms[name][bucket] += count

    def add_increase(self, increase: Counter[str]) -> None:
        """Adds the increase of the totals of a Sample."""
        for name, count in increase.items():
            histogram_name, is_bucket, bound_us = name.partition(BUCKET_SEPARATOR)
            if is_bucket:
                self.add_latency([histogram_name], int(bound_us) / 1000, count)
            else:
                self.counts[name] += count

    def get_quantile_ms(self, name: str, quantile: float) -> float | None:
        """Returns the end of the bucket with the nearest rank, or None without samples."""
        histogram = self.histograms.get(name, Counter())
        rank = math.ceil(quantile * histogram.total())
        for bucket in sorted(histogram):
            rank -= histogram[bucket]
            if rank <= 0:
                return round(HISTOGRAM_BASE**bucket, 1)
        return None

    def get_mean_ms(self, name: str) -> float | None:
        histogram = self.histograms.get(name, Counter())
        sum_ms = sum(HISTOGRAM_BASE**bucket * count for bucket, count in histogram.items())
        return round(sum_ms / histogram.total(), 1) if histogram else None

    def encode_json(self) -> JsonObject:
        histograms = {name: sorted(counts.items()) for name, counts in self.histograms.items()}
        return {"counts": +self.counts, "peaks": +self.peaks, "histograms": histograms}

    def add_json(self, encoded: JsonObject) -> None:
        self.counts.update(encoded["counts"])
        self.peaks |= Counter(encoded["peaks"])
        for name, pairs in encoded["histograms"].items():
            self.histograms[name].update(dict(pairs))


def sum_measurements(terms: Iterable[Measurements]) -> Measurements:
    total = Measurements()
    for term in terms:
        total.add_json(term.encode_json())
    return total


class Sample(NamedTuple):
    source: int  # Such as a pid. The totals of a new source count from zero.
    totals: Mapping[str, int]
    gauges: Mapping[str, int]


class Timeline:
    """The seconds of the measurement on one host."""

    def __init__(self, start_time: float, duration_s: int) -> None:
        self.start_time = start_time  # Unix time.
        self.seconds = [Measurements() for _ in range(duration_s)]
        self.lock = threading.Lock()

    def get_time_s(self) -> float:
        return time.time() - self.start_time

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0, time_s - self.get_time_s()))

    def record_samples(self, read_samples: Callable[[], list[Sample]]) -> None:
        """Samples at the end of each second. After an OSError, a later second gets the increase."""
        previous_totals: dict[int, Counter[str]] = {}
        self.sleep_until(-1)
        while (time_s := self.get_time_s()) < len(self.seconds):
            self.sleep_until(math.floor(time_s) + 1)
            with contextlib.suppress(OSError):
                for source, totals, gauges in read_samples():
                    increase = Counter(totals) - previous_totals.get(source, Counter())
                    previous_totals[source] = Counter(totals)
                    if time_s >= 0:
                        with self.lock:
                            self.seconds[int(time_s)].add_increase(increase)
                            self.seconds[int(time_s)].peaks |= Counter(gauges)
