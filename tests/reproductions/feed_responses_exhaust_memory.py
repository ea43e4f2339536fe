#!/usr/bin/env python3
"""Reads of the change feed reserve no memory, so subscribers of one large transaction exhaust the
node (LIM5).

100 subscribers read the feed after a snapshot of 100,000 parts. With `--control`, they list the
parts instead.
"""

from _clients import IS_CONTROL, deedstore, measure_request_memory, require_committed
from _deployment import Deployment, report_findings

SUBSCRIBER_COUNT = 100
# The default `buffer-limit` of 448 MiB, the documented bounds for manifests and followers, and a
# margin.
MAX_GROWTH_MIB = 1200

with Deployment() as deployment:
    node = deployment.start_node("server-0")
    client = deedstore.Client(node["url"], timeout_s=90, try_timeout_s=60)
    require_committed(client.publish("events", "all_0", {"data": b"1"}))
    for batch_index in range(5):
        require_committed(
            client.commit(
                deedstore.Clone("events", "all_0", f"all_{batch_index}_{index}_0")
                for index in range(20_000)
            )
        )
    revision = client.get_revision("copy")
    require_committed(client.commit([deedstore.Snapshot("events", "copy")]))
    target = "parts?limit=10000" if IS_CONTROL else f"changes?after={revision}"
    growth_mib, statuses = measure_request_memory(
        node, SUBSCRIBER_COUNT, "GET", f"/v1/namespaces/copy/{target}"
    )
    summary = (
        f"{SUBSCRIBER_COUNT} requests raised the resident memory by {growth_mib} MiB; "
        f"statuses: {statuses}"
    )
    report_findings(
        [f"{summary}; buffer-limit is 448 MiB"] if growth_mib > MAX_GROWTH_MIB else [], summary
    )
