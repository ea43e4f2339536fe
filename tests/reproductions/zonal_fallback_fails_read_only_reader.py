#!/usr/bin/env python3
"""ZON1, SEC9: while one zonal bucket fails, a reader needs no write to the standard bucket.

A server publishes parts while all buckets answer. Then the reads of one zonal
bucket fail, or with --slow they take 300 ms longer. `deed ls` and `deed cat` run with the reader's
policy of docs/operations.md: a proxy answers each write to the standard bucket with 403, and
forwards all requests to the zonal buckets. With --control, no bucket fails.
"""

import sys
import time

from _assumptions import StoreProxy
from _deployment import publish_part, report_findings
from _log import IS_CONTROL, ZONAL_BUCKETS, LogDeployment, require_setup

IS_SLOW = "--slow" in sys.argv
PART_COUNT = 5
ACCESS_DENIED = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"


class ReaderPolicyProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if method != "GET" and target.startswith("/deed/"):
            return 403, [], ACCESS_DENIED
        if target.startswith(f"/{ZONAL_BUCKETS[2]}") and not IS_CONTROL:
            if not IS_SLOW:
                return None
            time.sleep(0.3)
        return self.forward_request(method, target, headers, body)


findings = []
with LogDeployment() as deployment:
    deployment.start_node("creator")
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    node = deployment.start_node("server")
    for index in range(PART_COUNT):
        status, outcome = publish_part(node, "table", f"part_{index}", b"content")
        require_setup(status == 200, f"a publish got {status}: {outcome}")
    require_setup(
        any(bucket["holds_segments"] for bucket in deployment.get_zonal_buckets()),
        "the server writes no zonal log",
    )
    deployment.endpoint = ReaderPolicyProxy(deployment.endpoint).url
    for command in (("ls", "table"), ("cat", "table", f"part_{PART_COUNT - 1}", "data")):
        exit_code, output = deployment.run_bounded_command(*command, timeout_s=50)
        if exit_code != 0:
            message = output[output.rfind("deed: ") :][:160]
            findings.append(f"deed {command[0]} exited with {exit_code}: {message}")
report_findings(findings, "the read-only commands succeeded")
