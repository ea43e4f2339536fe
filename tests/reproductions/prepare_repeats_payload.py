#!/usr/bin/env python3
"""TX1, LIM2: a transaction within the limits commits, also across namespaces.

One transaction puts 9,900 parts of 12 KB (119 MB, under the limit of 128 MiB) into `table`, and
removes one part of `staging`, which has another leader. It has the default timeout of 30 s. With
--control, the removed part is in `table`. Default settings, S3 latency, no faults.
"""

import os
import sys
import time

from _deployment import Deployment, build_tar, report_findings
from _shards import Connection, fail_setup, sum_counter, use_store_latency

PART_COUNT, PART_BYTES = 9900, 12_000
with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(server_id) for server_id in ("first", "second")]
    connection, other_connection = map(Connection, nodes)
    connection.publish_part("table", "marker")
    other_connection.publish_part("staging", "marker")
    mutations = [
        {
            "type": "remove",
            "namespace": "table" if "--control" in sys.argv else "staging",
            "name": "marker",
        }
    ]
    for index in range(PART_COUNT):
        status, upload = connection.send_json(
            "POST", "/v1/namespaces/table/uploads", build_tar({"data": os.urandom(PART_BYTES)})
        )
        if status != 200:
            fail_setup(f"upload {index} got status {status}, {upload}")
        mutations.append(
            {
                "type": "put",
                "namespace": "table",
                "name": f"part_{index}",
                "upload_id": upload["upload_id"],
            }
        )
    start_time = time.monotonic()
    status, outcome = connection.send_transaction(mutations)
    duration_s = time.monotonic() - start_time
    print("led namespaces:", connection.list_led_shards(), other_connection.list_led_shards())
    peer_mb = sum_counter(nodes, "peer.sent_bytes") // 10**6
summary = (
    f"the transaction of {PART_COUNT * PART_BYTES // 10**6} MB is {outcome['outcome']} after "
    f"{duration_s:.0f} s, "
    f"and the nodes have sent each other {peer_mb} MB"
)
report_findings([summary] * (status != 200), summary)
