#!/usr/bin/env python3
"""One resolve that has timed out makes its node download a log for as long as that log grows.

The reader cannot reach the leader, whose log grows faster than the reader's link to the store. No
call follows the resolve. With --control, the resolve is not sent.
"""

import os
import socket
import threading
import time

from _deployment import report_findings
from _log import IS_CONTROL, LogDeployment, require_setup
from _repair import call_api, commit, publish

BYTES_PER_SECOND = 1_000_000
IDLE_DURATION_S = 140  # Above the earlier deadline of a load, 120 s.
MEASUREMENT_DURATION_S = 10


def write_parts(node, is_stopped):
    """Logs about 1.5 MB of manifests a second."""
    while not is_stopped.wait(0.8):
        clones = [
            {
                "type": "clone",
                "namespace": "table",
                "name": "base",
                "to_name": f"part_{index}",
                "overwrite": True,
                "attributes": {"statistics": os.urandom(5000).hex()},
            }
            for index in range(120)
        ]
        commit(node, clones)


with LogDeployment() as deployment, socket.socket() as closed_socket:
    closed_socket.bind(("127.0.0.1", 0))
    closed_address = f"127.0.0.1:{closed_socket.getsockname()[1]}"
    leader = deployment.start_node("a", "--peer-advertise", closed_address, "--max-shards", "1")
    reader = deployment.start_node_with_link("b", 100 << 20, "--no-gc")
    require_setup(publish(leader, "table", "base", b"x")[0] == 200, "the publish failed")
    is_stopped = threading.Event()
    threading.Thread(target=write_parts, args=(leader, is_stopped), daemon=True).start()
    time.sleep(5)
    proxy = reader["proxy"]
    proxy.bytes_per_second = BYTES_PER_SECOND
    if not IS_CONTROL:
        for _ in range(5):  # A resolve just after a checkpoint may succeed.
            time.sleep(2)
            status = call_api(reader, "GET", "/v1/namespaces/table/parts/base?timeout_ms=1000")[0]
            if status != 200:
                break
        require_setup(status == 503, f"the resolve got status {status} instead of a timeout")
    time.sleep(IDLE_DURATION_S)
    start_bytes = proxy.transferred_bytes["download"]
    time.sleep(MEASUREMENT_DURATION_S)
    rate = (proxy.transferred_bytes["download"] - start_bytes) // MEASUREMENT_DURATION_S
    is_stopped.set()
    summary = (
        f"after {IDLE_DURATION_S} s without a call, the node downloads {rate} bytes a second on a "
        f"link of {BYTES_PER_SECOND}"
    )
    report_findings([summary] if rate > BYTES_PER_SECOND // 2 else [], summary)
