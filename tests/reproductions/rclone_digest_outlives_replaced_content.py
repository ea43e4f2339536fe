#!/usr/bin/env python3
"""rclone gets no digest of earlier content after a native mutation has changed an object's bytes.

rclone uploads a small file. A native clone then replaces the object's file with other bytes of the
same size, and keeps the attributes (TX7). rclone downloads the object, and syncs it into a mirror
with --checksum. With --control, the first upload is a plain PUT with Content-MD5 instead.
"""

import base64
import hashlib
from pathlib import Path

from _deployment import Deployment, build_tar, report_findings
from _gateway import IS_CONTROL, S3Client, find_engine_program, require_setup
from _gateway_helpers import ApiClient, run_s3_program

OLD_CONTENT, NEW_CONTENT = b"version-1", b"VERSION-2"

findings = []
with Deployment() as deployment:
    node = deployment.start_node("server")
    client, api = S3Client(node["s3_url"]), ApiClient(node)
    rclone = find_engine_program("clients/bin/rclone")
    source_directory = Path(deployment.directory.name, "source")
    target_directory = Path(deployment.directory.name, "target")
    source_directory.mkdir()
    (source_directory / "model").write_bytes(OLD_CONTENT)

    def run_rclone(*arguments):
        return run_s3_program(deployment, node["s3_url"], rclone, *arguments, "--retries", "1")

    if IS_CONTROL:
        digest = base64.b64encode(hashlib.md5(OLD_CONTENT).digest()).decode()
        client.send_request("PUT", "/events/model", OLD_CONTENT, headers={"content-md5": digest})
    else:
        require_setup(run_rclone("copy", source_directory, "pool:events").returncode == 0, "upload")
    status, upload = api.send_request(
        "POST", "/v1/namespaces/events/uploads", build_tar({"data": NEW_CONTENT})
    )
    require_setup(status in (200, 201), f"the upload got {status}: {upload}")
    api.commit_transaction(
        {
            "type": "clone",
            "namespace": "events",
            "name": "model",
            "to_name": "model",
            "overwrite": True,
            "upload_id": upload["upload_id"],
        }
    )
    response = client.send_request("GET", "/events/model")
    require_setup(response.body == NEW_CONTENT, f"the clone has left {response.body}")
    result = run_rclone("copy", "pool:events", target_directory)
    if result.returncode != 0:
        findings.append(f"rclone cannot download the object: {result.stderr.splitlines()[0]}")
    result = run_rclone("check", source_directory, "pool:events")
    if result.returncode == 0 and "could not be checked" not in result.stderr:
        findings.append("rclone check reports that the old file and the new object have one digest")
report_findings(findings, "rclone downloaded the new content, and got no earlier digest")
