#!/usr/bin/env python3
"""REC7, REC1: a transfer that progresses does not time out before its call does, and every
operation settles.

Each node has a link of 8 MiB/s to the store. One transaction puts 56 parts of 2 MiB, so its segment
takes 14 s. The leader reports that it is stalled after 4 s, although the upload progresses, and is
sealed 6 s later. So is each successor. With --control, nobody else writes meanwhile, and the
transaction is sent to the leader.
"""

import http.client
import itertools
import json
import os
import threading
import time
from urllib.parse import urlsplit

from _deployment import (
    build_tar,
    generate_operation_id,
    publish_part,
    report_findings,
    send_request,
)
from _log import IS_CONTROL, LogDeployment, get_status, require_setup

PART_COUNT = 56
TIMEOUT_S = 100


def publish_small_parts(node, is_stopped, commit_times):
    for index in itertools.count():
        if is_stopped.wait(0.2):
            return
        if publish_part(node, "events", f"{node['server_id']}_{index}", b"x")[0] == 200:
            commit_times.append(time.monotonic())


with LogDeployment("--latency", "s3") as deployment:
    nodes = [deployment.start_node_with_link(f"server-{index}", 8 << 20) for index in range(3)]
    require_setup(
        publish_part(nodes[0], "events", "first", b"x")[0] == 200, "the first publish failed"
    )
    mutations = []
    for index in range(PART_COUNT):
        archive = build_tar({f"column_{number}": os.urandom(500 << 10) for number in range(4)})
        status, body = send_request(
            nodes[0]["url"], "POST", "/v1/namespaces/events/uploads", archive
        )
        require_setup(status == 200, f"an upload failed: {body[:200]}")
        mutations.append(
            {
                "type": "put",
                "namespace": "events",
                "name": f"part_{index}",
                "upload_id": json.loads(body)["upload_id"],
            }
        )

    is_stopped, commit_times = threading.Event(), []
    writers = [
        threading.Thread(target=publish_small_parts, args=(node, is_stopped, commit_times))
        for node in ([] if IS_CONTROL else nodes)
    ]
    for writer in writers:
        writer.start()
    start_time = time.monotonic()
    connection = http.client.HTTPConnection(
        urlsplit(nodes[0]["url"]).netloc, timeout=TIMEOUT_S + 20
    )
    connection.request(
        "POST",
        f"/v1/transactions?timeout_ms={TIMEOUT_S * 1000}",
        json.dumps({"mutations": mutations}),
        {"Idempotency-Key": generate_operation_id()},
    )
    outcome = json.loads(connection.getresponse().read())
    duration_s = time.monotonic() - start_time
    is_stopped.set()
    for writer in writers:
        writer.join()

    seal_count = sum(get_status(node)["counters"].get("log.seals_created", 0) for node in nodes)
    summary = (
        f"the transaction is {outcome.get('outcome')} after {duration_s:.0f} s; {seal_count} "
        "logs of healthy "
        f"nodes were sealed, and {len(commit_times)} small parts were committed meanwhile"
    )
    report_findings([] if outcome.get("outcome") == "committed" else [summary], summary)
