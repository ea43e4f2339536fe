#!/usr/bin/env python3
"""`Client.close` deadlocks in a forked child if a thread of the parent was taking a connection
(PY4).

With `--control`, each child makes a request before it closes the client.
"""

import os
import signal
import threading
import time

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings

MAX_FORK_COUNT = 300
MAX_HANG_COUNT = 3
CHILD_TIMEOUT_S = 10

with Deployment() as deployment:
    client = deedstore.Client(deployment.start_node("server-0")["url"])
    require_committed(client.publish("events", "all_1_1_0", {"data": b"1"}))
    is_finished = threading.Event()

    def resolve_repeatedly():
        while not is_finished.is_set():
            client.resolve("events", "all_1_1_0")

    readers = [threading.Thread(target=resolve_repeatedly, daemon=True) for _ in range(4)]
    for reader in readers:
        reader.start()
    fork_count = hang_count = 0
    while fork_count < MAX_FORK_COUNT and hang_count < MAX_HANG_COUNT:
        time.sleep(0.005)
        fork_count += 1
        if (child_id := os.fork()) == 0:
            try:
                signal.alarm(CHILD_TIMEOUT_S)
                if IS_CONTROL:
                    client.resolve("events", "all_1_1_0")
                client.close()
            finally:
                os._exit(0)
        hang_count += os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]) == -signal.SIGALRM
    is_finished.set()
    for reader in readers:
        reader.join()
    report_findings(
        [
            f"close() did not return within {CHILD_TIMEOUT_S} s in {hang_count} of {fork_count} "
            "forked children"
        ]
        if hang_count
        else [],
        f"all {fork_count} children closed the client",
    )
