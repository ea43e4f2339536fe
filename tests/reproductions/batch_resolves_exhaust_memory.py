#!/usr/bin/env python3
"""A batch resolve reserves 6 KiB for a part of any size, so resolves of wide parts exhaust the node
(LIM5, LIM6).

300 clients each resolve 60 parts of 4,000 files. With `--control`, each resolves one such part by
its name.
"""

import json

from _clients import IS_CONTROL, deedstore, measure_request_memory, require_committed
from _deployment import Deployment, report_findings

CLIENT_COUNT = 300
PART_COUNT = 60
# The default `buffer-limit` of 448 MiB, the documented bounds for manifests and followers, and a
# margin.
MAX_GROWTH_MIB = 1200

with Deployment() as deployment:
    node = deployment.start_node("server-0")
    client = deedstore.Client(node["url"])
    files = {
        f"measurements.column_{index:04}.{suffix}": b"%d" % index
        for index in range(2000)
        for suffix in ("bin", "mrk")
    }
    require_committed(client.publish("events", "all_0", files))
    require_committed(
        client.commit(
            deedstore.Clone("events", "all_0", f"all_{index}") for index in range(1, PART_COUNT)
        )
    )
    body = json.dumps({"parts": [{"name": f"all_{index}"} for index in range(PART_COUNT)]})
    request = (
        ("GET", "/v1/namespaces/events/parts/all_0")
        if IS_CONTROL
        else ("POST", "/v1/namespaces/events/resolves", body)
    )
    growth_mib, statuses = measure_request_memory(node, CLIENT_COUNT, *request)
    summary = (
        f"{CLIENT_COUNT} requests raised the resident memory by {growth_mib} MiB; "
        f"statuses: {statuses}"
    )
    report_findings(
        [f"{summary}; buffer-limit is 448 MiB"] if growth_mib > MAX_GROWTH_MIB else [], summary
    )
