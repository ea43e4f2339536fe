#!/usr/bin/env python3
"""A write into a renamed or deleted bucket gets 404 NoSuchBucket (K26).

With --control, the buckets are neither renamed nor deleted.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, build_completion, find_elements, require_setup
from _gateway_helpers import ApiClient, create_transfer

findings = []
with Deployment() as deployment:
    node = deployment.start_node("server")
    client = S3Client(node["s3_url"])
    require_setup(client.send_request("PUT", "/source/key", b"x").status == 200, "a PUT failed")
    for bucket, mutation in (
        ("renamed", create_transfer("rename_namespace", "renamed", "other")),
        ("deleted", {"type": "delete_namespace", "namespace": "deleted"}),
    ):
        path = f"/{bucket}/key"
        require_setup(client.send_request("PUT", path, b"x").status == 200, "a PUT failed")
        creation = client.send_request("POST", path, query={"uploads": ""})
        upload = {"uploadId": find_elements(creation.body, "UploadId")[0]}
        part = client.send_request("PUT", path, b"x", upload | {"partNumber": "1"})
        if not IS_CONTROL:
            ApiClient(node).commit_transaction(mutation)
        for operation, request in {
            "PutObject": ("PUT", path, b"y"),
            "CopyObject": ("PUT", path, b"", None, {"x-amz-copy-source": "/source/key"}),
            "CompleteMultipartUpload": (
                "POST",
                path,
                build_completion([part.headers["etag"]]),
                upload,
            ),
        }.items():
            response = client.send_request(*request)
            answer = " ".join([str(response.status), *find_elements(response.body, "Code")])
            print(f"{operation} in the bucket {bucket}: {answer}")
            expected = ["200"] if IS_CONTROL else ["404 NoSuchBucket", "404 NoSuchUpload"]
            if answer not in expected and (finding := f"{operation} gets {answer}") not in findings:
                findings.append(finding)
report_findings(findings, "every answer was the expected one")
