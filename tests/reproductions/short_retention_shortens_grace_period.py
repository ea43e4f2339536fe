#!/usr/bin/env python3
"""RD4: a revision is valid for gc-retention plus 10 s, also if gc-retention is 1 s.

A revision is listed 8 s after its part was replaced. With --control, gc-retention is
10 s.
"""

import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection

retention_s = "10" if "--control" in sys.argv else "1"
with Deployment() as deployment:
    connection = Connection(
        deployment.start_node("server", "--gc-retention", retention_s, "--gc-interval", "0.2")
    )
    connection.publish_part("table", "part")
    revision = connection.list_page("table")["revision"]
    start_time = time.monotonic()
    while time.monotonic() < start_time + 8:
        connection.publish_part("table", "part", overwrite="true")
        time.sleep(0.2)
    status, reply = connection.send_json("GET", "/v1/namespaces/table/parts", revision=revision)
    age_s = time.monotonic() - start_time
report_findings(
    [f"a revision got {status} after {age_s:.1f} s: {reply}"] * (status != 200 and age_s < 11),
    "the revision was valid",
)
