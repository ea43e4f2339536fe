#!/usr/bin/env python3
"""REC6, SH7: transactions that clone a part into two tables do not collapse a partition.

Four nodes with default settings each lead one table, with the store latency of S3. In each
transaction, one of 100 clients puts a part into one of three tables, and clones a part into one
partition of `totals`. Another client only inserts into that partition. All calls have a timeout of
5 s. With --control, the tables have no shard key delimiter.
"""

import collections
import random
import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection, run_threads, use_store_latency
from _tables_helpers import create_put, create_set_properties

CLIENT_COUNT, TIMEOUT_MS, WARM_UP_S, DURATION_S = 100, 5000, 10, 20
TABLES = ("events0", "events1", "events2", "totals")

with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}") for index in range(len(TABLES))]
    fields = {} if "--control" in sys.argv else {"shard_key_delimiter": "/"}
    for node, table in zip(nodes, TABLES, strict=True):
        Connection(node).commit_transaction(
            [create_set_properties(table, **fields), create_put(table, "source")]
        )
    connections = [Connection(nodes[index % 3]) for index in range(CLIENT_COUNT + 1)]
    counts = collections.Counter()

    def bind_parts(thread_index, step_index):
        time.sleep(random.uniform(0, 0.2))
        name, is_insert = f"202701/part_{thread_index}_{step_index}", thread_index == CLIENT_COUNT
        mutations = [
            create_put(TABLES[thread_index % 3], f"tenant{thread_index}/part_{step_index}"),
            {"type": "clone", "namespace": "totals", "name": "source", "to_name": name},
        ]
        status, _ = connections[thread_index].send_transaction(
            [create_put("totals", name)] if is_insert else mutations, timeout_ms=TIMEOUT_MS
        )
        counts[is_insert, status == 200] += 1

    with run_threads(len(connections), bind_parts):
        time.sleep(WARM_UP_S)
        counts.clear()
        time.sleep(DURATION_S)
        summary = (
            f"in {DURATION_S} s, {counts[False, True]} transactions committed and "
            f"{counts[False, False]} were unresolved; {counts[True, True]} plain inserts committed "
            f"and {counts[True, False]} were unresolved"
        )
        has_collapsed = counts[False, False] > counts[False, True]
report_findings([summary] * has_collapsed, summary)
