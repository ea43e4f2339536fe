"""A node with a memory-limit of 256 MiB drops 320,000 partitions of one empty part, in 16 tables.

That is 4 drops a second over the default undo period. With --control, the drops are permanent. A
node that delays or rejects drops in order to respect its limit passes.
"""

import collections
import json
import time

from _deployment import Deployment, generate_operation_id, report_findings
from _stress_helpers import (
    IS_CONTROL,
    fail_setup,
    get_peak_memory_mib,
    open_connection,
    run_threads,
)

MEMORY_LIMIT_MIB = 256
TABLES = [f"table{index}" for index in range(16)]
PARTITION_COUNT = 20_000
MAX_DURATION_S = 160


def send_to_all_tables(connection, mutation):
    body = json.dumps({"mutations": [mutation | {"namespace": table} for table in TABLES]})
    connection.request(
        "POST", "/v1/transactions", body, {"Idempotency-Key": generate_operation_id()}
    )
    response = connection.getresponse()
    response.read()
    return response.status


with Deployment() as deployment:
    node = deployment.start_node("server-0", f"--memory-limit={MEMORY_LIMIT_MIB}MiB")
    partitions = iter(range(PARTITION_COUNT))
    statuses = collections.Counter()
    deadline = time.monotonic() + MAX_DURATION_S

    def drop_partitions(_thread_index):
        with open_connection(node) as connection:
            for partition in partitions:
                if time.monotonic() > deadline:
                    return
                put = {"type": "put", "name": f"{partition}/part", "empty": True}
                send_to_all_tables(connection, put)
                drop = {"type": "drop", "prefix": f"{partition}/", "permanent": IS_CONTROL}
                statuses[send_to_all_tables(connection, drop)] += len(TABLES)

    run_threads(8, drop_partitions)
    if statuses[200] == 0:
        fail_setup(f"no drop committed: {dict(statuses)}")
    peak_mib = get_peak_memory_mib(node)
    message = (
        f"the peak resident memory is {peak_mib} MiB and the limit {MEMORY_LIMIT_MIB} MiB, after "
        f"{statuses[200]} drops"
    )
    report_findings([message] if peak_mib > MEMORY_LIMIT_MIB else [], message)
