#!/usr/bin/env python3
"""The copies of a restore deadlock on the node's memory budget, and block other large reads (VIEW6,
LIM5, LIB8).

A table has 8,000 parts, of which 128 have 40 MiB. Those are removed, and the table is restored.
With `--control`, the large parts have adjacent names, so that only 16 are copied at a time.
"""

import os
import threading
import time

from _clients import IS_CONTROL, deedstore, require_committed, run_deed
from _deployment import Deployment, report_findings

PART_COUNT = 8000
LARGE_INDEXES = (
    set(range(128)) if IS_CONTROL else {index for index in range(PART_COUNT) if index % 1000 < 16}
)

with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "2"]
    )["endpoint"]
    node = deployment.start_node("server-0")
    client = deedstore.Client(node["url"])
    require_committed(client.publish("templates", "small", {"data": b"1"}))
    require_committed(client.publish("templates", "large", {"data": os.urandom(40 << 20)}))
    require_committed(
        client.commit(
            deedstore.Clone(
                "templates",
                "large" if index in LARGE_INDEXES else "small",
                f"part_{index:04}",
                to_namespace="events",
            )
            for index in range(PART_COUNT)
        )
    )
    removal = require_committed(
        client.commit(deedstore.Remove("events", f"part_{index:04}") for index in LARGE_INDEXES)
    )

    read_durations_s = []
    is_finished = threading.Event()

    def read_other_part():
        reader = deedstore.Client(node["url"], timeout_s=120, try_timeout_s=120)
        part = reader.resolve("templates", "large")
        while not is_finished.wait(1):
            start_time = time.monotonic()
            reader.read_parts([part], [deedstore.FileRange("data", 0, 1 << 20)])
            read_durations_s.append(time.monotonic() - start_time)

    reader_thread = threading.Thread(target=read_other_part)
    reader_thread.start()
    start_time = time.monotonic()
    # A timeout of 60 s, twice the default, shows that the copies are not merely slow.
    result = run_deed(
        deployment,
        "restore",
        "events",
        "--before",
        removal.operation_id,
        "--to",
        "recovered",
        "--node",
        node["url"],
        "--timeout",
        "60",
        text=True,
        timeout_s=160,
    )
    duration_s = time.monotonic() - start_time
    is_finished.set()
    reader_thread.join()
    summary = (
        f"the restore exited with {result.returncode} after {duration_s:.0f} s, with "
        f"{len(list(client.list_parts('recovered')))} of {PART_COUNT} parts; an unrelated read "
        "of 1 MiB took up to "
        f"{max(read_durations_s, default=0):.0f} s"
    )
    report_findings(
        [f"{summary}: {result.stderr.strip()}"] if result.returncode != 0 else [], summary
    )
