"""500 clients that each read 1,000 small parts with one request exceed a memory-limit of 256 MiB.

The node permits 1,342 connections, and each response has 200 KB. With --control, the same requests
come from 8 clients.
"""

import collections
import json
import os
import resource
import threading

from _deployment import publish_part, report_findings
from _stress_helpers import (
    IS_CONTROL,
    LatencyDeployment,
    fail_setup,
    get_peak_memory_mib,
    open_connection,
    run_threads,
)

MEMORY_LIMIT_MIB = 256
PART_COUNT = 1000
REQUEST_COUNT = 1000
CLIENT_COUNT = 8 if IS_CONTROL else 500
BODY = json.dumps(
    {"ranges": [{"path": "data"}], "parts": [{"name": f"p{index}"} for index in range(PART_COUNT)]}
)

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with LatencyDeployment() as deployment:
    node = deployment.start_node("server-0", f"--memory-limit={MEMORY_LIMIT_MIB}MiB")
    run_threads(PART_COUNT, lambda index: publish_part(node, "table", f"p{index}", os.urandom(100)))
    statuses = collections.Counter()
    barrier = threading.Barrier(CLIENT_COUNT)

    def read_parts(_thread_index):
        with open_connection(node) as connection:
            connection.connect()
            barrier.wait()
            for _ in range(REQUEST_COUNT // CLIENT_COUNT):
                connection.request("POST", "/v1/namespaces/table/reads", BODY)
                response = connection.getresponse()
                response.read()
                statuses[response.status] += 1

    run_threads(CLIENT_COUNT, read_parts)
    if statuses[200] == 0:
        fail_setup(f"no read succeeded: {dict(statuses)}")
    peak_mib = get_peak_memory_mib(node)
    message = (
        f"the peak resident memory is {peak_mib} MiB and the limit {MEMORY_LIMIT_MIB} MiB, with "
        f"{CLIENT_COUNT} clients; statuses: {dict(statuses)}"
    )
    report_findings([message] if peak_mib > MEMORY_LIMIT_MIB else [], message)
