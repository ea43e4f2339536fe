"""A delayed try of `write_file` replaces the content that a later call has written.

The network delays one connection for longer than the client's try timeout. The client retries, and
the call succeeds. The program then writes the path again with its final content. The delayed try
arrives before `finish`, so the part commits with the first content, and no call has failed. With
--control, the proxy drops the delayed try.
"""

import contextlib
import socket
import sys
import threading
import time
from urllib.parse import urlsplit

from _clients_helpers import exit_with_setup_error
from _deployment import Deployment, report_findings

sys.path.insert(0, "clients/python")
from deedstore import Client, Committed, DeedError, Put  # noqa: E402

IS_CONTROL = "--control" in sys.argv
FIRST_CONTENT = b"rows=1000\n"
FINAL_CONTENT = b"rows=2000\n"


class DelayingProxy:
    """Forwards TCP. It holds the rest of the first connection that sends the PUT of a file."""

    def __init__(self, url):
        self.address = (urlsplit(url).hostname, urlsplit(url).port)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.has_delayed = False
        self.is_released = threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            node = socket.create_connection(self.address)
            for pair in ((client, node), (node, client)):
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while content := source.recv(1 << 16):
                if content.startswith(b"PUT ") and not self.has_delayed:
                    self.has_delayed = True
                    self.is_released.wait()
                    if IS_CONTROL:
                        break
                target.sendall(content)
            target.shutdown(socket.SHUT_WR)


def main():
    with Deployment() as deployment:
        node = deployment.start_node("server")
        proxy = DelayingProxy(node["url"])
        client = Client(proxy.url)
        with client.open_upload() as upload:
            upload.write_file("count.txt", FIRST_CONTENT)
            if not proxy.has_delayed:
                exit_with_setup_error("the proxy has seen no PUT")
            upload.write_file("count.txt", FINAL_CONTENT)
            proxy.is_released.set()
            time.sleep(1)
            try:
                files = upload.finish()
            except DeedError as error:
                report_findings([], f"finish fails with {error}")
        outcome = client.commit([Put("events", "all_1_1_0", files)])
        if not isinstance(outcome, Committed):
            exit_with_setup_error(f"the outcome is {outcome}")
        content = client.read_file(client.resolve("events", "all_1_1_0"), "count.txt")
    findings = []
    if content != FINAL_CONTENT:
        findings.append(
            f"every call has succeeded, but the committed file has {content!r} instead of the "
            f"{FINAL_CONTENT!r} of the last write_file"
        )
    report_findings(findings, "the committed file has the content of the last write_file")


main()
