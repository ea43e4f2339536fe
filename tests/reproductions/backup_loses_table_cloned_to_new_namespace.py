#!/usr/bin/env python3
"""A backup exits with 0, but has the parts of a copied and dropped table in no namespace.

The leader of `a` restarts while the backup opens its views, so the backup reopens that view. After
its last listing of namespaces, a client snapshots `a` into a new namespace, and drops `a`. A proxy
only observes the listings, to time a short pause of the backup. The control omits the restart.

With --single-table, no node restarts: `a` is the only table until a publish creates another after
the first listing. That control omits the publish.
"""

import contextlib
import json
import re
import signal
import socket
import sys
import threading
from urllib.parse import urlsplit

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    finish_command,
    put_part,
    run_main,
)
from _deployment import report_findings, send_request

IS_SINGLE_TABLE = "--single-table" in sys.argv
# One listing of namespaces consists of these two requests.
LIST_PATTERN = re.compile(rb"GET \S*prefix=pool%2F(created%2F)?namespaces%2F[& ]")


class ListingObserver:
    """A TCP proxy that pauses `process` before it receives its first and its second listing."""

    def __init__(self, endpoint):
        self.store_address = ("127.0.0.1", urlsplit(endpoint).port)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.process = None
        self.reply_count = 0
        self.lock = threading.Lock()
        self.pauses = threading.Semaphore(0)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            store = socket.create_connection(self.store_address)
            is_listing = threading.Event()
            for pair in ((client, store), (store, client)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                arguments = (*pair, is_listing)
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, target, is_listing):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if LIST_PATTERN.match(data):
                    is_listing.set()
                elif is_listing.is_set() and data.startswith(b"HTTP/"):
                    is_listing.clear()
                    self.count_reply()
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    def count_reply(self):
        with self.lock:
            self.reply_count += self.process is not None
            if self.reply_count in (2, 4):
                self.process.send_signal(signal.SIGSTOP)
                self.pauses.release()

    @contextlib.contextmanager
    def pause_at_listing(self):
        check_setup(self.pauses.acquire(timeout=30), "the backup has not listed the namespaces")
        yield
        self.process.send_signal(signal.SIGCONT)


def restart_leader(deployment, node, backup):
    """Restarts `node` once `backup` has a view of `a`, writes to `a`, and returns the new node."""
    while not json.loads(send_request(node["url"], "GET", "/v1/namespaces/a/views")[1])["views"]:
        check_setup(backup.poll() is None, "the backup ended before its view was seen")
    backup.send_signal(signal.SIGSTOP)
    node["process"].terminate()
    node["process"].wait()
    node = deployment.start_node("server")
    put_part(node, "a", "later", {"data": b"later"})
    backup.send_signal(signal.SIGCONT)
    return node


def find_namespaces(deployment, prefix):
    """Returns the namespaces with the part `old` in the pool under `prefix`."""
    return [name for name in ("a", "copy") if "old" in deployment.list_manifest_ids(name, prefix)]


def main():
    with OperatorDeployment("s3") as deployment:
        deployment.set_faults({"latency_multiplier": 0.3})
        node = deployment.start_node("server")
        put_part(node, "a", "old", {"data": b"old"})
        for index in range(0 if IS_SINGLE_TABLE else 10):
            put_part(node, f"other{index}", "part", {"data": b"other"})
        proxy = ListingObserver(deployment.endpoint)

        def start_backup():
            endpoint, deployment.endpoint = deployment.endpoint, proxy.endpoint
            process = deployment.start_command(
                "backup", "--to", "s3://deed/backup", "--concurrency", 1
            )
            deployment.endpoint = endpoint
            return process

        check_setup(finish_command(start_backup()).returncode == 0, "the first backup failed")
        check_setup(find_namespaces(deployment, "backup") == ["a"], "the backup lacks the part")
        backup = proxy.process = start_backup()
        with proxy.pause_at_listing():
            if IS_SINGLE_TABLE and not IS_CONTROL:
                put_part(node, "other", "part", {"data": b"other"})
        if not IS_SINGLE_TABLE and not IS_CONTROL:
            node = restart_leader(deployment, node, backup)
        with proxy.pause_at_listing():
            commit_mutations(node, {"type": "snapshot", "namespace": "a", "to_namespace": "copy"})
            commit_mutations(node, {"type": "drop", "namespace": "a"})
        result = finish_command(backup)
        check_setup(result.returncode == 0, f"the update failed: {result.stderr}")
        check_setup(find_namespaces(deployment, "pool") == ["copy"], "the pool lacks the part")
        names = find_namespaces(deployment, "backup")
        report_findings(
            ["the update exited with 0, and the part is in no namespace"] * (not names),
            f"the backup has the part in {names}",
        )


run_main(main)
