"""After a proxy's limit on the body size was raised, the leader refuses large operations for good.

A proxy answers bodies above 1 MiB with 413 during one publish, which gets `upload_lost`. The limit
is then removed, as docs/operations.md advises. For a minute, the script publishes a part of 10,000
small files and a transaction of 2,000 empty parts, with new operation ids. Both committed before
the limit. With --control, the proxy never has a limit.
"""

import json
import os
import time

from _deployment import Deployment, build_tar, generate_operation_id, report_findings, send_request
from _stress_helpers import IS_CONTROL, StoreProxy, fail_setup

RECOVERY_TIMEOUT_S = 60
REJECTION = b"HTTP/1.1 413 Request Entity Too Large\r\nContent-Length: 0\r\n\r\n"
WIDE_PART = build_tar({f"column_{index}.bin": os.urandom(20) for index in range(10_000)})
max_request_bytes = None


def reject_large_request(request):
    return REJECTION if max_request_bytes and len(request) > max_request_bytes else None


def send_mutation(node, method, path, body):
    headers = {"Idempotency-Key": generate_operation_id()}
    return json.loads(send_request(node["url"], method, path, body, headers)[1])


def publish(node, body):
    return send_mutation(node, "PUT", f"/v1/namespaces/table/parts/{os.urandom(8).hex()}", body)


def find_failed_operations(node):
    put = {"type": "put", "namespace": "table", "empty": True, "attributes": {"min": "x" * 200}}
    body = json.dumps({"mutations": [put | {"name": os.urandom(8).hex()} for _ in range(2000)]})
    outcomes = {
        "the part of 10,000 files": publish(node, WIDE_PART),
        "the transaction of 2,000 puts": send_mutation(node, "POST", "/v1/transactions", body),
    }
    return [
        f"{name} is {outcome.get('outcome')} with {outcome.get('reason')} ({outcome['message']})"
        for name, outcome in outcomes.items()
        if outcome.get("outcome") != "committed"
    ]


with Deployment() as deployment:
    deployment.endpoint = StoreProxy(deployment.endpoint, reject_large_request).url
    node = deployment.start_node("server-0")
    if failures := find_failed_operations(node):
        fail_setup(f"without a limit, {failures}")
    max_request_bytes = None if IS_CONTROL else 1 << 20
    print(publish(node, build_tar({"a": os.urandom(600_000), "b": os.urandom(600_000)})))
    max_request_bytes = None
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while (failures := find_failed_operations(node)) and time.monotonic() < deadline:
        time.sleep(5)
    report_findings(
        [f"{RECOVERY_TIMEOUT_S} s after the limit was removed, {text}" for text in failures],
        "large operations commit after the limit was removed",
    )
