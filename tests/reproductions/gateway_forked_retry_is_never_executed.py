#!/usr/bin/env python3
"""All retries of a forked pyarrow copy get 503, although no identical request has committed.

A forked job polls for events/source by copying it, and gets 404 in eight runs. Then the source is
written. A proxy answers the first try of the next run with 504, and never forwards it. All settings
of the node are the defaults.

With --control, only seven runs get 404.
"""

import contextlib
import socket
import subprocess
from pathlib import Path

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, ReplyLossProxy, S3Client, find_engine_program, require_setup

REFUSAL_COUNT = 7 if IS_CONTROL else 8
SCHEDULER = f"""
import multiprocessing, sys, time
from pyarrow import fs

def open_filesystem():
    return fs.S3FileSystem(endpoint_override=sys.argv[1], access_key=sys.argv[2],
                           secret_key=sys.argv[3], region="us-east-1")

def copy_source():
    open_filesystem().copy_file("events/source", "events/state")

if __name__ == "__main__":
    open_filesystem().get_file_info("events/source")
    for _ in range({REFUSAL_COUNT + 1}):
        time.sleep(1.1)
        job = multiprocessing.get_context("fork").Process(target=copy_source)
        job.start()
        job.join(60)
        print(job.exitcode, flush=True)
"""
TIMEOUT_RESPONSE = b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


class RequestLossProxy(ReplyLossProxy):
    """Answers the first try of the last run with 504, and does not forward it."""

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if data.startswith(b"PUT /events/state"):
                    self.put_heads.append(data.decode())
                    if len(self.put_heads) == REFUSAL_COUNT + 1:
                        self.on_lost_reply()
                        source.sendall(TIMEOUT_RESPONSE)
                        break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


with Deployment() as deployment:
    url = deployment.start_node("db-1")["s3_url"]
    client = S3Client(url)
    proxy = RequestLossProxy(url, lambda: client.send_request("PUT", "/events/source", b"rows"))
    script_path = Path(deployment.directory.name, "scheduler.py")
    script_path.write_text(SCHEDULER)
    result = subprocess.run(
        [find_engine_program("clients/bin/python"), script_path, proxy.url, *GATEWAY_CREDENTIALS],
        env=deployment.environment,
        capture_output=True,
        text=True,
        timeout=150,
    )
    retry_count = len(proxy.put_heads) - REFUSAL_COUNT - 1
    require_setup(retry_count > 0, f"pyarrow did not retry: {result.stderr}")
    require_setup(client.send_request("GET", "/events/source").status == 200, "no source")
    status = client.send_request("GET", "/events/state").status
    report_findings(
        [f"none of {retry_count} retries was executed: {result.stderr.splitlines()[-1]}"]
        * (status != 200),
        "the retry was executed",
    )
