"""Inserts into several partitioned tables wait for over 15 s on a healthy pool.

128 clients insert into one or two of four partitions in two or three tables, and three clients
insert single parts. With --control, the tables have no shard key delimiter.
"""

import itertools
import os
import random
import threading
import time

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, commit, require

TABLES = ["events", "totals", "users"]
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", "128"))
SINGLE_CLIENT_COUNT = int(os.environ.get("SINGLE_CLIENT_COUNT", "3"))
PARTITION_COUNT = int(os.environ.get("PARTITION_COUNT", "4"))
DURATION_S, TIMEOUT_MS = 40, 30_000
part_numbers = itertools.count()


def create_put(table, partition):
    name = f"{partition}/{next(part_numbers)}"
    return {"type": "put", "namespace": table, "name": name, "empty": True}


def create_insert():
    return [
        create_put(table, partition)
        for table in random.sample(TABLES, random.choice([2, 3]))
        for partition in set(random.choices(range(PARTITION_COUNT), k=random.choice([1, 2])))
    ]


def create_single_insert():
    return [create_put(random.choice(TABLES), random.randrange(PARTITION_COUNT))]


def run_client(create_mutations, results):
    while (start_time := time.monotonic()) < end_time:
        status, _ = commit(random.choice(nodes), create_mutations(), timeout_ms=TIMEOUT_MS)
        results.append((time.monotonic() - start_time, status))


with OperatorDeployment("--latency", "s3") as deployment:
    nodes = [deployment.start_node(f"server-{index}") for index in range(4)]
    for node, table in zip(nodes, TABLES, strict=False):
        delimiter = {} if IS_CONTROL else {"shard_key_delimiter": "/"}
        status, outcome = commit(node, [{"type": "set_properties", "namespace": table} | delimiter])
        require(status == 200, f"set_properties gave {outcome}")
    end_time, results = time.monotonic() + DURATION_S, []
    clients = [(create_insert, results)] * CLIENT_COUNT
    clients += [(create_single_insert, [])] * SINGLE_CLIENT_COUNT
    threads = [threading.Thread(target=run_client, args=client) for client in clients]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()

latencies = sorted(latency for latency, _ in results)
timeout_count = sum(status in (503, 504) for _, status in results)
summary = (
    f"{timeout_count} of {len(results)} inserts were unresolved after {TIMEOUT_MS} ms; "
    f"the median took {latencies[len(latencies) // 2]:.1f} s, and the slowest {latencies[-1]:.1f} s"
)
report_findings([summary] * (latencies[-1] > 15), summary)
