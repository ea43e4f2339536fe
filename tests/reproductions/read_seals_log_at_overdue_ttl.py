#!/usr/bin/env python3
"""RD1: "A read never seals a log" (docs/protocol.md, A read).

A leader is paused while a TTL of one of its tables passes. Another server then reads another part
of that table. With --control, the TTL has not passed.
"""

import signal
import sys
import time

from _deployment import Deployment, read_part, report_findings
from _shards import Connection, fail_setup, sum_counter
from _stores_helpers import create_marker

TTL_MS = 300000 if "--control" in sys.argv else 3000

with Deployment() as deployment:
    leader = deployment.start_node("server0")
    reader = deployment.start_node("server1")
    Connection(leader).publish_part("table", "part")
    Connection(leader).commit_transaction([create_marker("table", "marker", TTL_MS)])
    leader["process"].send_signal(signal.SIGSTOP)
    time.sleep(9)
    if sum_counter([reader], "log.seals_created") > 0:
        fail_setup("the log was sealed before the read")
    if read_part(reader, "table", "part")[0] != 200:
        fail_setup("the read failed")
    time.sleep(3)
    seal_count = sum_counter([reader], "log.seals_created")
report_findings(["a read sealed the leader's log"] * (seal_count > 0), "the read sealed no log")
