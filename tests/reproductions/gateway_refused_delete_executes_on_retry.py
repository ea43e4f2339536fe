#!/usr/bin/env python3
"""GW2: each try of a DELETE with an invocation id gets the first answer, also if that was 404.

The first try meets a deleted bucket. The bucket is created again, and gets a new object under that
key. The second try then arrives. With --control, the call is a PUT.
"""

import uuid

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup
from _gateway_helpers import ApiClient

with Deployment() as deployment:
    node = deployment.start_node("server")
    client = S3Client(node["s3_url"])
    invocation_id = str(uuid.uuid4())

    def send_try(try_number):
        headers = {
            "amz-sdk-invocation-id": invocation_id,
            "amz-sdk-request": f"attempt={try_number}; max=3",
        }
        return client.send_request(
            "PUT" if IS_CONTROL else "DELETE", "/events/key", headers=headers
        ).status

    require_setup(client.send_request("PUT", "/events/key", b"old").status == 200, "a PUT failed")
    ApiClient(node).commit_transaction({"type": "delete_namespace", "namespace": "events"})
    require_setup(send_try(1) == 404, "the first try did not get 404")
    require_setup(client.send_request("PUT", "/events").status == 200, "CreateBucket failed")
    require_setup(client.send_request("PUT", "/events/key", b"new").status == 200, "a PUT failed")
    status = send_try(2)
    response = client.send_request("GET", "/events/key")
summary = f"the second try got {status}, and a GET of the new object got {response.status}"
report_findings([summary] * (status != 404 or response.body != b"new"), summary)
