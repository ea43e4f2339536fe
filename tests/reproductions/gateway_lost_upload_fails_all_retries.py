#!/usr/bin/env python3
"""GW2, REC1: one lost upload makes every retry of a call without a try number fail with 503.

A gateway is paused during a PUT with a call id, and another node seals its log. That try then
submits its lost upload under each of the call's eight operation ids, so none remains for a retry.

With --crt, the tries are those of the CRT client. With --control, they are those of botocore.
"""

import os
import signal
import sys

from _deployment import Deployment, publish_part, report_findings, wait_until
from _gateway import IS_CONTROL, S3Client, require_setup, sign_request

CONTENT = os.urandom(12 << 20)


def get_headers(try_number):
    if not IS_CONTROL and "--crt" not in sys.argv:
        return {"x-amz-meta-deed-call-id": "call-1"}
    return {
        "user-agent": "Botocore/1.40" if IS_CONTROL else "Botocore/1.40 CRTS3NativeClient/0.1",
        "amz-sdk-invocation-id": "33a04f86-0000-4000-a178-266500000000",
        "amz-sdk-request": f"attempt={try_number if IS_CONTROL else 1}",
    }


with Deployment() as deployment:
    paused_node, other_node = (
        deployment.start_node(name, "--gc-interval", "0.5") for name in ("db-1", "db-2")
    )
    publish_part(paused_node, "events", "first", b"1")
    client = S3Client(paused_node["s3_url"])
    target, headers = sign_request(
        client.host, client.credentials, "PUT", "/events/state", CONTENT, None, get_headers(1)
    )
    headers["content-length"] = str(len(CONTENT))
    client.connection.request("PUT", target, CONTENT[:-1], headers)
    wait_until(lambda: deployment.list_keys("pool/blobs/"), "the upload of the first chunk")
    paused_node["process"].send_signal(signal.SIGSTOP)
    publish_part(other_node, "events", "second", b"2")
    last_round = deployment.get_committed_round() + 4
    wait_until(lambda: deployment.get_committed_round() >= last_round, "four collector rounds")
    paused_node["process"].send_signal(signal.SIGCONT)
    publish_part(paused_node, "events", "third", b"3")
    client.connection.send(CONTENT[-1:])
    statuses = [client.connection.getresponse().status]
    require_setup(statuses[0] in (200, 503), f"the first try got {statuses[0]}")
    other_client = S3Client(other_node["s3_url"])
    statuses += [
        other_client.send_request("PUT", "/events/state", CONTENT, None, get_headers(number)).status
        for number in (2, 3, 4)
    ]
report_findings(
    [f"the tries got {statuses} after one lost upload"] * (statuses[-1] != 200),
    f"the tries got {statuses}",
)
