#!/usr/bin/env python3
"""The loss of a log's last segment is reported if one of 48 servers has heard of it (S134).

That server forwards a publish to its leader, which is then killed, and the store loses the segment.
Another server creates the same name. With --control, there are 8 servers.
"""

import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection

SERVER_COUNT = 8 if "--control" in sys.argv else 48

with Deployment() as deployment:
    leader = deployment.start_node("leader")
    Connection(leader).publish_part("table", "first")
    servers = [deployment.start_node(f"server-{index}") for index in range(SERVER_COUNT)]
    witness, caller = Connection(servers[0]), Connection(servers[1])
    witness.publish_part("table", "second")
    caller.publish_part("table", "third")
    time.sleep(20)  # Gossip slows down once all servers know each other.

    first_lost_key = "pool/" + witness.publish_part("table", "lost")["evidence"]["segment_key"]
    leader["process"].kill()
    leader["process"].wait()
    for key in deployment.list_keys(first_lost_key.rsplit("/", 1)[0] + "/0"):
        if key >= first_lost_key:
            deployment.send_store_request("DELETE", key)
    status = caller.send_publish("table", "lost", b"other", timeout_ms=5000)[0]
report_findings(["a second create of the part committed"] * (status == 200), "no second owner")
