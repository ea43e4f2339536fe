"""A store whose logs share one queue of limited capacity, and which never answers 503."""

import asyncio
import contextlib
import multiprocessing
import re
import socket
import time

LISTEN_BACKLOG = 8192
# The queue may catch up this much time that its own scheduling has lost.
MAX_BURST_S = 0.01


async def read_http_message(reader: asyncio.StreamReader) -> bytes:
    head = await reader.readuntil(b"\r\n\r\n")
    length = re.search(rb"(?im)^content-length: *(\d+)", head)
    return head + await reader.readexactly(int(length[1]) if length else 0)


class QueueingProxy:
    """A process that forwards to the emulator.

    It serves `requests_per_second` requests for logs in arrival order, also those whose sender has
    disconnected.
    """

    def __init__(self, host: str, port: int, emulator_port: int) -> None:
        self.requests_per_second = multiprocessing.RawValue("d", 1e9)
        self.request_count = multiprocessing.RawValue("q", 0)
        self.queue_length = multiprocessing.RawValue("q", 0)
        self._emulator_address = (host, emulator_port)
        self._queue: asyncio.Queue[asyncio.Future[None]] = asyncio.Queue()
        self._connection_tasks: set[object] = set()  # The event loop has only weak references.
        with socket.create_server((host, port), backlog=LISTEN_BACKLOG) as listener:
            self.process = multiprocessing.get_context("fork").Process(
                target=lambda: asyncio.run(self._serve_queue(listener)), daemon=True
            )
            self.process.start()

    async def _serve_queue(self, listener: socket.socket) -> None:
        await asyncio.start_server(self._serve_connection, sock=listener, backlog=LISTEN_BACKLOG)
        service_time = 0.0
        while True:
            permit = await self._queue.get()
            now = time.monotonic()
            service_time = max(service_time, now - MAX_BURST_S) + 1 / self.requests_per_second.value
            if service_time > now:
                await asyncio.sleep(service_time - now)
            self.queue_length.value -= 1
            permit.set_result(None)

    async def _serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._connection_tasks.add(asyncio.current_task())
        upstream_reader, upstream = await asyncio.open_connection(*self._emulator_address)
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                request = await read_http_message(reader)
                if b"/logs/" in request[: request.index(b"\r\n")]:
                    self.request_count.value += 1
                    self.queue_length.value += 1
                    self._queue.put_nowait(permit := asyncio.get_running_loop().create_future())
                    await permit
                upstream.write(request)
                writer.write(await read_http_message(upstream_reader))
        writer.close()
        upstream.close()
        self._connection_tasks.discard(asyncio.current_task())
