#!/usr/bin/env python3
"""TTL2: a merge claim expires within seconds of its TTL although its leader's host has failed.

Of three servers with default settings, one leads a table with a claim whose TTL is 4 s. SIGSTOP
makes it silent, so it refuses no connection. A client polls the claim for 20 s after its TTL. With
--idle, the pool is idle for 280 s first, so the collector's rounds are rare, and the client polls
for 10 minutes. With --control, the leader is killed instead.
"""

import signal
import sys
import time

from _deployment import Deployment, report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_put, has_part
from _shards import Connection

TTL_S, MAX_DELAY_S = 4, 15
IDLE_DURATION_S, POLL_DURATION_S = (280, 600) if "--idle" in sys.argv else (6, 20)

with Deployment() as deployment:
    nodes = [deployment.start_node(server_id) for server_id in "abc"]
    commit_mutations(nodes[-1], create_put("table", "part"))
    time.sleep(IDLE_DURATION_S)  # The servers exchange their gossip records.
    leader = next(node for node in nodes if "table" in Connection(node).list_led_shards())
    reader = next(node for node in nodes if node is not leader)
    commit_mutations(leader, create_put("table", "claim", ttl_ms=TTL_S * 1000))
    expiry_time = time.monotonic() + TTL_S
    leader["process"].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    while has_part(reader, "table", "claim") and time.monotonic() < expiry_time + POLL_DURATION_S:
        time.sleep(1)
    delay_s = time.monotonic() - expiry_time
summary = f"the claim was visible for at least {delay_s:.0f} s after the end of its TTL"
report_findings([summary] * (delay_s > MAX_DELAY_S), summary)
