#!/usr/bin/env python3
"""GC8, GC12: an erasure does not take longer with each earlier transfer between two leaders.

Two tables with catalog runs and different leaders are exchanged 30 times while a view is open. The
view is released, and the idle pool is erased. With --control, they are exchanged twice.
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
from _repair import require
from _shards import Connection

NODE_OPTIONS = ("--catalog-limit", "256KiB", "--gc-interval", "0.3")

with Deployment() as deployment:
    nodes = {}
    for table in "ab":
        nodes[table] = deployment.start_node(f"server-{table}", *NODE_OPTIONS)
        fill_table(nodes[table], table, 2000)
    time.sleep(2)  # The leaders flush the catalogs.
    node = nodes["a"]
    view_id = get_json(node, "/v1/namespaces/a/views?lease_ms=600000", "POST")["view_id"]
    for _ in range(2 if IS_CONTROL else 30):
        commit_mutations(node, create_mutation("exchange_namespaces", "a", to_namespace="b"))
    led_shards = [Connection(node).list_led_shards() for node in nodes.values()]
    require(all({"a", "b"} & set(names) for names in led_shards), f"the nodes lead {led_shards}")
    get_json(node, f"/v1/namespaces/a/views/{view_id}", "DELETE")
    exit_code, output, duration_s = run_erasure(deployment, "--end-views", max_duration_s=20)
summary = f"the erasure exited with {exit_code} after {duration_s:.0f} s: {output}"
report_findings([summary] * (exit_code != 0), summary)
