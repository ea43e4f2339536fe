#!/usr/bin/env python3
"""REC1, TX9: after a slow store link has recovered, the node still rejects Python's commits.

While the link has 256 KiB/s, 18 threads each commit three parts of 4 MiB once. The node stays
silent while its uploads make progress, so each call ends as Unresolved without releasing them.
They fill the limit of staged uploads for an hour. With --control, the threads send the same bytes
with `publish`, which stages no upload.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings, wait_until
from _log import RateLimitingProxy, require_setup

THREAD_COUNT = 18
FAULT_DURATION_S = 42  # The node cancels a mutation after 35 s if its client has left.
FAST_BYTES_PER_S = 1 << 30

with Deployment() as deployment:
    proxy = RateLimitingProxy(deployment.endpoint, FAST_BYTES_PER_S)
    deployment.endpoint = proxy.url
    client = deedstore.Client(deployment.start_node("server0")["url"], timeout_s=10)

    def commit_parts(prefix):
        return client.commit(
            deedstore.Put("table", f"{prefix}_{index}", {"data": os.urandom(4 << 20)})
            for index in range(3)
        )

    def publish_part(prefix):
        return client.publish("table", f"{prefix}_0", {"data": os.urandom(12 << 20)})

    require_committed(commit_parts("before"))
    end_time = time.monotonic() + FAULT_DURATION_S
    proxy.bytes_per_second = 256 << 10
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        outcomes = list(
            executor.map(publish_part if IS_CONTROL else commit_parts, range(THREAD_COUNT))
        )
    require_setup(
        all(isinstance(outcome, deedstore.Unresolved) for outcome in outcomes),
        "expected only Unresolved outcomes during the fault",
    )
    print("during the fault:", outcomes[0].message)
    time.sleep(max(0, end_time - time.monotonic()))
    proxy.bytes_per_second = FAST_BYTES_PER_S
    wait_until(lambda: client.get_status()["buffered_bytes"] < 4 << 20, "the end of all transfers")
    require_committed(client.publish("table", "small", {"data": b"data"}))
    outcome = commit_parts("after")
report_findings(
    [] if isinstance(outcome, deedstore.Committed) else [f"after the recovery: {outcome}"],
    "the commit after the recovery is committed",
)
