#!/usr/bin/env python3
"""A pyarrow call executes again, and destroys a later write, when another call's receipt expires.

A forked job resets events/state from events/template. Its period is the receipt retention, as that
of a daily job is by default. The second run is recorded only through the receipt of the first one.
A proxy disturbs the second run, another client writes events/state, and that receipt expires.

delayed: The first try gets 504 and is delayed. The retry gets 200. Then the first try arrives.
resend: The reply to the first try is lost, and libcurl sends the request again. This runs
only with --resend, since the expiry rarely falls into its window.

With --control, the retention is the default, so no receipt expires.
"""

import contextlib
import json
import re
import socket
import subprocess
import sys
import time
from pathlib import Path

from _deployment import (
    GATEWAY_CREDENTIALS,
    Deployment,
    generate_operation_id,
    report_findings,
    send_request,
    wait_until,
)
from _gateway import IS_CONTROL, ReplyLossProxy, S3Client, find_engine_program, require_setup

RETENTION_S = 60
SCHEDULER = f"""
import multiprocessing, sys, time
from pyarrow import fs

def open_filesystem():
    return fs.S3FileSystem(endpoint_override=sys.argv[1], access_key=sys.argv[2],
                           secret_key=sys.argv[3], region="us-east-1", request_timeout=60)

def reset_state():
    filesystem = open_filesystem()
    for _ in range(4):  # Opens the connection that the call reuses.
        filesystem.get_file_info("events/template")
    filesystem.copy_file("events/template", "events/state")

if __name__ == "__main__":
    open_filesystem().get_file_info("events/template")
    for delay_s in (0, {RETENTION_S - 1}):
        time.sleep(delay_s)
        job = multiprocessing.get_context("fork").Process(target=reset_state)
        job.start()
        job.join(90)
        print(job.exitcode, flush=True)
"""
TIMEOUT_RESPONSE = b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


class SecondRunProxy(ReplyLossProxy):
    """Delays the second PUT of events/state, or loses its reply."""

    def __init__(self, url, fault_name, on_first_put, on_lost_reply):
        self.fault_name = fault_name
        self.on_first_put = on_first_put
        super().__init__(url, on_lost_reply)

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if data.startswith(b"PUT /events/state"):
                    self.put_heads.append(data.decode())
                    if len(self.put_heads) == 1:
                        self.on_first_put()
                    if len(self.put_heads) == 2 and self.fault_name == "delayed":
                        source.sendall(TIMEOUT_RESPONSE)
                        break
                elif len(self.put_heads) == 2 and data.startswith(b"HTTP/1.1 200"):
                    self.on_lost_reply()
                    break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def run_scenario(fault_name):
    with Deployment() as deployment:
        options = [] if IS_CONTROL else ["--receipt-retention", str(RETENTION_S)]
        node = deployment.start_node("db-1", *options)
        client = S3Client(node["s3_url"])
        probe_targets = []

        def put_object(key, content):
            status = client.send_request("PUT", f"/events/{key}", content).status
            require_setup(status == 200, f"the PUT of {key} got {status}")

        def create_probe_receipt():
            """Its expiry shows that of the first run's receipt."""
            # A run of receipts expires with its newest one. These fill one before the second job.
            for _ in range(20):
                put_object("other", b"traffic")
            probe_targets.append(f"/v1/namespaces/events/operations/{generate_operation_id()}")
            send_request(node["url"], "DELETE", probe_targets[0])

        def has_receipt_expired():
            put_object("other", b"traffic")
            _, body = send_request(node["url"], "GET", probe_targets[0] + "?timeout_ms=500")
            return json.loads(body).get("reason") == "below_horizon"

        def write_and_wait_for_expiry():
            put_object("state", b"newer")
            start_time = time.monotonic()
            if IS_CONTROL:
                time.sleep(10)
            else:
                wait_until(has_receipt_expired, "the expiry of the first run's receipt")
            print(f"{fault_name}: the fault lasted {time.monotonic() - start_time:.1f} s")

        put_object("template", b"template")
        proxy = SecondRunProxy(
            node["s3_url"], fault_name, create_probe_receipt, write_and_wait_for_expiry
        )
        script_path = Path(deployment.directory.name, "scheduler.py")
        script_path.write_text(SCHEDULER)
        python = find_engine_program("clients/bin/python")
        result = subprocess.run(
            [python, script_path, proxy.url, *GATEWAY_CREDENTIALS],
            env=deployment.environment,
            capture_output=True,
            text=True,
            timeout=150,
        )
        for head in proxy.put_heads:
            print(fault_name, re.findall(r"\n((?:amz-sdk-|x-amz-date)[^\r]*)", head.lower()))
        require_setup(len(proxy.put_heads) >= 3, f"expected three tries: {result.stderr}")
        if fault_name == "delayed":
            require_setup(result.stdout.split() == ["0", "0"], f"a copy failed: {result.stderr}")
            write_and_wait_for_expiry()
            with socket.create_connection(proxy.target_address, timeout=40) as connection:
                connection.sendall(proxy.put_heads[1].encode())
                print("the delayed try got", connection.recv(1 << 16).split(b"\r\n")[0])
        content = client.send_request("GET", "/events/state").body
        return [f"{fault_name}: the later write was replaced with {content!r}"] * (
            content != b"newer"
        )


report_findings(
    run_scenario("resend" if "--resend" in sys.argv else "delayed"), "the later write remains"
)
