#!/usr/bin/env python3
"""NS4: a late upload into a renamed table is refused, so the opposite rename still undoes it.

rclone has the documented configuration. With --control, it also has --s3-no-check-bucket.
"""

from pathlib import Path

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_engine_program, require_setup
from _gateway_helpers import ApiClient, create_transfer, run_s3_program

with Deployment() as deployment:
    node = deployment.start_node("server")
    require_setup(
        S3Client(node["s3_url"]).send_request("PUT", "/events/a", b"a").status == 200, "PUT"
    )
    api = ApiClient(node)
    api.commit_transaction(create_transfer("rename_namespace", "events", "clicks"))
    source_path = Path(deployment.directory.name, "late")
    source_path.write_text("late")
    command = (find_engine_program("clients/bin/rclone"), "copy", source_path, "pool:events")
    options = ("--retries", "1", *["--s3-no-check-bucket"] * IS_CONTROL)
    exit_code = run_s3_program(deployment, node["s3_url"], *command, *options).returncode
    status, outcome = api.send_transaction(create_transfer("rename_namespace", "clicks", "events"))
summary = f"the late upload exited with {exit_code}, and the opposite rename got {status} "
summary += outcome.get("reason", "")
report_findings([summary] * (exit_code == 0), summary)
