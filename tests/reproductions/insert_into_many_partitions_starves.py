"""An insert into many partitions of four tables starves beside inserts into two of them.

64 clients each insert one part into a random partition of two random tables. One further insert
has a part in each of the 16 partitions of all four tables. With --control, it uses one partition.
"""

import itertools
import os
import random
import threading
import time

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, commit, require

TABLES = ["events", "hosts", "totals", "users"]
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", "64"))
PARTITION_COUNT, TIMEOUT_MS = 16, 30_000
part_numbers = itertools.count()
is_stopped = threading.Event()
latencies = []


def create_put(table, partition):
    name = f"{partition}/{next(part_numbers)}"
    return {"type": "put", "namespace": table, "name": name, "empty": True}


def run_client():
    while not is_stopped.is_set():
        partition, start_time = random.randrange(PARTITION_COUNT), time.monotonic()
        pair = [create_put(table, partition) for table in random.sample(TABLES, 2)]
        if commit(random.choice(nodes), pair)[0] == 200:
            latencies.append(time.monotonic() - start_time)


with OperatorDeployment("--latency", "s3") as deployment:
    nodes = [deployment.start_node(f"server-{table}") for table in TABLES]
    for node, table in zip(nodes, TABLES, strict=True):
        properties = {"type": "set_properties", "namespace": table, "shard_key_delimiter": "/"}
        require(commit(node, [properties])[0] == 200, "set_properties failed")
    threads = [threading.Thread(target=run_client) for _ in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(2)
    partitions = [0] * PARTITION_COUNT if IS_CONTROL else range(PARTITION_COUNT)
    puts = [create_put(table, partition) for table in TABLES for partition in partitions]
    insert_start_time = time.monotonic()
    status, outcome = commit(nodes[0], puts, timeout_ms=TIMEOUT_MS)
    duration_s = time.monotonic() - insert_start_time
    is_stopped.set()
    for thread in threads:
        thread.join()

require(status in (200, 503, 504), f"the insert got {status}: {outcome}")
summary = (
    f"the insert got {status} after {duration_s:.1f} s, while {len(latencies)} others committed "
    f"with a median of {sorted(latencies)[len(latencies) // 2]:.1f} s"
)
report_findings([summary] * (duration_s > 10), summary)
