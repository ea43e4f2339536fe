"""A node with a memory-limit of 256 MiB gets one part of 100 bytes in each of 50,000 tables.

With --control, the same parts go to 50 tables. A node that delays or rejects calls in order to
respect its limit passes.
"""

import collections
import time

from _deployment import Deployment, build_tar, generate_operation_id, report_findings
from _stress_helpers import (
    IS_CONTROL,
    fail_setup,
    get_peak_memory_mib,
    open_connection,
    run_threads,
)

MEMORY_LIMIT_MIB = 256
PART_COUNT = 50_000
TABLE_COUNT = 50 if IS_CONTROL else PART_COUNT
MAX_DURATION_S = 160
BODY = build_tar({"data": b"x" * 100})

with Deployment() as deployment:
    node = deployment.start_node("server-0", f"--memory-limit={MEMORY_LIMIT_MIB}MiB")
    indexes = iter(range(PART_COUNT))
    statuses = collections.Counter()
    deadline = time.monotonic() + MAX_DURATION_S

    def publish_parts(_thread_index):
        with open_connection(node) as connection:
            for index in indexes:
                if time.monotonic() > deadline:
                    return
                target = f"/v1/namespaces/table{index % TABLE_COUNT}/parts/part{index}"
                connection.request(
                    "PUT", target, BODY, {"Idempotency-Key": generate_operation_id()}
                )
                response = connection.getresponse()
                response.read()
                statuses[response.status] += 1

    run_threads(32, publish_parts)
    peak_mib = get_peak_memory_mib(node)
    if statuses[200] == 0:
        fail_setup(f"no publish committed: {dict(statuses)}")
    message = (
        f"the peak resident memory is {peak_mib} MiB and the limit {MEMORY_LIMIT_MIB} MiB, after "
        f"{statuses[200]} parts of 100 bytes in {min(TABLE_COUNT, statuses[200])} tables"
    )
    report_findings([message] if peak_mib > MEMORY_LIMIT_MIB else [], message)
