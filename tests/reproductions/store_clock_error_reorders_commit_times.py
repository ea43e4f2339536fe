#!/usr/bin/env python3
"""One node with a correct clock stamps its commits with the wrong clock of a store machine.

A proxy shifts the Date header of the store's replies by -60 s, as a load balancer does that
selects a machine with a slow clock. The node's and the client's clocks are correct and equal.

With --control, the shift is 0.
"""

import email.utils
import json
import time

from _assumptions import IS_CONTROL, StoreProxy, require_setup
from _deployment import Deployment, generate_operation_id, report_findings, send_request
from _gateway import S3Client


class DateShiftProxy(StoreProxy):
    shift_s = 0

    def handle_exchange(self, method, target, headers, body):
        status, reply_headers, content = self.forward_request(method, target, headers, body)
        reply_headers = [field for field in reply_headers if field[0].lower() != "date"]
        reply_headers.append(
            ("Date", email.utils.formatdate(time.time() + self.shift_s, usegmt=True))
        )
        return status, reply_headers, content


with Deployment() as deployment:
    proxy = DateShiftProxy(deployment.endpoint)
    deployment.endpoint = proxy.url
    node = deployment.start_node("db-1")
    client = S3Client(node["s3_url"])

    def put_object(key, content):
        require_setup(
            client.send_request("PUT", f"/events/{key}", content).status == 200, "PUT failed"
        )

    put_object("state", b"older")
    older_date = client.send_request("HEAD", "/events/state").headers["last-modified"]
    time.sleep(3)  # The dates have whole seconds, and a restore may be 1 s early.
    restore_time_ms = int(time.time() * 1000)
    time.sleep(3)
    proxy.shift_s = 0 if IS_CONTROL else -60
    # ListBuckets reads the object `pool`. Any GET from the store has the same effect.
    require_setup(client.send_request("GET", "/").status == 200, "ListBuckets failed")
    put_object("state", b"newer")
    newer_date = client.send_request("HEAD", "/events/state").headers["last-modified"]
    print(f"Last-Modified: {older_date}, then {newer_date}")
    findings = []
    for name, expected_status in (("if-modified-since", 200), ("if-unmodified-since", 412)):
        status = client.send_request("GET", "/events/state", headers={name: older_date}).status
        if status != expected_status:
            findings.append(f"{name} with the replaced version's date got {status}")
    status, body = send_request(
        node["url"],
        "POST",
        "/v1/namespaces/events/restores",
        json.dumps({"time_ms": restore_time_ms, "to_namespace": "copy"}),
        {"Idempotency-Key": generate_operation_id()},
    )
    print(status, body)
    restored = client.send_request("GET", "/copy/state")
    if status == 200 and restored.body != b"older":
        findings.append(f"a restore of a time 3 s before the overwrite has {restored.body[:40]!r}")
    report_findings(findings, "the date conditions and the restore are right")
