"""The store answers every PUT with a permanent 400, and a small publish waits for its timeout.

The publish of a large part reports the same error at once. With --control, the store accepts PUTs.
"""

import json
import os
import time

from _deployment import Deployment, build_tar, generate_operation_id, report_findings, send_request
from _stress_helpers import IS_CONTROL, StoreProxy, fail_setup

TIMEOUT_S = 20
ERROR_BODY = b"<Error><Code>InvalidArgument</Code><Message>rejected</Message></Error>"
REJECTION = b"HTTP/1.1 400 Bad Request\r\nContent-Length: %d\r\n\r\n%b" % (
    len(ERROR_BODY),
    ERROR_BODY,
)
rejects_writes = False


def reject_write(request):
    return REJECTION if rejects_writes and request.startswith(b"PUT ") else None


def publish(node, name, size):
    """Returns the outcome and the duration in seconds."""
    start_time = time.monotonic()
    _, body = send_request(
        node["url"],
        "PUT",
        f"/v1/namespaces/table/parts/{name}?timeout_ms={TIMEOUT_S * 1000}",
        build_tar({"data": os.urandom(size)}),
        {"Idempotency-Key": generate_operation_id()},
    )
    return json.loads(body), time.monotonic() - start_time


with Deployment() as deployment:
    deployment.endpoint = StoreProxy(deployment.endpoint, reject_write).url
    node = deployment.start_node("server-0")
    if publish(node, "first", 100)[0].get("outcome") != "committed":
        fail_setup("the first publish did not commit")
    rejects_writes = not IS_CONTROL
    findings = []
    for name, size in (("large", 4 << 20), ("small_1", 100), ("small_2", 100)):
        outcome, duration_s = publish(node, name, size)
        print(f"{name}: {duration_s:.2f} s, {outcome}")
        if duration_s > 0.9 * TIMEOUT_S:
            findings.append(f"{name} got reason {outcome.get('reason')} after {duration_s:.1f} s")
    rejects_writes = False
    if (outcome := publish(node, "last", 100)[0]).get("outcome") != "committed":
        findings.append(f"after the fault, a publish got {outcome}")
    report_findings(findings, f"no publish waited for its timeout of {TIMEOUT_S} s")
