#!/usr/bin/env python3
"""FEED4: a subscriber that is under 10 s behind costs no store request while leaders are reachable.

It counts the GETs of an idle server, first alone and then with a subscriber whose waits last
0.2 s. With --control, they last 5 s.
"""

import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection, sum_counter

DURATION_S = 10
timeout_ms = 5000 if "--control" in sys.argv else 200
with Deployment() as deployment:
    nodes = [deployment.start_node("server", "--no-gc")]
    connection = Connection(nodes[0])
    connection.publish_part("table", "part")
    revision = connection.list_page("table")["revision"]
    time.sleep(6)  # The log counts as busy for 5 s.
    counts = [sum_counter(nodes, "store.get_requests")]
    time.sleep(DURATION_S)
    counts.append(sum_counter(nodes, "store.get_requests"))
    for _ in range(DURATION_S * 1000 // timeout_ms):
        connection.get_json("/v1/namespaces/table/changes", after=revision, timeout_ms=timeout_ms)
    counts.append(sum_counter(nodes, "store.get_requests"))
idle_count, subscribed_count = counts[1] - counts[0], counts[2] - counts[1]
summary = f"{subscribed_count} GETs with the subscriber, and {idle_count} without it"
report_findings([summary] * (subscribed_count > 2 * idle_count), summary)
