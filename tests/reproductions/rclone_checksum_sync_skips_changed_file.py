#!/usr/bin/env python3
"""GW10: `rclone sync --checksum` uploads a file whose content has changed, as it does on S3.

The file keeps its size. With --control, it grows by one byte.
"""

from pathlib import Path

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_engine_program, require_setup
from _gateway_helpers import run_s3_program

with Deployment() as deployment:
    node = deployment.start_node("server")
    source_directory = Path(deployment.directory.name, "source")
    source_directory.mkdir()
    rclone = find_engine_program("clients/bin/rclone")
    command = (rclone, "sync", "--checksum", source_directory, "pool:mirror")
    for content in (b"balance=100", b"balance=9000" if IS_CONTROL else b"balance=900"):
        (source_directory / "account").write_bytes(content)
        result = run_s3_program(deployment, node["s3_url"], *command)
        require_setup(result.returncode == 0, f"rclone failed: {result.stderr}")
    stored = S3Client(node["s3_url"]).send_request("GET", "/mirror/account").body
summary = f"rclone exited with 0 and printed {result.stderr!r}; the file has {content}, and the "
summary += f"object {stored}"
report_findings([summary] * (stored != content), summary)
