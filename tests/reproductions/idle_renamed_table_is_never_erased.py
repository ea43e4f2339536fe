#!/usr/bin/env python3
"""A renamed table that is idle keeps a removed part, and `deed gc erase` times out.

A query has a view of a table with catalog runs. The table is renamed, and one part is removed from
it. The query releases its view 25 s later. No view or drop exists from then on.

With --control, the query releases its view before the removal.
"""

import os
import sys
import time

from _catalog_helpers import insert_parts, sum_counter
from _collector import (
    call_node,
    commit_transaction,
    find_keys_with_text,
    put_part,
    require_success,
)
from _deployment import Deployment, report_findings, wait_until

IS_CONTROL = "--control" in sys.argv
WAIT_DURATION_S, ERASURE_TIMEOUT_S = 30, 40
OPTIONS = ["--gc-interval", "0.5", "--gc-retention", "2"]

with Deployment() as deployment:
    node = deployment.start_node("server-0", *OPTIONS)
    marker = os.urandom(16).hex().encode()
    put_part(node, "staging", "private", {"data": marker * (2 << 15)})
    # The repacking of small files would count as activity of the table.
    insert_parts(node, "staging", "202701/", 4000, file_bytes=2 << 20)
    wait_until(lambda: sum_counter([node], "catalog.flushes") > 0, "the flush")

    view = require_success(
        call_node(node, "POST", "/v1/namespaces/staging/views", lease_ms=600_000), "view"
    )

    def release_view():
        require_success(
            call_node(node, "DELETE", f"/v1/namespaces/staging/views/{view['view_id']}"), "release"
        )

    commit_transaction(
        node, {"type": "rename_namespace", "namespace": "staging", "to_namespace": "events"}
    )
    if IS_CONTROL:
        release_view()
    commit_transaction(node, {"type": "remove", "namespace": "events", "name": "private"})
    time.sleep(25)  # The leader rewrites the inherited runs within about 10 s.
    if not IS_CONTROL:
        release_view()

    findings = []
    deadline = time.monotonic() + WAIT_DURATION_S
    while (keys := find_keys_with_text(deployment, marker)) and time.monotonic() < deadline:
        time.sleep(2)
    if keys:
        findings.append(
            f"the chunk of the removed part is stored {WAIT_DURATION_S} s after the release of the "
            "view, with a retention period of 2 s"
        )
    result = deployment.run_command(
        "gc", "erase", "--end-undo", "--end-views", "--max-duration", str(ERASURE_TIMEOUT_S)
    )
    if result.returncode != 0:
        findings.append(f"deed gc erase exits with {result.returncode}: {result.stderr.strip()}")
    report_findings(findings, "the removed bytes are deleted, and the erasure succeeds")
