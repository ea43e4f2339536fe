#!/usr/bin/env python3
"""Clients without credentials make a node hold 1 MiB for each connection, outside buffer-limit.

Each client sends an unsigned PUT with a body of 1 MiB, except for its last byte. The node rejects
the request, and then collects the body in memory in order to discard it. The script tries the
gateway and an API that needs a token.

With --control, the declared body is one byte longer, so the node discards it without collecting it.
"""

import contextlib
import resource
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, require_setup

CONNECTION_COUNT = 1200
BODY_BYTES = 1 << 20
DEFAULT_BUFFER_LIMIT_MIB = 448
MARGIN_MIB = 200


def get_peak_resident_mib(pid):
    line = next(
        line
        for line in Path(f"/proc/{pid}/status").read_text().splitlines()
        if line.startswith("VmHWM")
    )
    return int(line.split()[1]) >> 10


def main():
    max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    require_setup(
        max_descriptor_count > 2 * CONNECTION_COUNT, f"RLIMIT_NOFILE is only {max_descriptor_count}"
    )
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    request = (
        "PUT /events/key HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
        f"{BODY_BYTES + IS_CONTROL}\r\n\r\n".encode()
        + bytes(BODY_BYTES - 1)
    )
    findings = []
    for listener_name, url_field in (("gateway", "s3_url"), ("API", "url")):
        with Deployment() as deployment, contextlib.ExitStack() as connections:
            node = deployment.start_node("db-1", environment={"DEED_TOKEN": "api-token-0123456789"})
            initial_mib = get_peak_resident_mib(node["pid"])
            for _ in range(CONNECTION_COUNT):
                with contextlib.suppress(OSError):  # The node may close the connection.
                    connection = socket.create_connection(
                        ("127.0.0.1", urlsplit(node[url_field]).port), timeout=0.05
                    )
                    connections.enter_context(connection).sendall(request)
            time.sleep(2)
            growth_mib = get_peak_resident_mib(node["pid"]) - initial_mib
            print(f"{listener_name}: resident memory grew by {growth_mib} MiB")
            if growth_mib > DEFAULT_BUFFER_LIMIT_MIB + MARGIN_MIB:
                findings.append(
                    f"{CONNECTION_COUNT} rejected requests to the {listener_name} hold "
                    f"{growth_mib} MiB, "
                    f"and buffer-limit is {DEFAULT_BUFFER_LIMIT_MIB} MiB"
                )
    report_findings(findings, "the rejected requests stayed within buffer-limit")


if __name__ == "__main__":
    main()
