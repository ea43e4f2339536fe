#!/usr/bin/env python3
"""A version that an open view retains is read as `expired` after a split, a repack and a restart.

With --control, the namespace is not split.
"""

import sys
import time

from _deployment import Deployment, build_tar, report_findings, send_request, wait_until
from _history import call_api, commit_mutations, list_parts, publish_files, require_success

RETENTION_S, PART_COUNT = 8, 12
IS_CONTROL = "--control" in sys.argv
OPTIONS = [
    "--gc-interval",
    "0.3",
    "--gc-retention",
    str(RETENTION_S),
    "--cache-limit",
    "0",
    "--split-load",
    "20",
    "--max-shards",
    "1" if IS_CONTROL else "2",
]


def create_put(node, namespace, name, content):
    upload = require_success(
        call_api(node, "POST", f"/v1/namespaces/{namespace}/uploads", build_tar({"data": content})),
        "upload",
    )
    return {"type": "put", "namespace": namespace, "name": name, "upload_id": upload["upload_id"]}


def get_counter(nodes, name):
    return sum(call_api(node, "GET", "/v1/status")[1]["counters"].get(name, 0) for node in nodes)


def is_split(nodes):
    for _ in range(20):
        call_api(nodes[0], "GET", "/v1/namespaces/table/parts/absent")
    return get_counter(nodes, "shard.splits") > 0


with Deployment() as deployment:
    nodes = [deployment.start_node(f"server-{index}", *OPTIONS) for index in range(2)]
    contents = {f"part-{index}": f"old {index} ".encode() * 500 for index in range(PART_COUNT)}
    publish_files(nodes[0], "temporary", "first", {"data": b"1"})
    publish_files(nodes[0], "table", "first", {"data": b"1"})
    # The parts share a segment with one whose removal makes the collector repack them.
    commit_mutations(
        nodes[0],
        create_put(nodes[0], "temporary", "large", b"x" * 900_000),
        *(create_put(nodes[0], "table", name, content) for name, content in contents.items()),
    )
    view = require_success(
        call_api(nodes[0], "POST", "/v1/namespaces/table/views", lease_ms=3_600_000), "view"
    )
    versions = {
        name: part["version"]
        for name, part in list_parts(nodes[0], "table", revision=view["revision"]).items()
    }
    if not IS_CONTROL:
        wait_until(lambda: is_split(nodes), "a split")
    commit_mutations(nodes[0], {"type": "remove", "namespace": "temporary", "name": "large"})
    wait_until(lambda: get_counter(nodes, "repack.relocated_parts") >= PART_COUNT, "a repack")
    time.sleep(6)  # The other node repacks meanwhile.
    for name in contents:
        publish_files(
            nodes[0], "table", name, {"data": f"new {name} ".encode() * 5000}, overwrite="true"
        )

    failures, start_time, restart_count = [], time.monotonic(), 0
    while time.monotonic() < start_time + 3 * RETENTION_S and not failures:
        # Each graceful restart gives the shards a new leader.
        if time.monotonic() > start_time + (restart_count + 1) * 0.73 * RETENTION_S:
            restart_count += 1
            for index, node in enumerate(nodes):
                node["process"].terminate()
                node["process"].wait()
                nodes[index] = deployment.start_node(f"server-{index}", *OPTIONS)
        for name, content in contents.items():
            status, body = send_request(
                nodes[0]["url"],
                "GET",
                f"/v1/namespaces/table/parts/{name}/files/data?version={versions[name]}",
            )
            if status in (404, 410) or (status == 200 and body != content):
                failures.append(f"status {status} {body[:200].decode().strip()}")
        time.sleep(0.3)
    require_success(
        call_api(nodes[0], "POST", f"/v1/namespaces/table/views/{view['view_id']}"),
        "renewal of the view",
    )
    report_findings(
        [
            f"{len(failures)} of {PART_COUNT} parts of an open view are unreadable after "
            f"{time.monotonic() - start_time:.0f} s and "
            f"{restart_count} rolling restarts: {failures[0]}"
        ]
        if failures
        else [],
        "all parts of the view stayed readable",
    )
