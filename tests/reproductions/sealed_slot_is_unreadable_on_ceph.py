#!/usr/bin/env python3
"""B1: a committed part survives any crash, on every supported store.

A leader crashes with two segments in flight. The successor's seal wins slot N, and the segment N +
1 lands with its copy of N, which commits the parts of N (S29). A read of their bytes requests a
range beyond the seal, and gets 416. Ceph RGW states no object size in a 416, so the node never
falls back to the copy.

By default the proxy removes the size from the emulator's 416, which makes it equal to that of Ceph
RGW 16.2. With --ceph, the store is Ceph itself (the packages of `./run test-ceph`, and
/usr/bin/python3), and no reply is changed. With --with-size, the emulator's 416 is unchanged. With
--control, the segment N also lands before the seal.
"""

import contextlib
import http.client
import http.server
import itertools
import json
import os
import re
import sys
import threading
import time
from urllib.parse import urlsplit

from _deployment import (
    build_tar,
    generate_operation_id,
    report_findings,
    send_request,
    start_server_thread,
    wait_until,
)
from _log import IS_CONTROL, LogDeployment, kill_node, require_setup

USES_CEPH = "--ceph" in sys.argv
MAX_SEAL_BYTES = 42
WRITE_LATENCY_S = 0.06


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = (self.command, self.path, body, dict(self.headers))
        slot = (
            re.search("/logs/[0-9a-f]+/([0-9a-f]+)$", self.path) if self.command == "PUT" else None
        )
        if slot and len(body) <= MAX_SEAL_BYTES:
            self.server.forward_delayed_segments()
        elif slot and self.server.is_holding:
            self.server.held_requests.setdefault(int(slot[1], 16), request)
            while self.server.is_holding:
                time.sleep(0.01)
            if self.server.is_dropping:
                self.close_connection = True
                return
        elif self.command == "PUT":
            time.sleep(WRITE_LATENCY_S)
        status, headers, content = self.server.forward_request(request)
        if status == 416 and not USES_CEPH and "--with-size" not in sys.argv:
            headers = [header for header in headers if header[0].lower() != "content-range"]
            content = re.sub(b"<ActualObjectSize>.*</ActualObjectSize>", b"", content)
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = handle_request  # noqa: N815


class DelayingProxy(http.server.ThreadingHTTPServer):
    """Can hold the PUTs of segments, and deliver some of them just before the first seal."""

    request_queue_size = 1024

    def __init__(self, endpoint):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.endpoint, self.url = endpoint, f"http://127.0.0.1:{self.server_port}"
        self.is_holding = self.is_dropping = False
        self.held_requests, self.delayed_requests, self.lock = {}, [], threading.Lock()
        start_server_thread(self)

    def handle_error(self, *_):
        pass  # A killed node resets its connections.

    def forward_request(self, request):
        with contextlib.closing(
            http.client.HTTPConnection(urlsplit(self.endpoint).netloc)
        ) as connection:
            connection.request(*request)
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()

    def forward_delayed_segments(self):
        with self.lock:
            while self.delayed_requests:
                self.forward_request(self.delayed_requests.pop(0))


def publish_part(node, name, part):
    archive = build_tar({"columns": part["columns"], "data": part["data"]})
    return send_request(
        node["url"],
        "PUT",
        f"/v1/namespaces/events/parts/{name}",
        archive,
        {"Idempotency-Key": part["operation_id"]},
    )


def publish_until_crash(node, writer_index, pending_parts):
    for index in itertools.count():
        name = f"part_{writer_index}_{index}"
        pending_parts[name] = {
            "operation_id": generate_operation_id(),
            "columns": os.urandom(200),
            "data": os.urandom(200),
        }
        try:
            if publish_part(node, name, pending_parts[name])[0] != 200:
                return
        except (OSError, http.client.HTTPException):
            return
        del pending_parts[name]
        time.sleep(os.urandom(1)[0] / 2000)


def hold_repeated_segment(proxy):
    """Returns the sequence number of a held segment whose successor carries its copy, or None."""
    time.sleep(1)
    proxy.held_requests, proxy.is_holding = {}, True
    time.sleep(0.25)
    sequence = min(proxy.held_requests, default=0)
    if sequence + 1 in proxy.held_requests and (
        proxy.held_requests[sequence][2][:200] in proxy.held_requests[sequence + 1][2]
    ):
        return sequence
    proxy.is_holding = False
    return None


with contextlib.ExitStack() as cleanup:
    deployment = cleanup.enter_context(LogDeployment())
    if USES_CEPH:
        sys.path[:0] = ["tests/ceph", "tests/e2e", "scripts"]
        import ceph_cluster

        deployment.endpoint = cleanup.enter_context(
            ceph_cluster.start_ceph(deployment.directory.name)
        ).endpoint
        deployment.environment |= {
            "AWS_ACCESS_KEY_ID": ceph_cluster.ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": ceph_cluster.SECRET_ACCESS_KEY,
        }
    proxy = DelayingProxy(deployment.endpoint)
    deployment.endpoint = proxy.url
    leader, successor = deployment.start_node("server-a"), deployment.start_node("server-b")

    pending_parts = {}
    writers = [
        threading.Thread(
            target=publish_until_crash, args=(leader, index, pending_parts), daemon=True
        )
        for index in range(24)
    ]
    for writer in writers:
        writer.start()
    sequence = next(filter(None, (hold_repeated_segment(proxy) for _ in range(30))), None)
    require_setup(sequence is not None, "the leader repeated no segment")
    delayed_sequences = (sequence, sequence + 1) if IS_CONTROL else (sequence + 1,)
    proxy.delayed_requests = [proxy.held_requests[number] for number in delayed_sequences]
    kill_node(leader)
    proxy.is_dropping, proxy.is_holding = True, False
    for writer in writers:
        writer.join()

    for name, part in pending_parts.items():
        wait_until(lambda: publish_part(successor, name, part)[0] == 200, f"the commit of {name}")  # noqa: B023

    def find_unreadable_parts(names):
        replies = {
            name: send_request(
                successor["url"],
                "GET",
                f"/v1/namespaces/events/parts/{name}/files/data?timeout_ms=3000",
            )
            for name in names
        }
        return {
            name: reply
            for name, reply in replies.items()
            if reply != (200, pending_parts[name]["data"])
        }

    failures = find_unreadable_parts(pending_parts)
    findings = []
    if failures:
        for arguments in (("gc", "run", "--rounds", "2"), ("repair", "--verify-data")):
            exit_code, output = deployment.run_bounded_command(
                *arguments, "--timeout", "5", timeout_s=35
            )
            print(f"deed {' '.join(arguments)}: exit code {exit_code}: {output[-200:]}")
    if failures := find_unreadable_parts(failures):
        status, body = next(iter(failures.values()))
        findings.append(
            f"{len(failures)} committed parts of slot {sequence} are unreadable: {status} "
            f"{json.loads(body)['message'][-85:]}"
        )
    report_findings(
        findings, f"all {len(pending_parts)} parts that were in flight are committed and readable"
    )
