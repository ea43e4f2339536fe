#!/usr/bin/env python3
"""B4, S71, S125: `deed fsck --rebuild-index` lowers a count too far, so the collector deletes the
blob of a live part, if a table is split and joined again before the trace reaches it.

A proxy delays the trace after its listing of the namespaces, as a pool with many namespaces does.
While the table is split, one of two parts that share a blob is removed. With --control, the table
is not joined. With --check-only, fsck has no --rebuild-index, and must report no problem.
"""

import os
import sys
import threading
import time
from urllib.parse import unquote

from _assumptions import StoreProxy
from _catalog_helpers import create_properties, split_table
from _deployment import read_part, report_findings, wait_until
from _leads_helpers import (
    IS_CONTROL,
    commit_mutations,
    create_mutation,
    fill_table,
    format_reply,
)
from _repair import OperatorDeployment, collect_json, publish, require
from _shards import sum_counter

OPTIONS = ("--split-load", "40", "--catalog-limit", "256KiB")
COLLECTOR_OPTIONS = ("--gc-retention", "1", "--gc-interval", "0.5")
IS_CHECK_ONLY = "--check-only" in sys.argv
CONTENT = os.urandom(3 << 20)
is_listed, is_delayed, is_released = threading.Event(), threading.Event(), threading.Event()


class DelayProxy(StoreProxy):
    """Delays the reads of the directory of unloaded shards that follow the trace's listing."""

    has_read_checkpoint = False

    def handle_exchange(self, method, target, headers, body):
        if method == "GET" and "/checkpoints/" in target:
            self.has_read_checkpoint = True
        elif self.has_read_checkpoint and "prefix=pool/namespaces/" in unquote(target):
            is_listed.set()
        elif is_listed.is_set() and target.startswith("/deed/pool/unloaded/"):
            is_delayed.set()
            is_released.wait(60)
        return self.forward_request(method, target, headers, body)


def wait_for_rounds(deployment, round_count):
    last_round = deployment.get_committed_round() + round_count
    wait_until(lambda: deployment.get_committed_round() >= last_round, f"round {last_round}")


with OperatorDeployment() as deployment:
    nodes = [deployment.start_node(name, *OPTIONS, *COLLECTOR_OPTIONS) for name in ("a", "b")]
    commit_mutations(nodes[0], create_properties("t", 1))
    require(publish(nodes[0], "t", "original", CONTENT)[0] == 200, "the publish failed")
    commit_mutations(
        nodes[0], create_mutation("clone", "t", name="original", to_namespace="u", to_name="clone")
    )
    fill_table(nodes[0], "t", 4000)
    wait_until(lambda: sum_counter(nodes, "catalog.flushes") > 0, "the flush of the catalog")
    wait_for_rounds(deployment, 3)

    store_endpoint = deployment.endpoint
    deployment.endpoint = DelayProxy(store_endpoint).url
    fsck = deployment.start_command("fsck", "--json", *["--rebuild-index"] * (not IS_CHECK_ONLY))
    deployment.endpoint = store_endpoint
    wait_until(is_delayed.is_set, "the trace's listing of the namespaces")
    split_table(nodes, "t", 2)
    commit_mutations(nodes[0], create_mutation("remove", "t", name="original"))
    if not IS_CONTROL:
        commit_mutations(nodes[0], create_properties("t", 1))
        wait_until(lambda: sum_counter(nodes, "shard.joins") > 0, "the join")
        time.sleep(1)  # The shards resolve their intents.
    is_released.set()
    exit_code, report = collect_json(fsck)
    summary = f"fsck exited with {exit_code}: {format_reply(report)}"
    print(summary)
    if IS_CHECK_ONLY:
        report_findings([summary] * (exit_code != 0), summary)

    wait_for_rounds(deployment, 8)
    time.sleep(2)  # The retention period ends.
    status, content = read_part(deployment.start_node("c", "--no-gc"), "u", "clone")
    finding = (
        f"fsck --rebuild-index exited with {exit_code}, the pool has "
        f"{len(deployment.list_keys('pool/blobs/'))} blobs, and the read of u/clone got {status}: "
        f"{content[:200]!r}"
    )
report_findings([finding] * (content != CONTENT), "the clone is readable")
