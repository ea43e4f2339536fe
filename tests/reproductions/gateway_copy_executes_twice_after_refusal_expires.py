#!/usr/bin/env python3
"""GW2, S80: a forked pyarrow copy executes twice, and replaces a later acknowledged write.

A forked job resets events/state from events/template, and runs twice. The first run gets 404,
because the template is absent. A proxy answers the second run's first try with 504 and delays it,
and the retry gets 200. Another client writes events/state. The first try arrives once the receipt
of the first run has expired. --receipt-retention is lowered to shorten the interval between runs.

With --control, the template exists in the first run too, so the expired receipt is a commit.
"""

import contextlib
import re
import socket
import subprocess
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

SCHEDULER = """
import multiprocessing, sys
from pyarrow import fs

def open_filesystem():
    return fs.S3FileSystem(endpoint_override=sys.argv[1], access_key=sys.argv[2],
                           secret_key=sys.argv[3], region="us-east-1")

def reset_state():
    open_filesystem().copy_file("events/template", "events/state")

if __name__ == "__main__":
    open_filesystem().get_file_info("events/template")
    for line in sys.stdin:
        job = multiprocessing.get_context("fork").Process(target=reset_state)
        job.start()
        job.join(60)
        print(job.exitcode, flush=True)
"""
TIMEOUT_RESPONSE = b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
RETENTION_S = 20


class RequestDelayProxy(ReplyLossProxy):
    """Answers the second PUT of events/state with 504, and does not forward it."""

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if data.startswith(b"PUT /events/state"):
                    self.put_heads.append(data.decode())
                    if len(self.put_heads) == 2:
                        source.sendall(TIMEOUT_RESPONSE)
                        break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


with Deployment() as deployment:
    node = deployment.start_node("db-1", "--receipt-retention", str(RETENTION_S))
    client = S3Client(node["s3_url"])
    proxy = RequestDelayProxy(node["s3_url"], lambda: None)
    script_path = Path(deployment.directory.name, "scheduler.py")
    script_path.write_text(SCHEDULER)
    scheduler = subprocess.Popen(
        [find_engine_program("clients/bin/python"), script_path, proxy.url, *GATEWAY_CREDENTIALS],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
        env=deployment.environment,
    )
    deployment.processes.append(scheduler)

    def run_job():
        print(file=scheduler.stdin, flush=True)
        return scheduler.stdout.readline().strip() == "0"

    def put_object(key, content):
        status = client.send_request("PUT", f"/events/{key}", content).status
        require_setup(status == 200, f"the PUT of {key} got {status}")

    def is_below_horizon(operation_id):
        target = f"/v1/namespaces/events/operations/{operation_id}?timeout_ms=0"
        return b"below_horizon" in send_request(node["url"], "GET", target)[1]

    if IS_CONTROL:
        put_object("template", b"template")
    require_setup(run_job() == IS_CONTROL, "the first run must fail unless the template exists")
    id_after_first_run = generate_operation_id()
    for _ in range(100):  # With over 1 KiB of receipts, the leader archives them in their own run.
        put_object("other", b"other")
    time.sleep(RETENTION_S - 5)
    put_object("template", b"template")
    require_setup(
        run_job() and len(proxy.put_heads) == 3, "expected a successful second run with two tries"
    )
    for head in proxy.put_heads:
        print(re.findall(r"\n((?:amz-sdk-|x-amz-date)[^\r]*)", head.lower()))
    put_object("state", b"newer")
    start_time = time.monotonic()
    wait_until(lambda: is_below_horizon(id_after_first_run), "the expiry of the first receipt")
    with socket.create_connection(proxy.target_address, timeout=40) as connection:
        connection.sendall(proxy.put_heads[1].encode())
        status_line = connection.recv(1 << 16).split(b"\r\n")[0]
    print(f"the try that was delayed by {time.monotonic() - start_time:.0f} s got {status_line}")
    content = client.send_request("GET", "/events/state").body
report_findings(
    [f"the copy got 200, and then replaced the later write with {content!r}"]
    * (content != b"newer"),
    "the delayed try of the acknowledged copy had no effect",
)
