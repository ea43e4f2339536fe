#!/usr/bin/env python3
"""REC2: a paused leader is sealed after its log stands still for 200 ms plus three round trips.

server0 forwards publishes to three leaders, and is paused for 15 s. Three seconds after it has
resumed, one leader is paused, and server0 gets a publish for that leader's table. With --control,
server0 is not paused.
"""

import signal
import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup, run_threads, use_store_latency

MAX_TAKEOVER_S = 6
with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}") for index in range(4)]
    for index, node in enumerate(nodes):
        Connection(node).publish_part(f"table{index}", "seed")
    connections = [Connection(node) for node in [nodes[0]] * 12 + nodes[1:]]

    def publish_part(thread_index, _step_index):
        connections[thread_index].send_publish(
            f"table{1 + thread_index % 3}", f"part{thread_index}", overwrite="true"
        )

    with run_threads(len(connections), publish_part):
        time.sleep(2)
        if "--control" not in sys.argv:
            nodes[0]["process"].send_signal(signal.SIGSTOP)
            time.sleep(15)
            nodes[0]["process"].send_signal(signal.SIGCONT)
        time.sleep(3)
    if "table1" not in Connection(nodes[1]).list_led_shards():
        fail_setup("server1 does not lead table1")
    nodes[1]["process"].send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    status, outcome = connections[0].send_publish("table1", "after_pause")
    duration_s = time.monotonic() - start_time
message = f"the publish got status {status} after {duration_s:.1f} s: {outcome.get('message')}"
report_findings([message] * (status != 200 or duration_s > MAX_TAKEOVER_S), message)
