#!/usr/bin/env python3
"""On a link of 4 MiB/s to the store, the Python client cannot read a file of 80 MiB, although the
link needs 20 s.

The node starts 64 MiB of read-ahead at once, so the first batch ends only after 16 s, and
`try_timeout_s` is 10 s (HTTP6, PY6, REC7). With `--control`, the client reads the same file on the
same link in ranges of 4 MiB.
"""

import asyncio
import contextlib
import os
import threading
import time
from urllib.parse import urlsplit

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings

LINK_BYTES_PER_S = 4 << 20
FILE_BYTES = 80 << 20


class RateLimitingProxy:
    """A TCP proxy whose connections share LINK_BYTES_PER_S equally. It is lossless and ordered."""

    def __init__(self, endpoint):
        self.store_port = urlsplit(endpoint).port
        self.transferred_bytes = 0
        self.next_send_time = 0
        loop = asyncio.new_event_loop()
        self.server = loop.run_until_complete(
            asyncio.start_server(self.serve_connection, "127.0.0.1", 0, backlog=1024)
        )
        self.url = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def serve_connection(self, client_reader, client_writer):
        with contextlib.suppress(OSError):
            store_reader, store_writer = await asyncio.open_connection("127.0.0.1", self.store_port)
            await asyncio.gather(
                self.copy_stream(client_reader, store_writer),
                self.copy_stream(store_reader, client_writer),
            )

    async def copy_stream(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while piece := await reader.read(16 << 10):
                self.transferred_bytes += len(piece)
                self.next_send_time = (
                    max(self.next_send_time, time.monotonic() - 0.05)
                    + len(piece) / LINK_BYTES_PER_S
                )
                send_time = self.next_send_time
                writer.write(piece)
                await writer.drain()
                await asyncio.sleep(send_time - time.monotonic() if len(piece) > 4096 else 0)


with Deployment() as deployment:
    content = os.urandom(FILE_BYTES)
    require_committed(
        deedstore.Client(deployment.start_node("server-0")["url"]).publish(
            "events", "all_1", {"data": content}
        )
    )
    proxy = RateLimitingProxy(deployment.endpoint)
    deployment.endpoint = proxy.url
    client = deedstore.Client(deployment.start_node("server-1")["url"])
    part = client.resolve("events", "all_1")
    start_time = time.monotonic()
    try:
        if IS_CONTROL:
            with client.open_file(part, "data") as file:
                result = b"".join(iter(lambda: file.read(4 << 20), b""))
        else:
            result = client.read_file(part, "data")
        findings = [] if result == content else ["the bytes differ"]
    except deedstore.UnavailableError as error:
        findings = [
            f"read_file of {FILE_BYTES >> 20} MiB failed after "
            f"{time.monotonic() - start_time:.0f} s, in which "
            f"the link transferred {proxy.transferred_bytes >> 20} MiB: {error}"
        ]
    report_findings(findings, f"the file was read in {time.monotonic() - start_time:.0f} s")
