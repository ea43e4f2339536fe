#!/usr/bin/env python3
"""A bucket that CreateBucket has created again accepts conditional writes and multipart uploads.

An operator deletes every namespace that `deed ls` shows for a bucket: BUCKET, BUCKET/s3-uploads and
BUCKET/s3-writes. A client later creates the bucket again. With --control, the operator deletes only
BUCKET. The script accepts a refusal of the other two deletions.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_elements, require_setup

CREATE_HEADERS = {"if-none-match": "*"}

with Deployment() as deployment:
    node = deployment.start_node("server")
    client = S3Client(node["s3_url"])
    creation = client.send_request("PUT", "/events/commit", b"first", headers=CREATE_HEADERS)
    upload = client.send_request("POST", "/events/large", query={"uploads": ""})
    require_setup(creation.status == upload.status == 200, "a write to the first bucket failed")
    for namespace in ["events"] if IS_CONTROL else deployment.run_command("ls").stdout.split():
        exit_code = deployment.run_command("delete-namespace", namespace).returncode
        print(f"deed delete-namespace {namespace}: exit code {exit_code}")
    require_setup(client.send_request("HEAD", "/events").status == 404, "the bucket still exists")
    require_setup(client.send_request("PUT", "/events").status == 200, "CreateBucket failed")
    plain_put = client.send_request("PUT", "/events/object", b"1")
    require_setup(plain_put.status == 200, f"an unconditional PUT got {plain_put.status}")
    responses = {
        "a create of an absent key": client.send_request(
            "PUT", "/events/commit", b"second", headers=CREATE_HEADERS
        ),
        "If-Match with the current ETag": client.send_request(
            "PUT", "/events/object", b"2", headers={"if-match": plain_put.headers["etag"]}
        ),
        "CreateMultipartUpload": client.send_request(
            "POST", "/events/large", query={"uploads": ""}
        ),
    }
report_findings(
    [
        f"{name} gets {response.status} {''.join(find_elements(response.body, 'Code'))}"
        for name, response in responses.items()
        if response.status != 200
    ],
    "all three writes got 200",
)
