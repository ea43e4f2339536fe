#!/usr/bin/env python3
"""TTL2: a part in a catalog run expires within seconds of its TTL after a crash of all servers.

A table has a claim with a TTL, and enough other parts for a flush of the catalog. All servers are
killed, and a new one starts. A client polls the claim each second. With --split, the table is split
after the put. With --control, the claim stays resident.
"""

import sys
import time

from _catalog_helpers import split_table
from _deployment import report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_put, fill_table, has_part
from _repair import OperatorDeployment, kill_node, require

TTL_S, MAX_DELAY_S = 30, 12
OPTIONS = ("--split-load", "40", "--catalog-limit", "256KiB")

with OperatorDeployment() as deployment:
    nodes = [deployment.start_node(name, *OPTIONS) for name in "ab"]
    commit_mutations(nodes[0], create_put("table", "claim", ttl_ms=TTL_S * 1000))
    expiry_time = time.monotonic() + TTL_S
    fill_table(nodes[0], "table", 0 if IS_CONTROL else 10_000)
    if "--split" in sys.argv:
        split_table(nodes, "table", 2)
    time.sleep(4)  # The leader flushes the catalog.
    require(has_part(nodes[0], "table", "claim"), "the claim has expired before the crash")
    for node in nodes:
        kill_node(node)
    reader = deployment.start_node("c")
    while has_part(reader, "table", "claim") and time.monotonic() < expiry_time + 60:
        time.sleep(1)
    delay_s = time.monotonic() - expiry_time
summary = f"the claim was visible for {delay_s:.0f} s after the end of its TTL"
report_findings([summary] * (delay_s > MAX_DELAY_S), summary)
