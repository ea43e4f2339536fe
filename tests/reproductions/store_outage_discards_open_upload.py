#!/usr/bin/env python3
"""WIDE5, WIDE6: after a PUT of an open upload has failed in an outage, that PUT can be repeated.

The store rejects all writes for 13 s during the second file. The requests have the timeout of the
Python client, 10 s. With --control, the outage lasts 3 s.
"""

import os
import threading

from _deployment import report_findings
from _leads_helpers import IS_CONTROL, format_reply, get_json
from _repair import OperatorDeployment, call_api, require

with OperatorDeployment() as deployment:
    node = deployment.start_node("server", "--buffer-limit", "64MiB")
    upload_id = get_json(node, "/v1/namespaces/t/open-uploads", "POST")["upload_id"]
    target = f"/v1/namespaces/t/uploads/{upload_id}"

    def put_file(path, content):
        return call_api(node, "PUT", f"{target}/files/{path}?timeout_ms=10000", content)

    status, first_reply = put_file("first", os.urandom(20 << 20))
    require(status == 200, "the first PUT failed")
    content = os.urandom(120 << 20)
    deployment.set_faults({"methods": ["PUT"], "error_before_apply": 1})
    outage_end = threading.Timer(3 if IS_CONTROL else 13, deployment.set_faults, [{}])
    outage_end.start()
    status, reply = put_file("second", content)
    print(f"the PUT in the outage got {status}: {format_reply(reply)}")
    outage_end.join()
    if status != 200:
        status, reply = put_file("second", content)
    put_numbers = [first_reply["put_number"], reply.get("put_number", 0)]
    finish_status = call_api(node, "POST", target, {"put_numbers": put_numbers})[0]
summary = f"after the outage, the PUT got {status}, and the finishing request {finish_status}"
report_findings([summary] * (finish_status != 200), summary)
