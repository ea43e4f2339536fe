#!/usr/bin/env python3
"""GW5, VIEW4: a node with a right clock gives right answers after a brief error of the store's.

The store's clock is 600 s ahead for 5 s, while a running node, whose clock is right, commits an
object. All clocks are right afterwards, when the object is overwritten and read with the earlier
Last-Modified. With --control, the store's clock stays right. Needs cc.
"""

import datetime
import email.utils
import time

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings, send_s3_request
from _shards import Connection, fail_setup
from _stores_helpers import IS_CONTROL, FakeClock

STEP_S = 600

findings = []
with Deployment() as deployment:
    clock = FakeClock(deployment, "store")
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "none", "--threads", "1"],
        clock.environment,
    )["endpoint"]
    node = deployment.start_node("server0")
    connection = Connection(node)

    def send_object_request(method, body=b"", headers=None):
        return send_s3_request(
            node["s3_url"], GATEWAY_CREDENTIALS, method, "/bucket/key", body, headers=headers
        )

    def put_object(content):
        if send_object_request("PUT", content)[0] != 200:
            fail_setup(f"the PUT of {content} failed")

    put_object(b"first")
    time.sleep(2)
    clock.set_offset(0 if IS_CONTROL else STEP_S)
    for _ in range(10):
        put_object(b"old")
        time.sleep(0.5)
    clock.set_offset(0)
    commit_time_ms = connection.list_page("bucket")["parts"][0]["commit_time_ms"]
    last_modified = email.utils.formatdate(commit_time_ms // 1000, usegmt=True)
    for index in range(4):  # The node gets replies with the right time.
        connection.publish_part("other", f"part{index}")
        time.sleep(1)

    put_object(b"new")
    status, content = send_object_request("GET", headers={"if-modified-since": last_modified})
    if (status, content) != (200, b"new"):
        findings.append(f"If-Modified-Since got {status} for an overwritten object")
    status, content = send_object_request("GET", headers={"if-unmodified-since": last_modified})
    if status != 412:
        findings.append(f"If-Unmodified-Since got {status} and {content}")
    later_date = email.utils.formatdate(time.time() + 60, usegmt=True)
    for name, expected_status in (("if-modified-since", 304), ("if-unmodified-since", 200)):
        if (status := send_object_request("GET", headers={name: later_date})[0]) != expected_status:
            findings.append(f"{name} got {status} for a date that no version had")

    time.sleep(3)
    time_text = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    time.sleep(3)
    put_object(b"last")
    result = deployment.run_command("restore", "bucket", "--at", time_text, "--to", "restored")
    if result.returncode != 0:
        findings.append(f"a restore of a time after the error failed: {result.stderr.strip()}")
report_findings(findings, "the read conditions and the restore are right")
