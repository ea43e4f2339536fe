#!/usr/bin/env python3
"""One broken connection during the staging of a commit makes that node refuse the commit for an
hour (PY2, REC1).

A commit has 40 parts of 4 MiB. Its connection is reset once, after 25 of them are staged. With
`--control`, it is reset after the first.
"""

import os
import re
import threading
import time

from _clients import IS_CONTROL, TcpProxy, deedstore, fail_setup
from _deployment import Deployment, report_findings

PART_COUNT = 40
RESET_UPLOAD_COUNT = 1 if IS_CONTROL else 25
RECOVERY_TIMEOUT_S = 90

with Deployment() as deployment:
    node = deployment.start_node("server-0")
    proxy = TcpProxy(node["url"])
    client, monitor = deedstore.Client(proxy.url), deedstore.Client(node["url"])

    def count_staged_uploads():
        return int(
            re.search(r"^deed_http_staged_uploads (\d+)", monitor.get_metrics(), re.MULTILINE)[1]
        )

    is_reset = threading.Event()

    def reset_connection():
        while count_staged_uploads() < RESET_UPLOAD_COUNT:
            time.sleep(0.001)
        proxy.disconnect()
        proxy.reconnect()
        is_reset.set()

    threading.Thread(target=reset_connection, daemon=True).start()
    files = {"data": os.urandom(4 << 20)}
    mutations = [
        deedstore.Put("events", f"partition_{index}_1_1_0", files) for index in range(PART_COUNT)
    ]
    operation_id = deedstore.create_operation_id()
    start_time = time.monotonic()
    outcome = client.commit(mutations, operation_id=operation_id)
    while (
        isinstance(outcome, deedstore.Unresolved)
        and time.monotonic() - start_time < RECOVERY_TIMEOUT_S
    ):
        outcome = client.commit(mutations, operation_id=operation_id)
    if not is_reset.is_set():
        fail_setup("the commit ended before the reset")
    summary = (
        f"{time.monotonic() - start_time:.0f} s after one reset, the commit is "
        f"{type(outcome).__name__}"
    )
    report_findings(
        []
        if isinstance(outcome, deedstore.Committed)
        else [
            f"{summary}, and {count_staged_uploads()} uploads are still staged: {outcome.message}"
        ],
        summary,
    )
