#!/usr/bin/env python3
"""TTL2: a merge claim expires within seconds of its TTL although its leader has crashed.

Of three servers with default settings, one leads a table with a claim whose TTL is 8 s. All are
killed 5 s later, and two new servers start. With --early, only the leader is killed, directly after
the put. With --control, only the leader is killed, after 5 s. A client polls the claim each second.
"""

import sys
import time

from _deployment import Deployment, report_findings
from _gateway_helpers import ApiClient, create_empty_put
from _shards import Connection

TTL_S, MAX_DELAY_S = 8, 15

with Deployment() as deployment:
    nodes = [deployment.start_node(server_id) for server_id in "abc"]
    time.sleep(6)
    ApiClient(nodes[0]).commit_transaction(create_empty_put("table", "part"))
    time.sleep(3)
    leader = next(node for node in nodes if "table" in Connection(node).list_led_shards())
    ApiClient(leader).commit_transaction(create_empty_put("table", "claim", ttl_ms=TTL_S * 1000))
    expiry_time = time.monotonic() + TTL_S
    time.sleep(0 if "--early" in sys.argv else 5)
    leader["process"].kill()
    survivors = [node for node in nodes if node is not leader]
    if not {"--early", "--control"} & set(sys.argv):
        for node in survivors:
            node["process"].kill()
        survivors = [deployment.start_node(server_id) for server_id in "de"]
    reader = ApiClient(survivors[0])
    while time.monotonic() < expiry_time + 90:
        if reader.send_request("GET", "/v1/namespaces/table/parts/claim")[0] == 404:
            break
        time.sleep(1)
    delay_s = time.monotonic() - expiry_time
summary = f"the claim was visible for {delay_s:.0f} s after the end of its TTL"
report_findings([summary] * (delay_s > MAX_DELAY_S), summary)
