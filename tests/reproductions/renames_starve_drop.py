#!/usr/bin/env python3
"""SH6: locks on single names cannot starve a drop or a snapshot.

Two servers publish parts into their staging namespaces and rename them into the unsplit `table`,
about 100 a second in total. The leader of `table` publishes into it too. Then `table` gets a
snapshot and a drop, each with the default timeout of 30 s. With --control, the two servers rename
within `table`. Default settings, S3 latency, no faults.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _shards import Connection, run_threads, sum_counter, use_store_latency

THREAD_COUNT = 60
is_control = "--control" in sys.argv
with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}") for index in range(3)]
    for node, namespace in zip(nodes, ("table", "staging1", "staging2"), strict=False):
        Connection(node).publish_part(namespace, "seed")
    connections = [Connection(nodes[index % 3]) for index in range(THREAD_COUNT)]

    def insert_part(thread_index, step_index):
        connection, node_index, name = (
            connections[thread_index],
            thread_index % 3,
            f"{thread_index}_{step_index}",
        )
        source_namespace = "table" if is_control or node_index == 0 else f"staging{node_index}"
        connection.send_publish(source_namespace, f"tmp_{name}")
        time.sleep(random.uniform(0, 0.2))
        connection.send_transaction(
            [
                {
                    "type": "rename",
                    "namespace": source_namespace,
                    "name": f"tmp_{name}",
                    "to_namespace": "table",
                    "to_name": f"part_{name}",
                }
            ]
        )

    def send_mutation(mutation):
        start_time = time.monotonic()
        status, outcome = Connection(nodes[0]).send_transaction([mutation])
        duration_s = time.monotonic() - start_time
        print(
            f"{mutation['type']}: status {status} after {duration_s:.1f} s: "
            f"{outcome.get('message', 'committed')}"
        )
        return (
            None
            if status == 200
            else f"the {mutation['type']} was still unresolved after {duration_s:.0f} s"
        )

    start_time = time.monotonic()
    with run_threads(THREAD_COUNT, insert_part) as step_counts, ThreadPoolExecutor() as executor:
        time.sleep(3)
        findings = list(
            filter(
                None,
                executor.map(
                    send_mutation,
                    [
                        {"type": "snapshot", "namespace": "table", "to_namespace": "table_copy"},
                        {"type": "drop", "namespace": "table"},
                    ],
                ),
            )
        )
    print(
        f"{sum(step_counts) / (time.monotonic() - start_time):.0f} inserts a second, "
        f"{sum_counter(nodes, 'shard.commits')} transactions across leaders, "
        f"{sum_counter(nodes, 'shard.splits')} splits"
    )
    print("led namespaces:", [Connection(node).list_led_shards() for node in nodes])
report_findings(findings, "the snapshot and the drop committed under load")
