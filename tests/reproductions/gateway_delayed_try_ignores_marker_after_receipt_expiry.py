#!/usr/bin/env python3
"""A pyarrow copy gets 200, and its delayed first try destroys a later write despite the marker.

A forked job resets events/state from events/template, and runs twice. The receipt of the first run
expires before the second one. A proxy answers the second run's first try with 504 and delays it.
The retry gets 200 from the live object. Another client then writes events/state, and the first try
arrives within a second. --receipt-retention is lowered to shorten the interval between the runs.

With --control, the retention is the default.
"""

import contextlib
import re
import socket
import subprocess
from pathlib import Path

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, ReplyLossProxy, S3Client, find_engine_program, require_setup

SCHEDULER = """
import multiprocessing, sys, time
from pyarrow import fs

def open_filesystem():
    return fs.S3FileSystem(endpoint_override=sys.argv[1], access_key=sys.argv[2],
                           secret_key=sys.argv[3], region="us-east-1")

def reset_state():
    open_filesystem().copy_file("events/template", "events/state")

if __name__ == "__main__":
    open_filesystem().get_file_info("events/template")
    for delay_s in (0, 25):
        time.sleep(delay_s)
        job = multiprocessing.get_context("fork").Process(target=reset_state)
        job.start()
        job.join(60)
        print(job.exitcode, flush=True)
"""
TIMEOUT_RESPONSE = b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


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
    options = [] if IS_CONTROL else ["--receipt-retention", "5"]
    url = deployment.start_node("db-1", *options)["s3_url"]
    client = S3Client(url)

    def put_object(key, content):
        status = client.send_request("PUT", f"/events/{key}", content).status
        require_setup(status == 200, f"the PUT of {key} got {status}")

    put_object("template", b"template")
    proxy = RequestDelayProxy(url, lambda: None)
    script_path = Path(deployment.directory.name, "scheduler.py")
    script_path.write_text(SCHEDULER)
    result = subprocess.run(
        [
            find_engine_program("clients/bin/python"),
            script_path,
            proxy.url,
            *GATEWAY_CREDENTIALS,
        ],
        env=deployment.environment,
        capture_output=True,
        text=True,
        timeout=150,
    )
    for head in proxy.put_heads:
        print(re.findall(r"\n((?:amz-sdk-|x-amz-date)[^\r]*)", head.lower()))
    require_setup(
        result.stdout.split() == ["0", "0"] and len(proxy.put_heads) == 3,
        f"expected two successful copies in three tries: {result.stderr}",
    )
    put_object("state", b"newer")
    with socket.create_connection(proxy.target_address, timeout=40) as connection:
        connection.sendall(proxy.put_heads[1].encode())
        print("the delayed try got", connection.recv(1 << 16).split(b"\r\n")[0])
    content = client.send_request("GET", "/events/state").body
    report_findings(
        [f"the copy got 200, and then replaced the later write with {content!r}"]
        * (content != b"newer"),
        "the delayed try of the acknowledged copy had no effect",
    )
