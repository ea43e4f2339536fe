#!/usr/bin/env python3
"""CompleteMultipartUpload with a checksum crashes the node if a part's entry in BUCKET/s3-uploads
has no file.

A token that may write the bucket may also write that namespace. It clones the upload's record,
which has no file, to the name of a part. All requests use credentials that are limited to the
prefix "events".

With --control, the clone is left out.
"""

import contextlib
import json
import subprocess
from pathlib import Path

from _deployment import Deployment, generate_operation_id, report_findings, send_request
from _gateway import IS_CONTROL, S3Client, build_completion, find_elements, require_setup

TOKEN = "tenant-token-0123456789"
KEY = ("tenant-key", "tenant-secret-0123456789")
PART_ETAG = "part-" + "0" * 32


def main():
    findings = []
    with Deployment() as deployment:
        access_path = Path(deployment.directory.name, "access.toml")
        access_path.write_text(
            f'[tokens.tenant]\nsecret = "{TOKEN}"\nwrite = ["events"]\n'
            f'[s3-keys.{KEY[0]}]\nsecret = "{KEY[1]}"\nwrite = ["events"]\n'
        )
        node = deployment.start_node("db-1", "--access-file", access_path)
        client = S3Client(node["s3_url"], KEY)
        upload_id = find_elements(
            client.send_request("POST", "/events/key", query={"uploads": ""}).body, "UploadId"
        )[0]
        if not IS_CONTROL:
            clone = {
                "type": "clone",
                "namespace": "events/s3-uploads",
                "name": f"key/key\x01{upload_id}",
                "to_name": f"part/{upload_id}/00001/{PART_ETAG}",
            }
            status, body = send_request(
                node["url"],
                "POST",
                "/v1/transactions",
                json.dumps({"mutations": [clone]}),
                {
                    "Authorization": f"Bearer {TOKEN}",
                    "Content-Type": "application/json",
                    "Idempotency-Key": generate_operation_id(),
                },
            )
            require_setup(status in (200, 400, 403), f"the clone got {status}: {body}")
        try:
            response = client.send_request(
                "POST",
                "/events/key",
                build_completion([PART_ETAG]),
                {"uploadId": upload_id},
                {"x-amz-checksum-crc32": "AAAAAA=="},
            )
            print("the completion got", response.status)
        except OSError:
            with contextlib.suppress(subprocess.TimeoutExpired):
                findings.append(
                    f"the completion ended the node with exit code {node['process'].wait(20)}"
                )
    report_findings(findings, "the node survived the completion")


if __name__ == "__main__":
    main()
