#!/usr/bin/env python3
"""TX9: an upload stays staged after an error, and an erasure keeps an upload that has not
committed. `deed gc erase` revokes one whose transaction got 422 for a reused operation id.

With --control, that transaction is not sent.
"""

import os

from _collector import stage_upload
from _deployment import generate_operation_id, report_findings
from _repair import IS_CONTROL, OperatorDeployment, commit, publish, require

with OperatorDeployment() as deployment:
    node = deployment.start_node("a", "--gc-interval", "1", "--gc-retention", "1")
    operation_id = generate_operation_id()
    require(publish(node, "table", "first", b"first", operation_id)[0] == 200, "the publish failed")
    upload_id = stage_upload(node, "table", {"data": os.urandom(3 << 20)})
    mutations = [{"type": "put", "namespace": "table", "name": "second", "upload_id": upload_id}]
    if not IS_CONTROL:
        status, reply = commit(node, mutations, operation_id)
        require(status == 422, f"the reused id got status {status}: {reply}")
    exit_code, report = deployment.run_json("gc", "erase", "--keep-uploads", "--max-duration", "60")
    require(exit_code == 0, f"the erasure failed: {report}")
    status, outcome = commit(node, mutations)
    report_findings(
        [] if status == 200 else [f"the first commit of the upload got {outcome.get('reason')}"],
        "the upload was committed after the erasure",
    )
