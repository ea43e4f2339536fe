#!/usr/bin/env python3
"""BAK2, REC7: a backup with default options must make progress over a healthy link of 50 Mbit/s.

A TCP proxy limits the uploads to the destination. With --control, the run has --concurrency 4.
"""

import asyncio
import concurrent.futures
import os
import socket
import subprocess
import threading
import time
from urllib.parse import urlsplit

from _backup import IS_CONTROL, OperatorDeployment, finish_command, put_part, run_main
from _deployment import report_findings

BYTES_PER_SECOND = int(os.environ.get("BYTES_PER_SECOND", "6250000"))
PART_BYTES = 8_000_000
PART_COUNT = 80
RUN_TIMEOUT_S = 150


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
        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            list(
                executor.map(
                    lambda index: put_part(
                        node, "t", f"p{index:02}", {"data": os.urandom(PART_BYTES)}
                    ),
                    range(PART_COUNT),
                )
            )
        destination = deployment.start_process(["deed-emulator"])["endpoint"]
        proxy = LinkProxy(destination)
        start_time = time.monotonic()
        process = deployment.start_command(
            "backup",
            "--to",
            "s3://deed/backup",
            "--to-endpoint",
            proxy.endpoint,
            *(("--concurrency", "4") if IS_CONTROL else ()),
        )
        try:
            result = finish_command(process, RUN_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.kill()
            result = finish_command(process)
        duration_s = time.monotonic() - start_time
        print(
            f"backup: exit code {result.returncode} after {duration_s:.0f} s: "
            f"{(result.stderr.splitlines() or [''])[-1]}"
        )
        deployment.endpoint = destination
        staged_names = [
            name
            for name in deployment.list_manifest_ids(".deed-backup", prefix="backup")
            if name.startswith("staged/") and not name.endswith(".unverified")
        ]
        copied_count = len(staged_names) + len(deployment.list_manifest_ids("t", prefix="backup"))
        summary = (
            f"{copied_count} of {PART_COUNT} parts are copied after {duration_s:.0f} s and "
            f"{proxy.uploaded_bytes / 1e6:.0f} MB of uploads; all parts have "
            f"{PART_COUNT * PART_BYTES / 1e6:.0f} MB"
        )
        report_findings(
            [f"the run exited with {result.returncode}; {summary}"]
            * (result.returncode == 1 or copied_count == 0),
            summary,
        )


run_main(main)
