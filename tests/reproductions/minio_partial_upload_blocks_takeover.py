#!/usr/bin/python3
"""A leader's machine fails in the middle of a segment's PUT, so the store gets neither the rest of
the body nor a FIN.

MinIO locks the key of a conditional PUT before it reads the body. With --control, the machine fails
just before the first byte of that PUT. --store=emulator and --store=ceph pass too.
"""

import contextlib
import re
import socket
import threading
import time
from urllib.parse import urlsplit

from _assumptions import IS_CONTROL, StoreDeployment, get_option, require_setup
from _deployment import generate_operation_id, publish_part, read_part, report_findings

MAX_TAKEOVER_S = 15  # The longest documented takeover takes 4 + 6 s.


class FailingLink:
    """A TCP proxy. Once `is_armed`, it stops within the next PUT of a segment, and then forwards
    and closes nothing.
    """

    def __init__(self, endpoint):
        self.store_port, self.is_armed, self.has_failed, self.sockets = (
            urlsplit(endpoint).port,
            False,
            threading.Event(),
            [],
        )
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            pair = (
                self.listener.accept()[0],
                socket.create_connection(("127.0.0.1", self.store_port)),
            )
            self.sockets += pair
            for source, destination in (pair, pair[::-1]):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.copy_bytes, args=(source, destination), daemon=True
                ).start()

    def copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.has_failed.is_set():
                if (
                    self.is_armed
                    and re.match(rb"PUT \S+/logs/[0-9a-f]+/[0-9a-f]+ ", data)
                    and len(data) > 3000
                ):
                    destination.sendall(data[: 0 if IS_CONTROL else 1448])  # One TCP segment.
                    self.has_failed.set()
                else:
                    destination.sendall(data)
            if not self.has_failed.is_set():
                destination.shutdown(socket.SHUT_WR)


def publish_last_part(node):
    with contextlib.suppress(OSError):
        publish_part(node, "events", "unacknowledged", b"x" * 50_000)


def measure_success_time(is_success, durations, label):
    start_time = time.monotonic()
    while not is_success() and time.monotonic() < start_time + 100:
        time.sleep(0.1)
    durations[label] = round(time.monotonic() - start_time, 1)


with StoreDeployment(get_option("--store", "minio")) as deployment:
    successor = deployment.start_node("server-b")
    link = FailingLink(deployment.endpoint)
    deployment.endpoint = link.url
    leader = deployment.start_node("server-a")
    require_setup(
        publish_part(leader, "events", "first", b"content")[0] == 200, "the first publish failed"
    )
    time.sleep(4)
    link.is_armed = True
    threading.Thread(target=publish_last_part, args=(leader,), daemon=True).start()
    require_setup(link.has_failed.wait(20), "the leader wrote no segment")
    leader["process"].kill()

    durations, operation_id = {}, generate_operation_id()
    calls = {
        "a publish": lambda: (
            publish_part(successor, "events", "second", b"content", operation_id)[0] == 200
        ),
        "a read": lambda: read_part(successor, "events", "first") == (200, b"content"),
    }
    threads = [
        threading.Thread(target=measure_success_time, args=(call, durations, label))
        for label, call in calls.items()
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    report_findings(
        [
            f"{label} on the surviving node succeeded only after {duration_s} s"
            for label, duration_s in durations.items()
            if duration_s > MAX_TAKEOVER_S
        ],
        f"seconds until success: {durations}",
    )
