#!/usr/bin/env python3
"""In a split bucket, a retry whose receipt has expired gets 503 for good, although its object is
still current.

docs/s3-gateway.md promises "200, with its ETag" until the object is replaced or deleted, and the
first answer to a repeated completion for at least an hour. --receipt-retention and --split-load are
lowered to shorten the run.

With --control, --max-shards is 1.
"""

import time
import uuid

from _deployment import Deployment, report_findings, wait_until
from _gateway import IS_CONTROL, S3Client, build_completion, find_elements, require_setup

RECEIPT_RETENTION_S = 5


def main():
    findings = []
    with Deployment() as deployment:
        options = [
            "--receipt-retention",
            str(RECEIPT_RETENTION_S),
            "--split-load",
            "20",
            "--max-shards",
            "1" if IS_CONTROL else "3",
        ]
        nodes = [deployment.start_node(f"db-{index}", *options) for index in range(3)]
        client = S3Client(nodes[0]["s3_url"])

        def write_and_check_split():
            for index in range(50):
                client.send_request("PUT", f"/events/load/{index}", b"x")
            return IS_CONTROL or any(
                "moved parts" in node["log_path"].read_text() for node in nodes
            )

        wait_until(write_and_check_split, "the split of the bucket")

        def send_call(invocation_id, try_number, *request, headers=None):
            return client.send_request(
                *request,
                headers={
                    "amz-sdk-invocation-id": invocation_id,
                    "amz-sdk-request": f"attempt={try_number}",
                    **(headers or {}),
                },
            )

        upload_id = find_elements(
            client.send_request("POST", "/events/large", query={"uploads": ""}).body, "UploadId"
        )[0]
        part = client.send_request(
            "PUT", "/events/large", b"rows", {"uploadId": upload_id, "partNumber": "1"}
        )
        calls = {
            "PutObject": (str(uuid.uuid4()), ("PUT", "/events/commit", b"rows", None)),
            "CompleteMultipartUpload": (
                str(uuid.uuid4()),
                (
                    "POST",
                    "/events/large",
                    build_completion([part.headers["etag"]]),
                    {"uploadId": upload_id},
                ),
            ),
        }
        for name, (invocation_id, request) in calls.items():
            require_setup(
                send_call(invocation_id, 1, *request).status == 200, f"the first {name} failed"
            )
        time.sleep(4 * RECEIPT_RETENTION_S)
        for name, (invocation_id, request) in calls.items():
            responses = [send_call(invocation_id, try_number, *request) for try_number in (2, 3, 4)]
            if all(response.status != 200 for response in responses):
                print(find_elements(responses[-1].body, "Message"))
                findings.append(
                    f"the retries of a committed {name} got {[item.status for item in responses]}"
                )
    report_findings(findings, "each retry got 200 from the object that its first try wrote")


if __name__ == "__main__":
    main()
