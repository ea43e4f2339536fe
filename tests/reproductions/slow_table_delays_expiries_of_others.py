#!/usr/bin/env python3
"""TTL2: a part is removed within a few seconds of its TTL, also beside a table with slow reads.

The reads of the catalog runs of one table fail, while a marker in them is due. Leases in another
table of that node, which has no runs, expire meanwhile. With --control, no read fails.
"""

import time

from _deployment import report_findings, wait_until
from _leads_helpers import IS_CONTROL, commit_mutations, create_put, fill_table, has_part
from _repair import OperatorDeployment, stop_node

MAX_DELAY_S = 6

with OperatorDeployment() as deployment:
    node = deployment.start_node("server", "--catalog-limit", "256KiB")
    fill_table(node, "slow", 3000, ttl_ms=8000)
    time.sleep(2)  # The leader flushes the catalog.
    stop_node(node)
    node = deployment.start_node("server")
    commit_mutations(node, create_put("slow", "new"))
    if not IS_CONTROL:
        deployment.set_faults({"key_prefix": "pool/packs/", "read_error": 1})
    time.sleep(6)
    delays_s = []
    for _ in range(2):
        commit_mutations(node, create_put("other", "lease", ttl_ms=500))
        expiry_time = time.monotonic() + 0.5
        wait_until(lambda: not has_part(node, "other", "lease"), "the expiry of the lease")
        delays_s.append(time.monotonic() - expiry_time)
summary = f"a lease in the other table was removed {max(delays_s):.1f} s after its TTL"
report_findings([summary] * (max(delays_s) > MAX_DELAY_S), summary)
