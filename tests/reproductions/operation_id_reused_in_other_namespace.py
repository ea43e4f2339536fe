#!/usr/bin/env python3
"""One operation id commits two different operations if their home namespaces differ (OUT2).

With `--control`, both operations have the same home namespace.
"""

import json

from _clients import IS_CONTROL, fail_setup
from _deployment import (
    Deployment,
    generate_operation_id,
    publish_part,
    report_findings,
    send_request,
)

with Deployment() as deployment:
    node = deployment.start_node("server-0", "--max-shards", "1")
    operation_id = generate_operation_id()
    if publish_part(node, "events", "all_1_1_0", b"first", operation_id)[0] != 200:
        fail_setup("the first publish is not committed")
    # Both requests mutate `events`. The rename's target is the home, because it is less in byte
    # order.
    rename = {
        "type": "rename",
        "namespace": "events",
        "name": "all_1_1_0",
        "to_name": "all_1_1_0_old",
        "to_namespace": "events" if IS_CONTROL else "detached",
    }
    status, body = send_request(
        node["url"],
        "POST",
        "/v1/transactions",
        json.dumps({"mutations": [rename]}),
        {"Idempotency-Key": operation_id},
    )
    report_findings(
        [f"a rename with the id of a committed publish got {status} instead of 422: {body[:150]!r}"]
        if status == 200
        else [],
        f"the reused operation id got {status}",
    )
