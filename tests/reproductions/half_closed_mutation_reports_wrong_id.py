#!/usr/bin/env python3
"""An `unresolved` reply must name the operation's id, so that a retry or an abort with it gives the
true outcome.

A client sends a publish without Idempotency-Key, closes its sending side, and reads the reply. The
store stalls for 32 s. With --control, the client keeps its side open.
"""

import http.client
import json
import signal
import socket
from urllib.parse import urlsplit

from _backup import IS_CONTROL, OperatorDeployment, check_setup, list_parts, run_main
from _deployment import build_tar, publish_part, report_findings, send_request, wait_until


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server0")
        check_setup(publish_part(node, "table", "seed", b"0")[0] == 200, "the first publish failed")
        store = deployment.processes[0]
        store.send_signal(signal.SIGSTOP)
        connection = http.client.HTTPConnection(urlsplit(node["url"]).netloc, timeout=50)
        connection.request("PUT", "/v1/namespaces/table/parts/part", build_tar({"data": b"1"}))
        if not IS_CONTROL:
            connection.sock.shutdown(socket.SHUT_WR)
        response = connection.getresponse()
        reply = json.loads(response.read())
        store.send_signal(signal.SIGCONT)
        print(f"publish: {response.status} {reply}")
        check_setup(reply.get("outcome") == "unresolved", "the publish is not unresolved")
        wait_until(lambda: len(list_parts(node, "table")) == 2, "the commit of the publish", 20)
        status, body = send_request(
            node["url"], "DELETE", f"/v1/namespaces/table/operations/{reply['operation_id']}"
        )
        outcome = json.loads(body)
        print(f"abort: {status} {outcome}")
        check_setup(outcome.get("outcome") in ("committed", "refused"), "the abort has no outcome")
        report_findings(
            [
                f"the publish got {response.status}, the abort of its operation_id says "
                "`refused`, and the part is "
                "committed"
            ]
            * (outcome["outcome"] == "refused"),
            "the abort reports the commit",
        )


run_main(main)
