#!/usr/bin/env python3
"""A transaction with two snapshots delays the writes of their sources by a few store writes only.

Each table has 150,000 parts. With --control, each snapshot has a transaction of its own.
"""

import time

from _deployment import report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_mutation, create_put, fill_table
from _repair import OperatorDeployment, commit
from _shards import run_threads

MAX_LATENCY_S = 2.5


def main(sets_properties=False):
    with OperatorDeployment("--latency", "s3") as deployment:
        nodes = {table: deployment.start_node(f"server-{table}") for table in ("a", "b", "copies")}
        for table in "ab":
            fill_table(nodes[table], table, 150_000, attributes={"statistics": "x" * 300})
        latencies_s = []

        def put_part(_thread_index, step_index):
            start_time = time.monotonic()
            commit(nodes["a"], [create_put("a", f"new_{step_index}")], timeout_ms=50_000)
            latencies_s.append(time.monotonic() - start_time)

        snapshots = [
            create_mutation("snapshot", name, to_namespace=f"copy_{name}") for name in "ab"
        ]
        if sets_properties:
            snapshots.append(create_mutation("set_properties", "copy_a"))
        with run_threads(1, put_part):
            for mutations in [[snapshot] for snapshot in snapshots] if IS_CONTROL else [snapshots]:
                commit_mutations(nodes["copies"], *mutations)
            time.sleep(1)
    latency_s = max(latencies_s)
    summary = f"the slowest of {len(latencies_s)} inserts into a source took {latency_s:.1f} s"
    report_findings([summary] * (latency_s > MAX_LATENCY_S), summary)


if __name__ == "__main__":
    main()
