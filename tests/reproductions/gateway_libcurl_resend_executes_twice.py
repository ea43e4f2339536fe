#!/usr/bin/env python3
"""One pyarrow call, in a process that never forks, executes twice and destroys a later write.

If a reused connection closes before any byte of the reply, libcurl sends the same request again,
below the SDK and so with attempt=1. A proxy loses the reply to the call, and another client writes
the object before the connection closes. All settings of the node are the defaults.

With --control, the proxy sends "100 Continue" before it closes, so the SDK retries with attempt=2.
"""

import contextlib
import re
import socket
import subprocess

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, ReplyLossProxy, S3Client, find_engine_program, require_setup

PROGRAM = """
import sys
from pyarrow import fs

filesystem = fs.S3FileSystem(endpoint_override=sys.argv[1], access_key=sys.argv[2],
                             secret_key=sys.argv[3], region="us-east-1")
for _ in range(4):  # Opens the connection that the call reuses.
    filesystem.get_file_info("events/source")
if sys.argv[4] == "delete":
    filesystem.delete_file("events/state")
else:
    filesystem.copy_file("events/source", "events/state")
"""


class WriteReplyLossProxy(ReplyLossProxy):
    """Loses the first final reply to a PUT or DELETE of events/state."""

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if re.match(rb"(PUT|DELETE) /events/state", data):
                    self.put_heads.append(data.split(b"\r\n\r\n")[0].decode())
                if self.put_heads and self.lost_reply is None and data.startswith(b"HTTP/1.1 2"):
                    self.lost_reply = data
                    self.on_lost_reply()
                    target.sendall(b"HTTP/1.1 100 Continue\r\n\r\n" if IS_CONTROL else b"")
                    break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


findings = []
for call_name in ("delete", "copy"):
    with Deployment() as deployment:
        url = deployment.start_node("db-1")["s3_url"]
        client = S3Client(url)

        def put_object(key, content, client=client):
            status = client.send_request("PUT", f"/events/{key}", content).status
            require_setup(status == 200, f"the PUT of {key} got {status}")

        put_object("source", b"older")
        put_object("state", b"initial")
        proxy = WriteReplyLossProxy(url, lambda: put_object("state", b"newer"))
        python = find_engine_program("clients/bin/python")
        result = subprocess.run(
            [python, "-c", PROGRAM, proxy.url, *GATEWAY_CREDENTIALS, call_name],
            env=deployment.environment,
            capture_output=True,
            text=True,
            timeout=120,
        )
        require_setup(len(proxy.put_heads) >= 2, f"pyarrow did not retry: {result.stderr}")
        for head in proxy.put_heads:
            print(call_name, re.findall(r"\n((?:amz-sdk-|x-amz-date)[^\r]*)", head.lower()))
        response = client.send_request("GET", "/events/state")
        if response.body != b"newer":
            state = repr(response.body) if response.status == 200 else response.status
            findings.append(f"one {call_name} executed twice, and the later write is now {state}")
report_findings(findings, "each call executed once")
