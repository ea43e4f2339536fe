#!/usr/bin/env python3
"""RD4: a page token or a revision is valid for gc-retention plus 10 s.

A listing starts every 0.5 s, and one of its parts is then replaced. Each page token is used 7 s
after gc-retention has passed. With --control, no collector runs. --gc-retention and --gc-interval
are low to shorten the run.
"""

import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection

RETENTION_S = 10
GC_INTERVAL_S = 2
with Deployment() as deployment:
    connection = Connection(
        deployment.start_node(
            "server",
            "--gc-retention",
            str(RETENTION_S),
            "--gc-interval",
            str(GC_INTERVAL_S),
            *(["--no-gc"] if "--control" in sys.argv else []),
        )
    )
    connection.publish_part("table", "first")
    pending_tokens, expired_count, checked_count = [], 0, 0
    end_time = time.monotonic() + 46
    while time.monotonic() < end_time:
        connection.publish_part("table", "second", overwrite="true")
        connection.publish_part("table", "second", overwrite="true")
        pending_tokens.append(
            (time.monotonic(), connection.list_page("table", limit=1)["next_page_token"])
        )
        while time.monotonic() - pending_tokens[0][0] >= RETENTION_S + 7:
            start_time, token = pending_tokens.pop(0)
            status, reply = connection.send_json(
                "GET", "/v1/namespaces/table/parts", page_token=token
            )
            if time.monotonic() - start_time < RETENTION_S + 10:
                checked_count += 1
                expired_count += status == 410
        time.sleep(0.5)
report_findings(
    [f"{expired_count} of {checked_count} page tokens got 410 before gc-retention plus 10 s"]
    * (expired_count > 0),
    f"all {checked_count} page tokens were valid 7 s after gc-retention",
)
