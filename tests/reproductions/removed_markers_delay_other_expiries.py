#!/usr/bin/env python3
"""TTL2: a part is removed within a few seconds of its TTL, also after other markers were removed.

A table has 120,000 parts and 60,000 markers, which are removed before their TTL. One more marker
expires directly after them. With --control, the removed markers have no TTL.
"""

import time

from _deployment import Deployment, report_findings, wait_until
from _leads_helpers import (
    IS_CONTROL,
    commit_mutations,
    create_mutation,
    create_put,
    fill_table,
    has_part,
)

MARKER_COUNT = 60_000
TTL_S = 15
MAX_DELAY_S = 7

with Deployment() as deployment:
    node = deployment.start_node("server")
    fill_table(node, "t", MARKER_COUNT, "marker_", ttl_ms=None if IS_CONTROL else TTL_S * 1000)
    commit_mutations(node, create_put("t", "lease", ttl_ms=(TTL_S + 1) * 1000))
    expiry_time = time.monotonic() + TTL_S + 1
    fill_table(node, "t", 2 * MARKER_COUNT)
    time.sleep(2)  # The leader flushes the catalog.
    for start_index in range(0, MARKER_COUNT, 5000):
        names = (f"marker_{index:07}" for index in range(start_index, start_index + 5000))
        commit_mutations(node, *(create_mutation("remove", "t", name=name) for name in names))
    wait_until(lambda: not has_part(node, "t", "lease"), "the expiry of the lease", 120)
    delay_s = time.monotonic() - expiry_time
summary = f"the lease was removed {delay_s:.1f} s after its TTL"
report_findings([summary] * (delay_s > MAX_DELAY_S), summary)
