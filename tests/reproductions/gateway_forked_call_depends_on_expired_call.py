#!/usr/bin/env python3
"""GW1, GW2, S80: the expiry of another process's receipt changes the outcome of a forked call.

Each case has an earlier and a later call with one amz-sdk-invocation-id. They are signed 14 minutes
behind and ahead, so that a short --receipt-retention expires only the earlier receipt.

- retry: the earlier copy got 404. The later one got 200, and its retry replaces a later write.
- resend: the earlier copy got 200. The later one got 404, and its resend replaces a later write.
- table: the earlier PUT needed a retry. The retry of a PUT with other content gets 503.

The arguments select cases. With --control, the retention is the default, so no receipt expires.
"""

import sys
import time

from _deployment import Deployment, generate_operation_id, report_findings, send_request, wait_until
from _gateway import IS_CONTROL, S3Client, require_setup

OFFSET_S = 14 * 60
EARLY_TIME_S, LATE_TIME_S = time.time() - OFFSET_S, time.time() + OFFSET_S
CASES = [name for name in sys.argv[1:] if name != "--control"] or ["retry", "resend", "table"]

with Deployment() as deployment:
    node = deployment.start_node("db-1", *([] if IS_CONTROL else ["--receipt-retention", "8"]))
    client = S3Client(node["s3_url"])

    def send_try(method, key, time_s, *, body=b"", source=None, try_number=1):
        headers = {
            "user-agent": "aws-sdk-cpp/1.11.833",
            "amz-sdk-invocation-id": "33a04f86-0000-4000-a178-266500000000",
            "amz-sdk-request": f"attempt={try_number}",
        } | ({"x-amz-copy-source": f"/events/{source}"} if source else {})
        offset_s = int(time_s) + 0.2 - time.time()
        return client.send_request(method, f"/events/{key}", body, None, headers, offset_s).status

    statuses = [
        send_try("PUT", "retry", EARLY_TIME_S, source="created"),
        send_try("PUT", "deleted", EARLY_TIME_S, body=b"template"),
        send_try("PUT", "resend", EARLY_TIME_S, source="deleted"),
        send_try("PUT", "table", EARLY_TIME_S, body=b"day 1", try_number=2),
        send_try("DELETE", "deleted", EARLY_TIME_S + 30),
        send_try("PUT", "created", LATE_TIME_S, body=b"template"),
        send_try("PUT", "retry", LATE_TIME_S, source="created"),
        send_try("PUT", "resend", LATE_TIME_S, source="deleted"),
        send_try("PUT", "deleted", LATE_TIME_S, body=b"next template"),
        send_try("PUT", "retry", LATE_TIME_S, body=b"newer"),
        send_try("PUT", "resend", LATE_TIME_S, body=b"newer"),
    ]
    require_setup(
        statuses == [404, 200, 200, 200, 204, 200, 200, 404, 200, 200, 200], f"got {statuses}"
    )
    target = f"/v1/namespaces/events/operations/{generate_operation_id(-OFFSET_S)}?timeout_ms=0"
    wait_until(
        lambda: IS_CONTROL or b"below_horizon" in send_request(node["url"], "GET", target)[1],
        "the expiry of the earlier receipts",
    )
    case_statuses = {
        "retry": send_try("PUT", "retry", LATE_TIME_S + 1, source="created", try_number=2),
        "resend": send_try("PUT", "resend", LATE_TIME_S, source="deleted"),
        "table": send_try("PUT", "table", LATE_TIME_S, body=b"newer", try_number=2),
    }
    contents = {name: client.send_request("GET", f"/events/{name}").body for name in CASES}
report_findings(
    [
        f"case {name} got {case_statuses[name]}, and its object holds {content!r}"
        for name, content in contents.items()
        if content != b"newer"
    ],
    "each object holds its last write",
)
