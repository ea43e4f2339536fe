#!/usr/bin/env python3
"""A conditional multipart write without an invocation id gets 412 from its own identical, earlier
write.

The client loses the answer to its completion, and repeats the whole write with the same bytes and
If-None-Match: *. docs/s3-gateway.md promises 503 for a conditional write whose content a recent
write without an id has stored.

With --control, both writes are single PUTs.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, build_completion, find_elements, require_setup

CONDITION = {"if-none-match": "*"}


def write_object(client):
    if IS_CONTROL:
        return client.send_request("PUT", "/events/commit", b"rows", headers=CONDITION).status
    upload_id = find_elements(
        client.send_request("POST", "/events/commit", query={"uploads": ""}).body, "UploadId"
    )[0]
    part = client.send_request(
        "PUT", "/events/commit", b"rows", {"uploadId": upload_id, "partNumber": "1"}
    )
    return client.send_request(
        "POST",
        "/events/commit",
        build_completion([part.headers["etag"]]),
        {"uploadId": upload_id},
        CONDITION,
    ).status


def main():
    with Deployment() as deployment:
        client = S3Client(deployment.start_node("db-1")["s3_url"])
        require_setup(write_object(client) == 200, "the first write failed")
        status = write_object(client)
    report_findings(
        [f"the repeated write got {status} instead of 503"] if status != 503 else [],
        "the repeated write got 503",
    )


if __name__ == "__main__":
    main()
