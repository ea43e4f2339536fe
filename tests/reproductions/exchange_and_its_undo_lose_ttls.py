#!/usr/bin/env python3
"""TTL2, TTL6: parts expire also if their table is exchanged twice while the leader scans their run.

The read of the catalog run with the due markers is delayed. The table is exchanged meanwhile, and
exchanged back directly after that read. It has been exchanged twice before. With --control, both
exchanges follow the read by 2 s.
"""

import threading
import time

from _assumptions import StoreProxy
from _deployment import report_findings, wait_until
from _leads_helpers import IS_CONTROL, commit_mutations, create_mutation, create_put, fill_table
from _repair import OperatorDeployment, list_parts

TTL_S = 6
DELAYED_RANGE_NUMBER = 1  # An exchange reads the first block of the table too.
EXCHANGE = create_mutation("exchange_namespaces", "t", to_namespace="u")
is_delaying, is_delayed, is_released = (threading.Event() for _ in range(3))
range_numbers = {}


class DelayProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if method == "GET" and target.startswith("/deed/pool/packs/") and is_delaying.is_set():
            byte_range = {name.lower(): value for name, value in headers.items()}.get("range")
            if range_numbers.setdefault(byte_range, len(range_numbers)) == DELAYED_RANGE_NUMBER:
                is_delayed.set()
                is_released.wait(5)
        return self.forward_request(method, target, headers, body)


def run_trial(gap_s):
    """Returns the number of markers that remain 12 s after their TTL."""
    for event in (is_delaying, is_delayed, is_released):
        event.clear()
    range_numbers.clear()
    with OperatorDeployment() as deployment:
        deployment.endpoint = DelayProxy(deployment.endpoint).url
        node = deployment.start_node("server", "--catalog-limit", "256KiB")
        fill_table(node, "t", 3000, "marker_", ttl_ms=TTL_S * 1000)
        fill_table(node, "t", 10_000)
        commit_mutations(node, create_put("u", "part"))
        time.sleep(3)  # The leader flushes the catalog.
        for _ in range(2):  # The runs get the tier numbers that further exchanges keep.
            commit_mutations(node, EXCHANGE)
        is_delaying.set()
        wait_until(is_delayed.is_set, "the scan of the run")
        if IS_CONTROL:
            is_released.set()
            time.sleep(2)
        commit_mutations(node, EXCHANGE)
        is_released.set()
        time.sleep(gap_s)
        commit_mutations(node, EXCHANGE)
        time.sleep(12)
        return sum(name.startswith("marker_") for name in list_parts(node, "t"))


gaps_s = (0.1,) if IS_CONTROL else (0.1, 0.03, 0.1)
marker_count = next((count for count in map(run_trial, gaps_s) if count), 0)
summary = f"{marker_count} of 3,000 markers remain 12 s after their TTL"
report_findings([summary] * (marker_count > 0), summary)
