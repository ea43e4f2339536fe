#!/usr/bin/env python3
"""A restore to a time that runs while its table is joined succeeds with no parts.

The table has the same parts throughout. The restores run on a node whose requests to its peers take
60 ms. They are dry runs, which select the same state and add no load. With --control, the table is
split and not joined.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings, wait_until
from _history import call_api, list_parts, publish_files, start_proxied_node

PART_COUNT, THREAD_COUNT, JOIN_DELAY_S = 20, 24, 5
IS_CONTROL = "--control" in sys.argv
OPTIONS = [
    "--split-load",
    "20",
    "--max-shards",
    "2",
    "--join-delay",
    "300" if IS_CONTROL else str(JOIN_DELAY_S),
]


def get_counter(name):
    return sum(call_api(node, "GET", "/v1/status")[1]["counters"].get(name, 0) for node in nodes)


def is_split():
    for _ in range(30):
        call_api(nodes[0], "GET", "/v1/namespaces/table/parts/absent")
    return get_counter("shard.splits") > get_counter("shard.joins")


def restore_repeatedly(index):
    """Returns the part_count of the first restore that succeeds with too few parts."""
    time.sleep(index * 0.013)
    while time.monotonic() < end_time:
        status, report = call_api(
            distant_node,
            "POST",
            "/v1/namespaces/table/restores",
            {"time_ms": time_ms, "dry_run": True},
        )
        if status == 200 and report["part_count"] != PART_COUNT:
            return report["part_count"]
        if status == 410:
            break
    return None


with Deployment() as deployment, ThreadPoolExecutor(THREAD_COUNT) as threads:
    nodes, proxies = zip(
        *(start_proxied_node(deployment, f"server-{index}", *OPTIONS) for index in range(2)),
        strict=False,
    )
    for index in range(PART_COUNT):
        publish_files(nodes[index % 2], "table", f"part-{index}", {"data": b"1"})
    counts, start_time = [], time.monotonic()
    while time.monotonic() < start_time + (20 if IS_CONTROL else 130):
        wait_until(is_split, "a split", timeout_s=30)
        for proxy in proxies:
            proxy.delay_s = 0.06
        distant_node = deployment.start_node("distant", *OPTIONS)
        time.sleep(1.2)
        time_ms, end_time = int(time.time() * 1000), time.monotonic() + JOIN_DELAY_S + 4
        counts = [
            count
            for count in threads.map(restore_repeatedly, range(THREAD_COUNT))
            if count is not None
        ]
        if counts:
            break
        distant_node["process"].terminate()
        distant_node["process"].wait()
    assert len(list_parts(nodes[0], "table")) == PART_COUNT
    report_findings(
        [
            f"{len(counts)} restores during join {get_counter('shard.joins')} succeeded with "
            f"{counts[0]} of {PART_COUNT} parts"
        ]
        if counts
        else [],
        f"every successful restore had all parts, in {get_counter('shard.joins')} joins",
    )
