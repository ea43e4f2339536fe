#!/usr/bin/env python3
"""GW2: a gateway forgets a retry of any SDK that fails while its body is being staged.

A PUT of 160 MiB commits, and its reply is ignored. Its retry fails during an outage of the store.
Another client then replaces the object, and the receipt expires. The next retry reaches the same
process, and is executed again. The tries are signed 14 minutes behind and ahead, so that a short
--receipt-retention expires only the first receipt.

The body exceeds --buffer-limit. With the default limit, 600 MiB give the same result.
With --control, the body has 3 MiB.
"""

import json
import os

from _deployment import Deployment, generate_operation_id, report_findings, send_request, wait_until
from _gateway import IS_CONTROL, S3Client, require_setup

OFFSET_S = 14 * 60
CONTENT = os.urandom((3 if IS_CONTROL else 160) << 20)

with Deployment() as deployment:
    nodes = [
        deployment.start_node(name, "--receipt-retention", "8", "--buffer-limit", str(128 << 20))
        for name in ("db-1", "db-2")
    ]
    first_client, client = (S3Client(node["s3_url"], timeout_s=120) for node in nodes)

    def send_try(gateway_client, try_number, offset_s):
        """Returns the status, or None if the gateway closes the connection during the body."""
        headers = {
            "user-agent": "Botocore/1.40",
            "amz-sdk-invocation-id": "33a04f86-0000-4000-a178-266500000000",
            "amz-sdk-request": f"attempt={try_number}",
        }
        try:
            return gateway_client.send_request(
                "PUT", "/events/state", CONTENT, None, headers, offset_s
            ).status
        except ConnectionError:
            return None

    def set_faults(faults):
        status, body = send_request(
            deployment.endpoint, "PUT", "/_emulator/faults", json.dumps(faults)
        )
        require_setup(status in (200, 204), f"the emulator rejected {faults}: {body}")

    require_setup(send_try(first_client, 1, -OFFSET_S) == 200, "the first try failed")
    set_faults({"error_before_apply": 1, "read_error": 1})
    second_status = send_try(client, 2, -OFFSET_S)
    require_setup(second_status in (503, None), f"try 2 got {second_status}")
    set_faults({})
    status = client.send_request("PUT", "/events/state", b"newer").status
    require_setup(status == 200, f"the later write got {status}")
    target = f"/v1/namespaces/events/operations/{generate_operation_id(-OFFSET_S)}?timeout_ms=0"
    wait_until(
        lambda: b"below_horizon" in send_request(nodes[0]["url"], "GET", target)[1],
        "the expiry of the first receipt",
    )
    third_status = send_try(client, 3, OFFSET_S)
    content = client.send_request("GET", "/events/state").body
report_findings(
    [f"try 3 got {third_status}, and replaced a later write"] * (content != b"newer"),
    f"try 3 got {third_status}, and the later write remains",
)
