#!/usr/bin/env python3
"""docs/s3-gateway.md: each try of a call, on any node, gets the first one's answer.

A node of 0.2 (in DEED_PREVIOUS_BIN_DIR) commits a CompleteMultipartUpload, and is replaced by
this build, which receives the SDK's retry. With --control, this build receives both tries.
"""

import os
import uuid
from pathlib import Path

from _deployment import BIN_DIRECTORY, Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, build_completion, find_elements, require_setup

older_directory = Path(os.environ.get("DEED_PREVIOUS_BIN_DIR", "")).resolve()
require_setup((older_directory / "deed").is_file(), "set DEED_PREVIOUS_BIN_DIR")
first_program = (BIN_DIRECTORY if IS_CONTROL else older_directory) / "deed"
with Deployment() as deployment:
    options = ["--pool", "s3://deed/pool", "--endpoint", deployment.endpoint]
    for listener in ("--listen", "--peer-listen", "--s3-listen"):
        options += [listener, "127.0.0.1:0"]
    node = deployment.start_process([first_program, "node", "--server-id", "server0", *options])
    client = S3Client(node["s3_url"])
    response = client.send_request("POST", "/bucket/key", query={"uploads": ""})
    query = {"uploadId": find_elements(response.body, "UploadId")[0]}
    response = client.send_request("PUT", "/bucket/key", b"data", query | {"partNumber": "1"})
    body = build_completion([response.headers["etag"]])
    invocation_id = str(uuid.uuid4())

    def send_completion(gateway, try_number):
        headers = {
            "amz-sdk-invocation-id": invocation_id,
            "amz-sdk-request": f"attempt={try_number}; max=3",
        }
        return S3Client(gateway["s3_url"]).send_request("POST", "/bucket/key", body, query, headers)

    first = send_completion(node, 1)
    require_setup(find_elements(first.body, "ETag"), f"the first try got {first}")
    node["process"].terminate()
    node["process"].wait()
    retry = send_completion(deployment.start_node("server0"), 2)
report_findings(
    [f"the retry of a committed completion got {retry.status}, {retry.body}"]
    * (find_elements(retry.body, "ETag") != find_elements(first.body, "ETag")),
    "the retry got the first try's ETag",
)
