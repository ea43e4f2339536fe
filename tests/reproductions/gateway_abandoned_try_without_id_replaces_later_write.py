#!/usr/bin/env python3
"""An acknowledged object survives the pause of a gateway.

A client without invocation ids, such as Lance, sends a PUT to a paused gateway, and closes the
connection at its timeout. It retries on another gateway, and later writes newer content. The first
gateway then resumes. With --delete, the first call is a DELETE. With --control, the first try is
not sent.
"""

import signal
import sys
import time

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, fail_setup, require_setup

PATH = "/bucket/object"
FIRST_CALL = ("DELETE", PATH) if "--delete" in sys.argv else ("PUT", PATH, b"older")

with Deployment() as deployment:
    leader, paused_node = (deployment.start_node(name) for name in ("leader", "paused"))
    client = S3Client(leader["s3_url"])
    require_setup(client.send_request("PUT", PATH, b"initial").status == 200, "a PUT failed")
    paused_node["process"].send_signal(signal.SIGSTOP)
    try:
        if not IS_CONTROL:
            S3Client(paused_node["s3_url"], timeout_s=2).send_request(*FIRST_CALL)
            fail_setup("the paused gateway has answered")
    except TimeoutError:
        pass  # send_request has closed the connection.
    require_setup(client.send_request(*FIRST_CALL).status in (200, 204), "the retry failed")
    time.sleep(2)
    require_setup(client.send_request("PUT", PATH, b"newer").status == 200, "a PUT failed")
    time.sleep(2)
    paused_node["process"].send_signal(signal.SIGCONT)
    time.sleep(3)
    response = client.send_request("GET", PATH)
summary = f"after the acknowledged PUT of b'newer', a GET got {response.status}"
summary += f" with {response.body}" * (response.status == 200)
report_findings([summary] * (response.body != b"newer"), summary)
