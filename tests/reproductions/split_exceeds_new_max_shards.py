#!/usr/bin/env python3
"""PROP7: a table is not split after `max_shards` 1 was acknowledged.

The limit is set while the leader waits for the flush that precedes a split. With --control, it is
set before the load starts.
"""

import threading
import time

from _assumptions import StoreProxy
from _catalog_helpers import insert_parts
from _deployment import report_findings, wait_until
from _leads_helpers import IS_CONTROL, commit_mutations, has_part
from _repair import OperatorDeployment, require
from _shards import run_threads, sum_counter
from _tables_helpers import create_set_properties

is_flushing, is_released = threading.Event(), threading.Event()


class DelayProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if method == "PUT" and target.startswith("/deed/pool/packs/"):
            is_flushing.set()
            is_released.wait(5)
        return self.forward_request(method, target, headers, body)


with OperatorDeployment() as deployment:
    deployment.endpoint = DelayProxy(deployment.endpoint).url
    nodes = [deployment.start_node(name, "--split-load", "40") for name in ("a", "b")]
    commit_mutations(nodes[0], create_set_properties("t", max_shards=1 if IS_CONTROL else 2))
    insert_parts(nodes[0], "t", "", 1500)
    time.sleep(2)  # The nodes learn of each other.
    require(not is_flushing.is_set(), "the table was flushed before the load")
    with run_threads(4, lambda _, step_index: has_part(nodes[0], "t", f"absent_{step_index}")):
        if not IS_CONTROL:
            wait_until(is_flushing.is_set, "the flush before the split")
            commit_mutations(nodes[0], create_set_properties("t", max_shards=1))
        earlier_count = sum_counter(nodes, "shard.splits")
        is_released.set()
        time.sleep(5)
    later_count = sum_counter(nodes, "shard.splits") - earlier_count
summary = f"the table was split {later_count} times after max_shards 1 was acknowledged"
report_findings([summary] * (later_count > 0), summary)
