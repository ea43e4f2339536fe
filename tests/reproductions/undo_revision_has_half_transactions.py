#!/usr/bin/env python3
"""In a split table, the revision that the undo of a prefix returns has half of other transactions,
and its feed stops silently.

Clients rename 12 parts outside the prefix continuously. Requests to two nodes take 30 and 60 ms.
With --control, the table is not split.
"""

import itertools
import sys
import threading

from _deployment import Deployment, report_findings, wait_until
from _history import (
    call_api,
    commit_mutations,
    list_parts,
    publish_files,
    require_success,
    start_proxied_node,
)

PART_COUNT = 12
IS_CONTROL = "--control" in sys.argv
OPTIONS = ["--split-load", "20", "--max-shards", "1" if IS_CONTROL else "3"]


def is_split():
    for _ in range(30):
        call_api(nodes[0], "GET", "/v1/namespaces/table/parts/absent")
    return any(
        call_api(node, "GET", "/v1/status")[1]["counters"].get("shard.splits") for node in nodes
    )


def rename_repeatedly(index):
    for step in itertools.takewhile(lambda _: not stop.wait(0.01), itertools.count()):
        commit_mutations(
            nodes[index % 3],
            {
                "type": "rename",
                "namespace": "table",
                "name": f"moved-{index}-{step}",
                "to_name": f"moved-{index}-{step + 1}",
            },
        )


def has_feed_stopped_early(revision):
    while True:
        status, page = call_api(
            nodes[0], "GET", "/v1/namespaces/table/changes", after=revision, timeout_ms=5000
        )
        if status != 200 or not page["changes"]:
            return status == 200 and list_parts(
                nodes[0], "table", revision=page["revision"]
            ) != list_parts(nodes[0], "table")
        revision = page["revision"]


with Deployment() as deployment:
    nodes = [
        start_proxied_node(deployment, f"server-{index}", *OPTIONS, delay_s=0.03 * index)[0]
        for index in range(3)
    ]
    for index in range(PART_COUNT):
        publish_files(nodes[0], "table", f"moved-{index}-0", {"data": b"1"})
    if not IS_CONTROL:
        wait_until(is_split, "a split")
    stop, revisions, counts = threading.Event(), [], []
    clients = [
        threading.Thread(target=rename_repeatedly, args=(index,), daemon=True)
        for index in range(PART_COUNT)
    ]
    for client in clients:
        client.start()
    for _ in range(8):
        publish_files(nodes[0], "table", "dropped/part", {"data": b"1"})
        drop = commit_mutations(
            nodes[0], {"type": "drop", "namespace": "table", "prefix": "dropped/"}
        )
        request = {"before": drop["operation_id"], "prefix": "dropped/", "dry_run": True}
        revision = require_success(
            call_api(nodes[0], "POST", "/v1/namespaces/table/restores", request), "restore"
        )["revision"]
        status, page = call_api(
            nodes[0], "GET", "/v1/namespaces/table/parts", revision=revision, prefix="moved-"
        )
        if status == 200 and len(page["parts"]) != PART_COUNT:
            revisions.append(revision)
            counts.append(len(page["parts"]))
    stop.set()
    for client in clients:
        client.join()
    findings = (
        [f"{len(counts)} of 8 revisions list {counts} parts instead of {PART_COUNT}"]
        if counts
        else []
    )
    if revisions and has_feed_stopped_early(revisions[0]):
        findings.append("the feed from the first answers 200 without its remaining changes")
    report_findings(findings, "no revision had half of a rename")
