#!/usr/bin/env python3
"""A request with a wrong signature occupies the node's only thread for about 0.5 s.

It has 8,000 empty headers and 16,000 names in SignedHeaders, within the limit of 64 KiB. It needs
an access key id, which every presigned URL shows, but no secret. The script compares the node's CPU
time, so machine load has no effect.

With --control, SignedHeaders is one long name, and the requests have the same size.
"""

import contextlib
import os
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup

REQUEST_COUNT = 80
MAX_CPU_S = 4


def get_cpu_time_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def build_request():
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    names = "b" * 31_999 + ";" if IS_CONTROL else "b;" * 16_000
    return (
        "GET /events/key HTTP/1.1\r\nAuthorization: AWS4-HMAC-SHA256 "
        f"Credential={GATEWAY_CREDENTIALS[0]}/"
        f"{timestamp[:8]}/us-east-1/s3/aws4_request,SignedHeaders={names}host,Signature=0\r\n"
        + "a:\r\n"
        * 8000
        + f"Host: localhost\r\nx-amz-date: {timestamp}\r\nx-amz-content-sha256: "
        "UNSIGNED-PAYLOAD\r\n\r\n"
    ).encode()


def main():
    findings = []
    with Deployment() as deployment, contextlib.ExitStack() as stack:
        node = deployment.start_node("db-1")
        client = S3Client(node["s3_url"], timeout_s=150)
        require_setup(
            client.send_request("PUT", "/events/key", b"rows").status == 200, "the first PUT failed"
        )
        address = ("127.0.0.1", urlsplit(node["s3_url"]).port)
        connections = [
            stack.enter_context(socket.create_connection(address, timeout=150))
            for _ in range(REQUEST_COUNT)
        ]
        time.sleep(0.5)
        initial_cpu_s = get_cpu_time_s(node["pid"])
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.sendall(build_request())
        start_time = time.monotonic()
        status = client.send_request("PUT", "/events/key", b"more rows").status
        latency_s = time.monotonic() - start_time
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.recv(100)
        cpu_s = get_cpu_time_s(node["pid"]) - initial_cpu_s
        summary = (
            f"{REQUEST_COUNT} requests without a valid signature took {cpu_s:.1f} s of the "
            "node's CPU, and a "
            f"valid PUT got {status} after {latency_s:.1f} s"
        )
        if cpu_s > MAX_CPU_S:
            findings.append(summary)
    report_findings(findings, summary)


if __name__ == "__main__":
    main()
