#!/usr/bin/env python3
"""TX9: an upload stays staged after `unresolved`, also beside `deed gc erase --keep-uploads`.

The commit of an upload is `unresolved`, since the store rejects the binding of its table. The
operation id falls below the horizon, for which the script shortens `receipt-retention`. After an
erasure, the upload is committed with a new id. With --control, the retention is the default.
"""

import os
import time

from _collector import stage_upload
from _deployment import report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_mutation, create_put, run_erasure
from _repair import OperatorDeployment, commit, require

with OperatorDeployment() as deployment:
    options = () if IS_CONTROL else ("--receipt-retention", "3")
    node = deployment.start_node("server", "--gc-interval", "0.3", *options)
    upload_id = stage_upload(node, "t", {"data": os.urandom(6 << 20)})
    put = create_mutation("put", "t", name="part", upload_id=upload_id)
    deployment.set_faults({"key_prefix": "pool/namespaces/", "error_before_apply": 1})
    require(commit(node, [put], timeout_ms=1000)[0] >= 503, "the first commit was not unresolved")
    time.sleep(5)
    deployment.set_faults({})
    for index in range(12):
        commit_mutations(node, create_put("t", f"other_{index}"))
        time.sleep(1)
    exit_code, output, _ = run_erasure(deployment, "--keep-uploads")
    require(exit_code == 0, f"the erasure failed: {output}")
    status, outcome = commit(node, [put])
summary = f"the first executed commit of the upload got {status} {outcome.get('reason', '')}"
report_findings([summary] * (status != 200), summary)
