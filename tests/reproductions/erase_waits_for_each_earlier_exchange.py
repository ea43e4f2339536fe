#!/usr/bin/env python3
"""GC8, GC12: the erasure of an idle pool does not take longer with each earlier transfer.

Two tables with catalog runs are exchanged 120 times while a view is open, as during a long export.
The view is released, and the idle pool is erased. With --control, they are exchanged twice.
"""

import time

from _deployment import Deployment, report_findings
from _leads_helpers import (
    IS_CONTROL,
    commit_mutations,
    create_mutation,
    fill_table,
    get_json,
    run_erasure,
)

with Deployment() as deployment:
    node = deployment.start_node("server", "--catalog-limit", "256KiB", "--gc-interval", "0.3")
    for table in "ab":
        fill_table(node, table, 2000)
    time.sleep(2)  # The leader flushes the catalogs.
    view_id = get_json(node, "/v1/namespaces/a/views?lease_ms=600000", "POST")["view_id"]
    for _ in range(2 if IS_CONTROL else 120):
        commit_mutations(node, create_mutation("exchange_namespaces", "a", to_namespace="b"))
    get_json(node, f"/v1/namespaces/a/views/{view_id}", "DELETE")
    exit_code, output, duration_s = run_erasure(deployment, "--end-views", max_duration_s=60)
summary = f"the erasure exited with {exit_code} after {duration_s:.0f} s: {output}"
report_findings([summary] * (exit_code != 0), summary)
