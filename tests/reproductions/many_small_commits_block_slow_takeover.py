#!/usr/bin/env python3
"""REC2, REC7: a takeover finishes while its transfers make progress.

A leader is killed after 600 commits of one part each. Its log has 3.1 MB, checkpoints included,
which the successor's link carries in 26 s. With --control, the same parts are in 10 commits.
"""

import base64
import os
import time

from _deployment import report_findings
from _log import IS_CONTROL, LogDeployment, kill_node, require_setup
from _repair import commit, publish

PART_COUNT = 600
PARTS_PER_SEGMENT = 60 if IS_CONTROL else 1
BYTES_PER_SECOND = 120_000
TIMEOUT_S = 75

with LogDeployment() as deployment:
    leader = deployment.start_node("a", "--no-gc", "--max-shards", "1")
    successor = deployment.start_node_with_link("b", 100 << 20, "--no-gc")
    require_setup(publish(leader, "table", "base", b"x")[0] == 200, "the publish failed")
    time.sleep(4)  # The leader writes the checkpoint of its adoption.
    for first_index in range(0, PART_COUNT, PARTS_PER_SEGMENT):
        clones = [
            {
                "type": "clone",
                "namespace": "table",
                "name": "base",
                "to_name": f"part_{index}",
                "attributes": {"statistics": base64.b64encode(os.urandom(2200)).decode()},
            }
            for index in range(first_index, first_index + PARTS_PER_SEGMENT)
        ]
        require_setup(commit(leader, clones)[0] == 200, "the clones were not committed")
    kill_node(leader)
    log_bytes = sum(map(len, deployment.download_objects("pool/logs/").values()))
    proxy = successor["proxy"]
    proxy.bytes_per_second, start_bytes = BYTES_PER_SECOND, proxy.transferred_bytes["download"]

    start_time, status = time.monotonic(), 0
    while status != 200 and time.monotonic() < start_time + TIMEOUT_S:
        name = f"next_{time.monotonic_ns()}"
        status, outcome = publish(successor, "table", name, b"x", timeout_ms=25000)
    summary = (
        f"the last publish is {outcome.get('outcome')} after {time.monotonic() - start_time:.0f} "
        f"s; the successor has received {proxy.transferred_bytes['download'] - start_bytes} bytes "
        f"for a log of {log_bytes} bytes"
    )
    report_findings([] if status == 200 else [summary], summary)
