#!/usr/bin/env python3
"""SH5: a read-only `deed ls` lists a busy table at the next published instant, within about 15 s.

Four nodes with default settings each lead one table, with the store latency of S3. In each
transaction, a client binds a part in one of three tables, and another in one partition of `totals`.
`deed ls totals` runs with the documented bucket policy for readers, and a timeout of 50 s.
With --control, the tables have no shard key delimiter.
"""

import os
import random
import statistics
import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection, run_threads, start_reader_endpoint, sum_counter, use_store_latency
from _tables_helpers import create_put, create_set_properties

CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", "60"))
CLONE_FRACTION = float(os.environ.get("CLONE_FRACTION", "1"))
TABLES = ("events0", "events1", "events2", "totals")

with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}") for index in range(len(TABLES))]
    fields = {} if "--control" in sys.argv else {"shard_key_delimiter": "/"}
    for node, table in zip(nodes, TABLES, strict=True):
        Connection(node).commit_transaction(
            [create_set_properties(table, **fields), create_put(table, "source")]
        )
    connections = [Connection(nodes[index % 3]) for index in range(CLIENT_COUNT)]
    latencies = []
    deployment.endpoint = start_reader_endpoint(deployment.endpoint)

    def bind_parts(thread_index, step_index):
        time.sleep(random.uniform(0, 0.2))
        start_time, table = time.monotonic(), TABLES[thread_index % 3]
        name = f"202701/part_{thread_index}_{step_index}"
        binding = create_put("totals", name)
        if random.random() < CLONE_FRACTION:
            binding = {"type": "clone", "namespace": "totals", "name": "source", "to_name": name}
        connections[thread_index].send_transaction(
            [create_put(table, f"tenant{thread_index}/part_{step_index}"), binding]
        )
        latencies.append(time.monotonic() - start_time)

    with run_threads(CLIENT_COUNT, bind_parts):
        time.sleep(3)
        start_time = time.monotonic()
        result = deployment.run_command("ls", "totals", "--timeout", "50")
        duration_s = time.monotonic() - start_time
    summary = (
        f"`deed ls` exited with {result.returncode} after {duration_s:.0f} s "
        f"({result.stderr.strip()[-120:]}); {sum_counter(nodes[3:], 'shard.published_cuts')} "
        f"publications succeeded and {sum_counter(nodes[3:], 'shard.failed_publications')} failed; "
        f"{len(latencies)} transactions had a median of {statistics.median(latencies):.1f} s"
    )
report_findings([summary] * (result.returncode != 0), summary)
