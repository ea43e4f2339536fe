#!/usr/bin/env python3
"""GW10: `rclone sync --checksum` uploads a changed file whose object rclone has uploaded.

rclone uploads a directory, and moves it within the bucket with --metadata. A local file then gets
other bytes of the same size, and rclone syncs it. With --control, the move has no --metadata.
"""

from pathlib import Path

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_engine_program, require_setup
from _gateway_helpers import run_s3_program

OLD_CONTENT, NEW_CONTENT = b"version-1", b"VERSION-2"

with Deployment() as deployment:
    node = deployment.start_node("server")
    rclone = find_engine_program("clients/bin/rclone")
    source_directory = Path(deployment.directory.name, "source")
    source_directory.mkdir()

    def run_rclone(*arguments):
        result = run_s3_program(deployment, node["s3_url"], rclone, *arguments, "--retries", "1")
        require_setup(result.returncode == 0, f"rclone {arguments[0]} failed: {result.stderr}")

    (source_directory / "model").write_bytes(OLD_CONTENT)
    run_rclone("copy", source_directory, "pool:events/staging")
    options = [] if IS_CONTROL else ["--metadata"]
    run_rclone("move", "pool:events/staging", "pool:events/current", *options)
    (source_directory / "model").write_bytes(NEW_CONTENT)
    run_rclone("sync", "--checksum", source_directory, "pool:events/current")
    content = S3Client(node["s3_url"]).send_request("GET", "/events/current/model").body
summary = f"after a successful sync of {NEW_CONTENT}, the object has {content}"
report_findings([summary] * (content != NEW_CONTENT), summary)
