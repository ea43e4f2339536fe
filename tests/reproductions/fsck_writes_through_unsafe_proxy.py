#!/usr/bin/env python3
"""Every process that may write must check the store before its first write (docs/operations.md,
Checks of the store).

Only the operator's machine has a proxy that drops conditional headers, and each write of `gc/state`
takes 1 s in it. `deed fsck` must not harm the pool through it. With --control, the proxy passes the
headers.
"""

import hashlib
import time
from urllib.parse import unquote

from _assumptions import StoreProxy
from _deployment import STORE_CREDENTIALS, report_findings, send_s3_request, wait_until
from _repair import IS_CONTROL, OperatorDeployment, call_api, collect_json, publish, require

WRITE_DELAY_S = 1
OBSERVATION_S = 8


class ConditionDroppingProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if method == "PUT" and target.endswith("/gc/state"):
            time.sleep(WRITE_DELAY_S)
        if method != "PUT" or IS_CONTROL:
            return self.forward_request(method, target, headers, body)
        # The conditions are signed, so the request gets a new signature, as in a signing proxy.
        status, content = send_s3_request(
            self.endpoint, STORE_CREDENTIALS, method, unquote(target), body
        )
        return status, [("ETag", f'"{hashlib.md5(body).hexdigest()}"')], content


with OperatorDeployment() as deployment:
    node = deployment.start_node("a", "--gc-interval", "0.2")
    require(publish(node, "table", "first", b"1")[0] == 200, "the first publish failed")
    wait_until(lambda: deployment.get_committed_round() >= 2, "two collector rounds")

    store_endpoint = deployment.endpoint
    deployment.endpoint = ConditionDroppingProxy(store_endpoint).url
    exit_code, result = deployment.run_json("rm", "table", "absent")
    require(
        IS_CONTROL or result.get("error") == "misconfigured",
        f"`deed rm` accepted the proxy: {result}",
    )
    process = deployment.start_command("fsck", "--json", "--timeout", "8")
    deployment.endpoint = store_endpoint

    findings, index, deadline = [], 0, time.monotonic() + OBSERVATION_S
    while not findings and time.monotonic() < deadline:
        index += 1
        status, body = publish(node, "table", f"part-{index}", b"1", timeout_ms=3000)
        if status != 200:
            findings.append(
                f"after a write of fsck, a publish got {status} {body}, and /healthz "
                f"{call_api(node, 'GET', '/healthz')[0]}"
            )
        time.sleep(0.05)
    print(f"fsck: {collect_json(process)}")
    report_findings(findings, f"the node committed all {index} parts")
