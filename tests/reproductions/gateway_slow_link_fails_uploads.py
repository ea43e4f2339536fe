#!/usr/bin/env python3
"""On a link of 2 MiB/s to a healthy store, "aws s3 cp" of 80 MiB through the gateway fails instead
of taking 40 s.

A proxy limits the bytes from the node to the store, and shares the rate among all connections. The
AWS CLI sends ten parts of 8 MiB at once. All settings are the defaults.

With --control, the AWS CLI uploads the same file directly to the store over the same link.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

from _deployment import GATEWAY_CREDENTIALS, STORE_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, find_engine_program

LINK_BYTES_PER_S = int(os.environ.get("LINK_KIB_PER_S", "2048")) << 10
FILE_BYTES = 80 << 20
PACKET_BYTES = 16 << 10
CLI_TIMEOUT_S = 160


class SlowLink:
    def __init__(self, url):
        self.target_address = (urlsplit(url).hostname, urlsplit(url).port)
        self.lock = threading.Lock()
        self.next_send_time = 0
        self.sent_bytes = 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * PACKET_BYTES)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            server = socket.create_connection(self.target_address)
            for source, target in ((client, server), (server, client)):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.forward_bytes, args=(source, target, source is client), daemon=True
                ).start()

    def forward_bytes(self, source, target, is_limited):
        with contextlib.suppress(OSError):
            while data := source.recv(PACKET_BYTES):
                if is_limited:
                    with self.lock:
                        self.next_send_time = (
                            max(self.next_send_time, time.monotonic())
                            + len(data) / LINK_BYTES_PER_S
                        )
                        self.sent_bytes += len(data)
                        delay_s = self.next_send_time - time.monotonic()
                    time.sleep(max(delay_s, 0))
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def main():
    aws = find_engine_program("aws/bin/aws")
    with Deployment() as deployment:
        link = SlowLink(deployment.endpoint)
        deployment.endpoint = link.url
        url, credentials = (
            (link.url, STORE_CREDENTIALS)
            if IS_CONTROL
            else (deployment.start_node("db-1")["s3_url"], GATEWAY_CREDENTIALS)
        )
        file_path = Path(deployment.directory.name, "file")
        file_path.write_bytes(os.urandom(FILE_BYTES))
        start_time = time.monotonic()
        try:
            result = subprocess.run(
                [
                    aws,
                    "--endpoint-url",
                    url,
                    "s3",
                    "cp",
                    file_path,
                    "s3://deed/file",
                    "--only-show-errors",
                ],
                env=deployment.environment
                | {"AWS_ACCESS_KEY_ID": credentials[0], "AWS_SECRET_ACCESS_KEY": credentials[1]},
                capture_output=True,
                text=True,
                timeout=CLI_TIMEOUT_S,
            )
            print(result.stderr.strip())
            has_succeeded = result.returncode == 0
        except subprocess.TimeoutExpired:
            has_succeeded = False
        summary = (
            f"after {time.monotonic() - start_time:.0f} s and {link.sent_bytes >> 20} MiB "
            "on the link"
        )
    report_findings(
        [] if has_succeeded else [f"the upload of {FILE_BYTES >> 20} MiB failed {summary}"],
        f"the upload succeeded {summary}",
    )


if __name__ == "__main__":
    main()
