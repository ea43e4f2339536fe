#!/usr/bin/env python3
"""docs/shards.md: a writer of a name that other transactions only require queues behind them, and
does not starve.

Three namespaces each have a part `metadata`. The inserts into each of three tables require one of
them. Then one transaction replaces all three. With --control, three transactions replace one part
each. Default settings, S3 latency, no faults.
"""

import random
import sys
import time

from _deployment import Deployment, report_findings, wait_until
from _shards import Connection, run_threads, sum_counter, use_store_latency

THREAD_COUNT = 150
SCHEMAS = ("schema1", "schema2", "schema3")
with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}") for index in range(4)]
    for namespace in SCHEMAS:
        Connection(nodes[0]).publish_part(f"table_{namespace}", "seed")
    for node, namespace in zip(nodes[1:], SCHEMAS, strict=False):
        for name in ("metadata", "next_metadata"):
            Connection(node).publish_part(namespace, name)
    connections = [Connection(nodes[index % 4]) for index in range(THREAD_COUNT)]

    def insert_part(thread_index, step_index):
        schema = SCHEMAS[thread_index % 3]
        time.sleep(random.uniform(0, 0.2))
        connections[thread_index].send_transaction(
            [
                {
                    "type": "clone",
                    "namespace": f"table_{schema}",
                    "name": "seed",
                    "to_name": f"part_{thread_index}_{step_index}",
                },
                {"type": "require", "namespace": schema, "name": "metadata"},
            ]
        )

    mutations = [
        mutation
        for namespace in SCHEMAS
        for mutation in (
            {"type": "remove", "namespace": namespace, "name": "metadata"},
            {
                "type": "rename",
                "namespace": namespace,
                "name": "next_metadata",
                "to_name": "metadata",
            },
        )
    ]
    findings = []
    with run_threads(THREAD_COUNT, insert_part) as step_counts:
        wait_until(lambda: sum(step_counts) > 5 * THREAD_COUNT, "the inserts")
        for transaction in (
            [mutations[:2], mutations[2:4], mutations[4:]]
            if "--control" in sys.argv
            else [mutations]
        ):
            start_time, start_count = time.monotonic(), sum(step_counts)
            status, outcome = Connection(nodes[1]).send_transaction(transaction, timeout_ms=10_000)
            duration_s = time.monotonic() - start_time
            print(
                f"status {status} after {duration_s:.1f} s, beside "
                f"{(sum(step_counts) - start_count) / duration_s:.0f} "
                f"inserts a second: {outcome.get('message', 'committed')}"
            )
            if status != 200:
                findings.append(
                    f"the replacement of the parts got status {status} after {duration_s:.0f} s"
                )
    print(
        f"{sum_counter(nodes, 'shard.aborted_tries')} aborted tries;",
        [Connection(node).list_led_shards() for node in nodes],
    )
report_findings(findings, "the writer committed under load")
