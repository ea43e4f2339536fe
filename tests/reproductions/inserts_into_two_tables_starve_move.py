#!/usr/bin/env python3
"""SH6, S142: a part can be moved out of a partition beside inserts into that partition.

Five nodes with default settings each lead one table, with the store latency of S3. Three of them
insert into their own table and into one partition of `totals` in each transaction. Six clients
insert only into that partition. Another client moves old parts of it to `archive`.
With --control, there are no inserts that change only `totals`.
"""

import random
import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup, run_threads, use_store_latency
from _tables_helpers import create_put, create_set_properties

CLIENT_COUNT = 90
SINGLE_CLIENT_COUNT = 0 if "--control" in sys.argv else 6
MOVE_COUNT = 60
MAX_DURATION_S = 6
TIMEOUT_MS = 30000
TABLES = ("events0", "events1", "events2", "totals", "archive")

with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}") for index in range(len(TABLES))]
    for node, table in zip(nodes, TABLES, strict=True):
        puts = [create_put(table, f"202701/old{index}") for index in range(MOVE_COUNT)]
        Connection(node).commit_transaction(
            [create_set_properties(table, shard_key_delimiter="/"), *puts]
        )
        if table not in Connection(node).list_led_shards():
            fail_setup(f"table {table} has another leader")
    connections = [Connection(nodes[index % 3]) for index in range(CLIENT_COUNT)]
    connections += [Connection(nodes[3]) for _ in range(SINGLE_CLIENT_COUNT)]

    def insert_part(thread_index, step_index):
        time.sleep(random.uniform(0, 0.6))
        mutations = [create_put("totals", f"202701/part_{thread_index}_{step_index}")]
        if thread_index < CLIENT_COUNT:
            name = f"tenant{thread_index}/part_{step_index}"
            mutations.append(create_put(TABLES[thread_index % 3], name))
        connections[thread_index].send_transaction(mutations)

    connection, results = Connection(nodes[4]), []
    with run_threads(len(connections), insert_part) as step_counts:
        time.sleep(3)
        start_count = sum(step_counts)
        for index in range(MOVE_COUNT):
            move = {"type": "rename", "namespace": "totals", "name": f"202701/old{index}"}
            move |= {"to_namespace": "archive", "to_name": f"202701/moved{index}"}
            start_time = time.monotonic()
            status, _ = connection.send_transaction([move], timeout_ms=TIMEOUT_MS)
            results.append((status, round(time.monotonic() - start_time, 1)))
            if results[-1][1] > MAX_DURATION_S:
                break
        summary = (
            f"the slowest of {len(results)} moves got the status and duration "
            f"{max(results, key=lambda result: result[1])} "
            f"beside {sum(step_counts) - start_count} inserts; "
            f"the nodes lead {[Connection(node).list_led_shards() for node in nodes]}"
        )
report_findings([summary] * any(duration_s > MAX_DURATION_S for _, duration_s in results), summary)
