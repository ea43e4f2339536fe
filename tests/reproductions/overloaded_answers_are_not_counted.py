#!/usr/bin/env python3
"""deed_operations_total{outcome="unresolved"} must count the publishes that are answered as
unresolved.

The store is slow, so publishes of 3 MiB fill the node's buffer. With --control, they have 1 KiB,
and time out after their submission instead.
"""

import collections
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from _deployment import (
    Deployment,
    build_tar,
    generate_operation_id,
    publish_part,
    report_findings,
    send_request,
)
from _user import exit_with_setup_error, scrape_node

UNRESOLVED_SERIES = 'deed_operations_total{outcome="unresolved"}'
is_control = "--control" in sys.argv
archive = build_tar({"data": os.urandom(1024 if is_control else 3 << 20)})


def publish_archive(index):
    try:
        _, body = send_request(
            node["url"],
            "PUT",
            f"/v1/namespaces/table/parts/part_{index}?timeout_ms=3000",
            archive,
            {"Idempotency-Key": generate_operation_id()},
        )
    except OSError:  # The node may close the connection before it has read the body.
        return "disconnected", None
    reply = json.loads(body)
    return reply.get("outcome"), reply.get("reason")


with Deployment() as deployment:
    node = deployment.start_node("server-0")
    if publish_part(node, "table", "first", b"content")[0] != 200:
        exit_with_setup_error("the first publish was not committed")
    send_request(
        deployment.endpoint, "PUT", "/_emulator/faults", b'{"throttle": 1, "methods": ["PUT"]}'
    )
    with ThreadPoolExecutor(400) as executor:
        outcome_counts = collections.Counter(executor.map(publish_archive, range(400)))
    answer_count = sum(
        count for (outcome, _), count in outcome_counts.items() if outcome == "unresolved"
    )
    metrics = scrape_node(node)
    print(
        dict(outcome_counts),
        {name: value for name, value in metrics.items() if "deed_operations_total" in name},
    )
    if answer_count == 0:
        exit_with_setup_error("no publish was answered as unresolved")
    metric_count = int(metrics[UNRESOLVED_SERIES])
    report_findings(
        [
            f"{answer_count} publishes were answered as unresolved, but {UNRESOLVED_SERIES} is "
            f"{metric_count}"
        ]
        if metric_count < answer_count
        else [],
        f"all {answer_count} unresolved answers were counted",
    )
