#!/usr/bin/env python3
"""RD1, SH5, CLI8: `deed ls` lists a busy namespace; at worst it waits for an instant that is
published every 15 s.

The unsplit `table` gets about 250 publishes a second from its leader, and about 15 renames a second
from the namespace `staging` of another server. Six `deed ls table` commands run with read-only
credentials that cannot read `secret`, and the default timeout of 30 s. With --control, the renames
stay within `table`. Default settings, S3 latency, no faults.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _shards import (
    Connection,
    fail_setup,
    run_threads,
    start_reader_endpoint,
    sum_counter,
    use_store_latency,
)

PUBLISHER_COUNT, RENAMER_COUNT, COMMAND_COUNT = 48, 6, 6
source_namespace = "table" if "--control" in sys.argv else "staging"
with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}") for index in range(2)]
    for node, namespace in zip(nodes, ("table", "staging"), strict=False):
        Connection(node).publish_part(namespace, "seed")
    connections = [
        Connection(nodes[index >= PUBLISHER_COUNT])
        for index in range(PUBLISHER_COUNT + RENAMER_COUNT)
    ]

    def write_part(thread_index, step_index):
        connection, name = connections[thread_index], f"{thread_index}_{step_index}"
        time.sleep(random.uniform(0, 0.2))
        if thread_index < PUBLISHER_COUNT:
            connection.send_publish("table", name)
            return
        connection.send_publish(source_namespace, f"tmp_{name}")
        connection.send_transaction(
            [
                {
                    "type": "rename",
                    "namespace": source_namespace,
                    "name": f"tmp_{name}",
                    "to_namespace": "table",
                    "to_name": name,
                }
            ]
        )

    def run_listing(index):
        time.sleep(2 + index / 2)
        start_time = time.monotonic()
        result = deployment.run_command("ls", "table")
        return result.returncode, time.monotonic() - start_time, result.stderr.strip()

    deployment.endpoint = start_reader_endpoint(deployment.endpoint)
    start_time = time.monotonic()
    with (
        run_threads(len(connections), write_part) as step_counts,
        ThreadPoolExecutor(COMMAND_COUNT) as executor,
    ):
        results = list(executor.map(run_listing, range(COMMAND_COUNT)))
    duration_s = time.monotonic() - start_time
    for exit_code, command_duration_s, error in results:
        print(f"deed ls: exit code {exit_code} after {command_duration_s:.1f} s {error}")
    print(
        f"{sum(step_counts[:PUBLISHER_COUNT]) / duration_s:.0f} publishes and "
        f"{sum(step_counts[PUBLISHER_COUNT:]) / duration_s:.0f} renames a second"
    )
    if sum_counter(nodes, "shard.splits"):
        fail_setup("a namespace was split")
failure_count = sum(exit_code != 0 for exit_code, _, _ in results)
report_findings(
    [f"{failure_count} of {COMMAND_COUNT} listings of a healthy, unsplit namespace timed out"]
    * (failure_count > 0),
    "all listings succeeded",
)
