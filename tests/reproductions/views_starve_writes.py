#!/usr/bin/env python3
"""SH1, docs/views.md: opening a view of a split namespace delays its writes like the first page of
a listing.

Queries on four servers each open a view of a split table, list it and release it, about 100 a
second in total. Meanwhile one publish and one merge are sent, with the default timeout of 30 s.
With --control, the queries list without a view. S3 latency, no faults. --split-load is low only so
that a small load splits the table.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _shards import Connection, run_threads, split_namespace, use_store_latency

THREAD_COUNT = 64
with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}", "--split-load", "20") for index in range(4)]
    for index in range(4):
        Connection(nodes[0]).publish_part("table", f"source_{index}")
    split_namespace(nodes, "table")
    connections = [Connection(nodes[index % len(nodes)]) for index in range(THREAD_COUNT)]

    def run_query(thread_index, _step_index):
        connection = connections[thread_index]
        time.sleep(random.uniform(0, 0.5))
        if "--control" in sys.argv:
            connection.list_page("table")
            return
        status, view = connection.send_json("POST", "/v1/namespaces/table/views")
        if status == 200:
            connection.list_page("table", revision=view["revision"])
            connection.send_json("DELETE", f"/v1/namespaces/table/views/{view['view_id']}")

    def send_write(kind):
        connection, start_time = Connection(nodes[0]), time.monotonic()
        status, outcome = (
            connection.send_publish("table", "new_part")
            if kind == "publish"
            else (
                connection.send_transaction(
                    [
                        {
                            "type": "concatenate",
                            "namespace": "table",
                            "to_name": "merged",
                            "sources": [{"name": f"source_{index}"} for index in range(4)],
                        }
                    ]
                )
            )
        )
        duration_s = time.monotonic() - start_time
        print(
            f"{kind}: status {status} after {duration_s:.1f} s: "
            f"{outcome.get('message', 'committed')}"
        )
        return (
            None if status == 200 else f"the {kind} was still unresolved after {duration_s:.0f} s"
        )

    start_time = time.monotonic()
    with run_threads(THREAD_COUNT, run_query) as step_counts, ThreadPoolExecutor() as executor:
        time.sleep(3)
        findings = list(filter(None, executor.map(send_write, ("publish", "merge"))))
    print(f"{sum(step_counts) / (time.monotonic() - start_time):.0f} queries a second")
report_findings(findings, "the publish and the merge committed beside the queries")
