#!/usr/bin/env python3
"""A pyarrow copy gets 404, and then takes effect and destroys a later write.

A proxy closes the client's connection and delays the first try. libcurl resends it with attempt=1,
and gets NoSuchKey. Another client then writes the source and the target, and the first try arrives.

With --control, the proxy sends "100 Continue" before it closes, so the SDK retries with attempt=2.
"""

import contextlib
import re
import socket
import subprocess
from urllib.parse import urlsplit

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, ReplyLossProxy, S3Client, find_engine_program, require_setup

PROGRAM = """
import sys
from pyarrow import fs

filesystem = fs.S3FileSystem(endpoint_override=sys.argv[1], access_key=sys.argv[2],
                             secret_key=sys.argv[3], region="us-east-1")
for _ in range(4):  # Opens the connection that the call reuses.
    filesystem.get_file_info("events/state")
filesystem.copy_file("events/source", "events/state")
"""


class RequestDelayProxy(ReplyLossProxy):
    """Keeps the first PUT of events/state in `delayed_request`."""

    delayed_request = None

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if data.startswith(b"PUT /events/state"):
                    self.put_heads.append(data.decode())
                    if self.delayed_request is None:
                        self.delayed_request = data
                        source.sendall(b"HTTP/1.1 100 Continue\r\n\r\n" if IS_CONTROL else b"")
                        source.shutdown(socket.SHUT_RDWR)
                        break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


with Deployment() as deployment:
    url = deployment.start_node("db-1")["s3_url"]
    client = S3Client(url)

    def put_object(key, content):
        status = client.send_request("PUT", f"/events/{key}", content).status
        require_setup(status == 200, f"the PUT of {key} got {status}")

    put_object("state", b"initial")
    proxy = RequestDelayProxy(url, lambda: None)
    result = subprocess.run(
        [find_engine_program("clients/bin/python"), "-c", PROGRAM, proxy.url, *GATEWAY_CREDENTIALS],
        env=deployment.environment,
        capture_output=True,
        text=True,
        timeout=120,
    )
    require_setup(
        len(proxy.put_heads) == 2 and "NO_SUCH_KEY" in result.stderr, f"no 404: {result.stderr}"
    )
    for head in proxy.put_heads:
        print(re.findall(r"\n((?:amz-sdk-|x-amz-date)[^\r]*)", head.lower()))
    put_object("source", b"source")
    put_object("state", b"newer")
    with socket.create_connection(
        (urlsplit(url).hostname, urlsplit(url).port), timeout=40
    ) as connection:
        connection.sendall(proxy.delayed_request)
        print("the delayed try got", connection.recv(1 << 16).split(b"\r\n")[0])
    content = client.send_request("GET", "/events/state").body
    report_findings(
        [f"the copy got 404, and then replaced the later write with {content!r}"]
        * (content != b"newer"),
        "the refused copy had no effect",
    )
