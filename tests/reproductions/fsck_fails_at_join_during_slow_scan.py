#!/usr/bin/env python3
"""DMG3: `deed fsck` passes an intact pool, also if a table is joined while it reads the table's
runs.

The reads of fsck are delayed beyond `gc-retention`, which the script shortens to 1 s. With
--control, the table is not joined.
"""

import threading
import time

from _assumptions import StoreProxy
from _deployment import report_findings, wait_until
from _leads_helpers import IS_CONTROL, commit_mutations, fill_table, format_reply
from _repair import OperatorDeployment, collect_json
from _tables_helpers import create_set_properties, split_table

OPTIONS = ("--split-load", "40", "--catalog-limit", "256KiB")
COLLECTOR_OPTIONS = ("--gc-retention", "1", "--gc-interval", "0.2")
is_delayed, is_released = threading.Event(), threading.Event()


class DelayProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if method == "GET" and target.startswith("/deed/pool/packs/"):
            is_delayed.set()
            is_released.wait(60)
        return self.forward_request(method, target, headers, body)


with OperatorDeployment() as deployment:
    nodes = [deployment.start_node(name, *OPTIONS, *COLLECTOR_OPTIONS) for name in ("a", "b")]
    commit_mutations(nodes[0], create_set_properties("t", max_shards=2))
    split_table(nodes, "t", 2)
    fill_table(nodes[0], "t", 4000)
    time.sleep(5)  # The leaders flush their catalogs.
    store_endpoint = deployment.endpoint
    deployment.endpoint = DelayProxy(store_endpoint).url
    fsck = deployment.start_command("fsck", "--json")
    deployment.endpoint = store_endpoint
    wait_until(is_delayed.is_set, "the read of a run")
    commit_mutations(nodes[0], create_set_properties("t", max_shards=2 if IS_CONTROL else 1))
    time.sleep(20)
    is_released.set()
    exit_code, report = collect_json(fsck)
summary = f"fsck exited with {exit_code}: {format_reply(report)}"
report_findings([summary] * (exit_code != 0), summary)
