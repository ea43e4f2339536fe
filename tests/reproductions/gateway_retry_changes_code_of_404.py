#!/usr/bin/env python3
"""GW2: each try of an UploadPart or a CopyObject gets the error code of the first one.

Both get 404 NoSuchBucket, because their bucket or their source is deleted. CreateBucket follows,
and both are retried. With --control, the bucket stays deleted.
"""

import uuid

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_elements, require_setup
from _gateway_helpers import ApiClient

with Deployment() as deployment:
    node = deployment.start_node("server")
    client = S3Client(node["s3_url"])
    require_setup(client.send_request("PUT", "/source/key", b"data").status == 200, "PUT")
    response = client.send_request("POST", "/source/large", query={"uploads": ""})
    part_query = {"partNumber": "1", "uploadId": find_elements(response.body, "UploadId")[0]}
    ApiClient(node).commit_transaction({"type": "delete_namespace", "namespace": "source"})
    invocation_id = str(uuid.uuid4())

    def send_tries(try_number):
        headers = {
            "amz-sdk-invocation-id": invocation_id,
            "amz-sdk-request": f"attempt={try_number}; max=3",
        }
        copy_headers = headers | {"x-amz-copy-source": "/source/key"}
        responses = [
            client.send_request("PUT", "/source/large", b"a", query=part_query, headers=headers),
            client.send_request("PUT", "/target/key", headers=copy_headers),
        ]
        return [(reply.status, *find_elements(reply.body, "Code")) for reply in responses]

    first_answers = send_tries(1)
    if not IS_CONTROL:
        require_setup(client.send_request("PUT", "/source").status == 200, "CreateBucket")
    answers = send_tries(2)
findings = [] if answers == first_answers else [f"{first_answers} became {answers}"]
report_findings(findings, "each retry got the first answer")
