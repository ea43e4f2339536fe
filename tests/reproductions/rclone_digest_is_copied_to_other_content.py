#!/usr/bin/env python3
"""GW10: rclone downloads an intact object, and gets no digest of earlier content for it.

rclone uploads two small files without any digest in their metadata. Object `rewritten` is then
replaced by a PUT that keeps the metadata of a HEAD. Object `touched` gets `rclone touch`, and then
a native clone that replaces its file. With --control, the PUT has no metadata, and no touch runs.
"""

from pathlib import Path

from _deployment import Deployment, build_tar, report_findings
from _gateway import IS_CONTROL, S3Client, find_engine_program, require_setup
from _gateway_helpers import ApiClient, run_s3_program

OLD_CONTENT, NEW_CONTENT = b"version-1", b"VERSION-2"
KEYS = ("rewritten", "touched")

findings = []
with Deployment() as deployment:
    node = deployment.start_node("server")
    client, api = S3Client(node["s3_url"]), ApiClient(node)
    rclone = find_engine_program("clients/bin/rclone")
    source_directory = Path(deployment.directory.name, "source")
    source_directory.mkdir()

    def run_rclone(*arguments):
        return run_s3_program(deployment, node["s3_url"], rclone, *arguments, "--retries", "1")

    for key in KEYS:
        (source_directory / key).write_bytes(OLD_CONTENT)
    require_setup(run_rclone("copy", source_directory, "pool:events").returncode == 0, "upload")
    headers = client.send_request("HEAD", "/events/rewritten").headers
    metadata = {name: value for name, value in headers.items() if name.startswith("x-amz-meta-")}
    client.send_request(
        "PUT", "/events/rewritten", NEW_CONTENT, headers={} if IS_CONTROL else metadata
    )
    if not IS_CONTROL:
        require_setup(run_rclone("touch", "pool:events/touched").returncode == 0, "touch")
    _, upload = api.send_request(
        "POST", "/v1/namespaces/events/uploads", build_tar({"data": NEW_CONTENT})
    )
    api.commit_transaction(
        {
            "type": "clone",
            "namespace": "events",
            "name": "touched",
            "to_name": "touched",
            "overwrite": True,
            "upload_id": upload["upload_id"],
        }
    )
    for key in KEYS:
        require_setup(client.send_request("GET", f"/events/{key}").body == NEW_CONTENT, key)
        result = run_rclone("copy", f"pool:events/{key}", Path(deployment.directory.name, "target"))
        if result.returncode != 0:
            findings.append(f"rclone cannot download {key}: {result.stderr.splitlines()[0]}")
        result = run_rclone("check", source_directory / key, "pool:events")
        if result.returncode == 0 and "could not be checked" not in result.stderr:
            findings.append(f"rclone check finds equal digests for the old file and the new {key}")
report_findings(findings, "rclone downloaded the new content, and got no earlier digest")
