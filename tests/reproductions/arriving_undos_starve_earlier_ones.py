#!/usr/bin/env python3
"""Undos of different partitions of one table starve while further ones keep arriving.

The script starts one undo of five parts every 0.2 s. With --control, all have different tables.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _catalog_helpers import undo_drop
from _collector import commit_transaction
from _deployment import Deployment, report_findings
from _shards import use_store_latency

UNDO_COUNT, INTERVAL_S, MAX_DURATION_S = 100, 0.2, 15
TABLES = [f"events_{i}" if "--control" in sys.argv else "events" for i in range(UNDO_COUNT)]

with Deployment() as deployment, ThreadPoolExecutor(UNDO_COUNT) as executor:
    use_store_latency(deployment, "s3")
    node = deployment.start_node("server")

    def fill_and_drop(index):
        target = {"namespace": TABLES[index]}
        put = target | {"type": "put", "empty": True}
        commit_transaction(node, *(put | {"name": f"{index}/part_{i}"} for i in range(5)))
        drop = target | {"type": "drop", "prefix": f"{index}/"}
        return commit_transaction(node, drop)["operation_id"]

    def measure_undo(index):
        time.sleep(index * INTERVAL_S)
        start_time = time.monotonic()
        status, _ = undo_drop(node, TABLES[index], operation_ids[index], f"{index}/")
        return round(time.monotonic() - start_time, 1), status

    operation_ids = list(executor.map(fill_and_drop, range(UNDO_COUNT)))
    results = sorted(executor.map(measure_undo, range(UNDO_COUNT)))
    failed_count = sum(status != 200 for _, status in results)
    summary = (
        f"the median undo takes {results[UNDO_COUNT // 2][0]} s and the slowest "
        f"{results[-1][0]} s; {failed_count} of {UNDO_COUNT} fail"
    )
    is_starved = failed_count > 0 or results[-1][0] > MAX_DURATION_S
    report_findings([summary] if is_starved else [], summary)
