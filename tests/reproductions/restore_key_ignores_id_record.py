#!/usr/bin/env python3
"""OUT1, S215: `refused` for a plain id holds in the whole pool, also if it is the key of a restore.

The aborts name a namespace that is neither the source nor the target of the restore. With
--control, they name the target.
"""

import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _gateway_helpers import ApiClient, create_empty_put

findings = []
with Deployment() as deployment:
    api = ApiClient(deployment.start_node("server"))
    api.commit_transaction(create_empty_put("source", "part"), create_empty_put("other", "part"))
    revision = api.get_json("/v1/namespaces/source/parts")["revision"]
    for steps in (("abort", "restore"), ("restore", "abort")):
        key, target, statuses = generate_operation_id(), f"{steps[0]}-first", {}
        for step in steps:
            if step == "abort":
                namespace = target if "--control" in sys.argv else "other"
                request = ("DELETE", f"/v1/namespaces/{namespace}/operations/{key}")
            else:
                body = {"revision": revision, "to_namespace": target}
                request = ("POST", "/v1/namespaces/source/restores", body, {"Idempotency-Key": key})
            statuses[step] = api.send_request(*request)[0]
        if statuses["abort"] == 412 and api.get_json(f"/v1/namespaces/{target}/parts")["parts"]:
            findings.append(f"{statuses}: the key is refused, but the target has the part")
report_findings(findings, "no refused key has bound a part")
