#!/usr/bin/env python3
"""B5, GW5: a date condition misses the overwrite of a postdated object after a rename.

The store's clock is 600 s ahead while a node starts and writes an object. After the correction, its
bucket is renamed, and the object is overwritten. With --control, it is not renamed. Needs cc.
"""

import datetime
import email.utils
import re
import time

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings, send_s3_request
from _repair import IS_CONTROL, commit, list_parts, require
from _stores_helpers import FakeClock

KEY = "key"

with Deployment() as deployment:
    clock = FakeClock(deployment, "store")
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "none", "--threads", "1"],
        clock.environment,
    )["endpoint"]
    clock.set_offset(600)
    node, bucket = deployment.start_node("server0"), "table"

    def send_gateway_request(method, key, body=b"", headers=None):
        path = f"/{bucket}/{key}"
        return send_s3_request(node["s3_url"], GATEWAY_CREDENTIALS, method, path, body, {}, headers)

    require(send_gateway_request("PUT", "first", b"data")[0] == 200, "a PUT failed")
    for _ in range(10):
        require(send_gateway_request("PUT", KEY, b"old")[0] == 200, "a PUT failed")
        time.sleep(0.5)
    clock.set_offset(0)
    for _ in range(8):
        send_gateway_request("GET", KEY)
        time.sleep(0.5)
    if not IS_CONTROL:
        rename = {"type": "rename_namespace", "namespace": bucket, "to_namespace": "renamed"}
        require(commit(node, [rename])[0] == 200, "the rename failed")
        bucket = "renamed"
    commit_time_ms = list_parts(node, bucket)[KEY]["commit_time_ms"]
    require(commit_time_ms / 1000 > time.time() + 300, "the object is not postdated")
    listing = send_gateway_request("GET", "")[1].decode()
    time_text = re.search(f"<Key>{KEY}</Key><LastModified>(.*?)<", listing)[1]
    date = email.utils.format_datetime(datetime.datetime.fromisoformat(time_text), usegmt=True)
    time.sleep(2)  # Dates cannot tell two writes of one second apart.
    require(send_gateway_request("PUT", KEY, b"new")[0] == 200, "the overwrite failed")
    findings = []
    for header, expected_status in (("if-modified-since", 200), ("if-unmodified-since", 412)):
        status, _ = send_gateway_request("GET", KEY, headers={header: date})
        if status != expected_status:
            findings.append(f"{header} with the date of the replaced object got {status}")
report_findings(findings, "both date conditions show the overwrite")
