#!/usr/bin/env python3
"""SH5: a read-only node lists a busy split table at a published instant, which comes every 15 s.

A split table gets publishes and merges, while the store is healthy but four times slower than the
S3 model (240 ms for a write). `deed ls` runs with credentials that cannot read `secret`, and a
timeout of 100 s. With --control, the store has the latency of the S3 model. --split-load is low
only so that a small load splits the table.
"""

import json
import random
import sys
import time

from _deployment import Deployment, report_findings, send_request
from _shards import (
    Connection,
    run_threads,
    split_namespace,
    start_reader_endpoint,
    sum_counter,
    use_store_latency,
)

THREAD_COUNT, LATENCY_MULTIPLIER = 64, 4
with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}", "--split-load", "20") for index in range(4)]
    Connection(nodes[0]).publish_part("table", "seed")
    split_namespace(nodes, "table")
    if "--control" not in sys.argv:
        send_request(
            deployment.endpoint,
            "PUT",
            "/_emulator/faults",
            json.dumps({"latency_multiplier": LATENCY_MULTIPLIER}),
        )
    connections = [Connection(nodes[index % len(nodes)]) for index in range(THREAD_COUNT)]

    def publish_and_merge(thread_index, step_index):
        names = [f"{thread_index}_{step_index}_{index}" for index in range(4)]
        for name in names:
            time.sleep(random.uniform(0, 0.8))
            connections[thread_index].send_publish("table", name)
        connections[thread_index].send_transaction(
            [
                {
                    "type": "concatenate",
                    "namespace": "table",
                    "to_name": f"merged_{names[0]}",
                    "sources": [{"name": name} for name in names],
                }
            ]
        )

    deployment.endpoint = start_reader_endpoint(deployment.endpoint)
    with run_threads(THREAD_COUNT, publish_and_merge) as step_counts:
        time.sleep(5)
        start_time = time.monotonic()
        result = deployment.run_command("ls", "table", "--timeout", "100")
        duration_s = time.monotonic() - start_time
    print(
        f"{sum(step_counts) / (duration_s + 5):.0f} merges a second; "
        f"{sum_counter(nodes, 'shard.published_cuts')} instants were "
        f"published, and {sum_counter(nodes, 'shard.failed_publications')} publications failed"
    )
summary = (
    f"deed ls exited with {result.returncode} after {duration_s:.0f} s {result.stderr.strip()}"
)
report_findings([summary] * (result.returncode != 0), summary)
