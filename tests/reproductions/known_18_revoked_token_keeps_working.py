#!/usr/bin/env python3
"""A revoked token keeps working.

Each case can be selected by its name. With `--control`, the other file is valid, and the
transaction starts after the revocation.
"""

import contextlib
import http.client
import json
import signal
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings, send_request, wait_until

ADMIN_ENTRY = '[tokens.admin]\nsecret = "admin-secret"\nwrite = [""]\n'
INGEST_ENTRY = '[tokens.ingest]\nsecret = "ingest-secret"\nwrite = ["events"]\n'
INGEST_HEADERS = {"Authorization": "Bearer ingest-secret"}


@contextlib.contextmanager
def start_scoped_node():
    """Yields the node's URL, the path of its read token, and a function that revokes the token
    `ingest`.
    """
    with Deployment() as deployment:
        access_path, read_token_path = (
            Path(deployment.directory.name, name) for name in ("access.toml", "read-token")
        )
        access_path.write_text(ADMIN_ENTRY + INGEST_ENTRY)
        read_token_path.write_text("read-secret")
        node = deployment.start_node(
            "server-0", "--access-file", access_path, "--read-token-file", read_token_path
        )
        client = deedstore.Client(node["url"], token="admin-secret")
        require_committed(client.publish("events", "all_1_1_0", {"data": b"1"}))

        def revoke_token():
            access_path.write_text(ADMIN_ENTRY)
            node["process"].send_signal(signal.SIGHUP)
            wait_until(
                lambda: any(
                    count
                    for name, count in client.get_status()["counters"].items()
                    if "reloads" in name
                ),
                "the reload",
            )

        yield node["url"], read_token_path, revoke_token


def check_failed_reload():
    with start_scoped_node() as (url, read_token_path, revoke_token):
        if not IS_CONTROL:
            read_token_path.write_text("")
        revoke_token()
        status, _ = send_request(url, "DELETE", "/v1/namespaces/events", headers=INGEST_HEADERS)
        return (
            status == 200
            and "a token that was removed from a valid access file drops a table, since another "
            "file is empty"
        )


def check_delayed_body():
    with start_scoped_node() as (url, _, revoke_token):
        body = json.dumps(
            {"mutations": [{"type": "drop", "namespace": "events", "permanent": True}]}
        ).encode()
        if IS_CONTROL:
            revoke_token()
        with contextlib.closing(
            http.client.HTTPConnection(urlsplit(url).netloc, timeout=30)
        ) as connection:
            connection.putrequest("POST", "/v1/transactions")
            for name, value in (INGEST_HEADERS | {"Content-Length": str(len(body))}).items():
                connection.putheader(name, value)
            connection.endheaders()
            time.sleep(0.5)
            if not IS_CONTROL:
                revoke_token()
            time.sleep(5)
            with contextlib.suppress(OSError, http.client.HTTPException):
                connection.send(body)
                return connection.getresponse().status == 200 and (
                    "a permanent drop whose body is sent 5 s after the revocation of its token "
                    "commits"
                )
        return False


CHECKS = {"failed_reload": check_failed_reload, "delayed_body": check_delayed_body}
selected_names = [name for name in sys.argv[1:] if name in CHECKS] or list(CHECKS)
report_findings(
    [finding for name in selected_names if (finding := CHECKS[name]())], "every request was denied"
)
