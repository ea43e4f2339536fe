#!/usr/bin/env python3
"""REC7: a backup of 1,000 parts of 16 KB with default options fails on an uplink of 400 KB/s.

A TCP proxy limits the uploads. With --control, the run has --concurrency 4.
"""

import asyncio
import os
import socket
import threading
import time
from urllib.parse import urlsplit

from _backup import IS_CONTROL, OperatorDeployment, put_parts, run_main
from _deployment import report_findings

BYTES_PER_SECOND = int(os.environ.get("BYTES_PER_SECOND", "400000"))
PART_COUNT = int(os.environ.get("PART_COUNT", "1000"))


class LinkProxy:
    """Its connections share the upload bandwidth equally. Downloads are not limited."""

    def __init__(self, endpoint):
        self.target = urlsplit(endpoint)
        self.idle_time = 0
        self.uploaded_bytes = 0
        listener = socket.socket()
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        listener.bind(("127.0.0.1", 0))
        listener.listen(1024)
        self.endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        threading.Thread(
            target=asyncio.run, args=(self.serve_connections(listener),), daemon=True
        ).start()

    async def serve_connections(self, listener):
        await (
            await asyncio.start_server(self.forward_connection, sock=listener, limit=16384)
        ).serve_forever()

    async def forward_connection(self, client_reader, client_writer):
        store_reader, store_writer = await asyncio.open_connection(
            self.target.hostname, self.target.port
        )
        await asyncio.gather(
            self.forward_bytes(client_reader, store_writer, True),
            self.forward_bytes(store_reader, client_writer, False),
            return_exceptions=True,
        )

    async def forward_bytes(self, reader, writer, is_limited):
        try:
            while data := await reader.read(16384 if is_limited else 1 << 20):
                if is_limited:
                    self.uploaded_bytes += len(data)
                    self.idle_time = (
                        max(self.idle_time, time.monotonic() - 0.01) + len(data) / BYTES_PER_SECOND
                    )
                    await asyncio.sleep(self.idle_time - time.monotonic())
                writer.write(data)
                await writer.drain()
        finally:
            writer.close()


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        parts = {f"part_{index}": {"data": os.urandom(16000)} for index in range(PART_COUNT)}
        put_parts(node, "table", parts)
        endpoint = LinkProxy(deployment.start_process(["deed-emulator"])["endpoint"]).endpoint
        arguments = ["backup", "--to", "s3://deed/backup", "--to-endpoint", endpoint]
        arguments += ["--concurrency", "4"] * IS_CONTROL
        start_time = time.monotonic()
        result = deployment.run_command(*arguments, timeout_s=1200)
        print(result.stderr)
        summary = f"exit code {result.returncode} after {time.monotonic() - start_time:.0f} s"
        report_findings([f"the backup failed: {summary}"] * (result.returncode != 0), summary)


run_main(main)
