#!/usr/bin/env python3
"""A write to an unloaded table does not wait for 10 s because other tables are in use.

A restarted node wakes tables whose states exceed its `buffer-limit`, and clients keep writing to
them. With --control, the limit is the default.
"""

import os
import time

from _deployment import Deployment, report_findings, wait_until
from _leads_helpers import IS_CONTROL, commit_mutations, create_mutation, create_put, get_json
from _repair import commit, stop_node
from _shards import run_threads

TABLE_COUNT = 100

with Deployment() as deployment:
    node = deployment.start_node("server", "--gc-retention", "1")
    for index in range(TABLE_COUNT):
        schema = {"schema": os.urandom(120_000).hex()}
        commit_mutations(node, create_mutation("set_properties", f"t{index}", attributes=schema))
    wait_until(lambda: not get_json(node, "/v1/status")["led_namespaces"], "the unloading", 120)
    stop_node(node)
    options = () if IS_CONTROL else ("--buffer-limit", "16MiB")
    node = deployment.start_node("server", "--gc-retention", "1", *options)
    woken_tables, latencies_s = ["t0"], []

    def keep_writing(_thread_index, _step_index):
        for table in list(woken_tables):
            commit(node, [create_put(table, "busy", overwrite=True)])
        time.sleep(0.02)

    with run_threads(1, keep_writing):
        for index in range(1, TABLE_COUNT):
            start_time = time.monotonic()
            commit_mutations(node, create_put(f"t{index}", "first"))
            latencies_s.append(time.monotonic() - start_time)
            woken_tables.append(f"t{index}")
summary = f"the slowest first write took {max(latencies_s):.1f} s"
report_findings([summary] * (max(latencies_s) > 5), summary)
