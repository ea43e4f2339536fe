#!/usr/bin/env python3
"""B5, GW5: after a rename during an error of the store's clock, overwrites keep Last-Modified.

The store's clock is 600 s ahead from the node's start, and a bucket is renamed then, or exchanged
with --exchange. After the correction, an object is overwritten. With --control, the rename follows
the correction. Needs cc.
"""

import datetime
import email.utils
import re
import sys
import time

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings, send_s3_request
from _repair import IS_CONTROL, commit, require
from _stores_helpers import FakeClock

IS_EXCHANGE = "--exchange" in sys.argv

with Deployment() as deployment:
    clock = FakeClock(deployment, "store")
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "none", "--threads", "1"],
        clock.environment,
    )["endpoint"]
    clock.set_offset(600)
    node = deployment.start_node("server0")

    def send_gateway_request(method, path, body=b"", headers=None):
        return send_s3_request(node["s3_url"], GATEWAY_CREDENTIALS, method, path, body, {}, headers)

    def put_object(path, body):
        require(send_gateway_request("PUT", path, body)[0] == 200, f"the PUT of {path} failed")

    def transfer_bucket():
        mutation_type = "exchange_namespaces" if IS_EXCHANGE else "rename_namespace"
        mutation = {"type": mutation_type, "namespace": "staging", "to_namespace": "table"}
        require(commit(node, [mutation])[0] == 200, "the transfer failed")

    put_object("/staging/key", b"old")
    if IS_EXCHANGE:
        put_object("/table/key", b"first")
    for offset_s in (600, 0):
        clock.set_offset(offset_s)
        for _ in range(10):
            put_object("/unrelated/key", b"data")
            time.sleep(0.5)
        if (offset_s == 0) == IS_CONTROL:
            transfer_bucket()
    time_text = re.search("<LastModified>(.*?)<", send_gateway_request("GET", "/table")[1].decode())
    date = email.utils.format_datetime(datetime.datetime.fromisoformat(time_text[1]), usegmt=True)
    time.sleep(2)  # Dates cannot tell two writes of one second apart.
    put_object("/table/key", b"new")
    findings = []
    for header, expected_status in (("if-modified-since", 200), ("if-unmodified-since", 412)):
        status, _ = send_gateway_request("GET", "/table/key", headers={header: date})
        if status != expected_status:
            findings.append(f"{header} with the date of the replaced object got {status}")
report_findings(findings, "both date conditions show the overwrite")
