#!/usr/bin/env python3
"""OUT3: a wait reports the outcome of an operation in each namespace that the operation mutates.

A client aborts a plain id in the home `a`. Its delayed transaction on `a` and `b` then arrives, and
is refused. A wait in `b` must report that. With --control, the abort names `b`.
"""

import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _gateway import require_setup
from _gateway_helpers import ApiClient, create_empty_put

with Deployment() as deployment:
    api, operation_id = ApiClient(deployment.start_node("server")), generate_operation_id()
    namespace = "b" if "--control" in sys.argv else "a"
    status, _ = api.send_request("DELETE", f"/v1/namespaces/{namespace}/operations/{operation_id}")
    require_setup(status == 412, f"the abort got {status}")
    puts = [create_empty_put(name, "part") for name in "ab"]
    status, _ = api.send_transaction(*puts, headers={"Idempotency-Key": operation_id})
    require_setup(status == 412, f"the transaction got {status}")
    status, reply = api.send_request(
        "GET", f"/v1/namespaces/b/operations/{operation_id}", timeout_ms=5000
    )
summary = f"the transaction was refused, and a wait in b got {status} {reply.get('reason')}"
report_findings([summary] * (status != 412), summary)
