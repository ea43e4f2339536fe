#!/usr/bin/env python3
"""Python's publish and `deed publish` commit a mix of two states of a file that is written through
a memory map.

A proxy holds each upload after its first MiB. The script then changes the first and the last byte
of the file. With --control, it changes them with pwrite.
"""

import contextlib
import mmap
import os
import socket
import threading
from pathlib import Path
from urllib.parse import urlsplit

from _clients import IS_CONTROL, deedstore, fail_setup, run_deed
from _deployment import Deployment, report_findings

FILE_BYTES = 64 << 20


def start_proxy(url, on_first_mib):
    """Returns the proxy's URL. It calls `on_first_mib` once in each connection that sends more than
    1 MiB.
    """
    listener = socket.create_server(("127.0.0.1", 0))

    def forward_bytes(source, target, callback):
        byte_count = 0
        with contextlib.suppress(OSError):
            while piece := source.recv(1 << 16):
                byte_count += len(piece)
                if callback and byte_count > 1 << 20:
                    callback = callback()
                target.sendall(piece)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", urlsplit(url).port))
            for arguments in ((client, server, on_first_mib), (server, client, None)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def check_publish(deployment, node, name):
    directory = Path(deployment.directory.name, name)
    directory.mkdir()
    with open(directory / "data", "w+b") as file:
        file.truncate(FILE_BYTES)
        mapping = mmap.mmap(file.fileno(), 0)
        mapping[0] = mapping[-1] = ord("1")
        is_written = threading.Event()

        def write_both_ends():
            for offset in (0, FILE_BYTES - 1):
                if IS_CONTROL:
                    os.pwrite(file.fileno(), b"2", offset)
                else:
                    mapping[offset] = ord("2")
            is_written.set()

        url = start_proxy(node["url"], write_both_ends)
        if name == "python":
            with contextlib.suppress(deedstore.InvalidRequestError):
                deedstore.Client(url).publish("events", name, directory)
        else:
            run_deed(deployment, "publish", "events", name, directory, "--node", url)
    if not is_written.is_set():
        fail_setup(f"the {name} upload did not reach the proxy")
    client = deedstore.Client(node["url"])
    [part] = client.resolve_parts("events", [name])
    content = client.read_file(part, "data") if part else b""
    if content[:1] == content[-1:]:
        return []
    return [
        f"the {name} publish committed the first byte {content[:1]!r} with the last byte "
        f"{content[-1:]!r}"
    ]


def main():
    with Deployment() as deployment:
        node = deployment.start_node("server")
        findings = check_publish(deployment, node, "python") + check_publish(
            deployment, node, "command"
        )
    report_findings(findings, "neither client committed a mix of two states")


if __name__ == "__main__":
    main()
