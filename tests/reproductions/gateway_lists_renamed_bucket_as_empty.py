#!/usr/bin/env python3
"""The listing of a bucket that does not exist fails, so that a mirror of it keeps its files.

`rclone sync` mirrors a bucket into a directory. The bucket's namespace is then renamed, and the
same command runs again. With --control, the namespace is not renamed.
"""

from pathlib import Path

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_engine_program, require_setup
from _gateway_helpers import ApiClient, create_transfer, run_s3_program

OBJECT_COUNT = 20

with Deployment() as deployment:
    rclone = find_engine_program("clients/bin/rclone")
    node = deployment.start_node("server")
    client = S3Client(node["s3_url"])
    for index in range(OBJECT_COUNT):
        require_setup(client.send_request("PUT", f"/events/{index}", b"x").status == 200, "PUT")
    mirror_directory = Path(deployment.directory.name, "mirror")
    command = (rclone, "sync", "--retries", "1", "pool:events", mirror_directory)
    run_s3_program(deployment, node["s3_url"], *command)
    require_setup(len(list(mirror_directory.iterdir())) == OBJECT_COUNT, "the first sync failed")
    if not IS_CONTROL:
        ApiClient(node).commit_transaction(create_transfer("rename_namespace", "events", "clicks"))
    head_status = client.send_request("HEAD", "/events").status
    list_status = client.send_request("GET", "/events", query={"list-type": "2"}).status
    exit_code = run_s3_program(deployment, node["s3_url"], *command).returncode
    file_count = len(list(mirror_directory.iterdir()))
summary = f"HeadBucket gets {head_status} and ListObjectsV2 {list_status}; rclone sync exits with "
summary += f"{exit_code}, and leaves {file_count} of {OBJECT_COUNT} files in the mirror"
report_findings([summary] * (file_count < OBJECT_COUNT), summary)
