#!/usr/bin/env python3
"""OUT1: `committed` is proven to be this operation's, and a refused operation never takes effect.

One plain id is used for a publish of one name in `staging` and in `live`, which the manual calls
independent operations. That in `live` is refused. The namespaces are exchanged, and the refused
request is repeated after its receipt has expired. `receipt-retention` is 2 s, so that the script is
short. With --control, the two publishes have different ids.
"""

import time

from _deployment import Deployment, generate_operation_id, report_findings
from _gateway_helpers import create_empty_put, create_transfer
from _shards import Connection, fail_setup
from _stores_helpers import IS_CONTROL

with Deployment() as deployment:
    connection = Connection(deployment.start_node("server", "--receipt-retention", "2"))
    connection.publish_part("live", "part", b"old")
    operation_id = generate_operation_id()
    connection.publish_part("staging", "part", b"new", None if IS_CONTROL else operation_id)
    status, outcome = connection.send_publish("live", "part", b"new", operation_id)
    if status != 412:
        fail_setup(f"the publish in live got {status}: {outcome}")
    connection.commit_transaction([create_transfer("exchange_namespaces", "live", "staging")])
    deadline = time.monotonic() + 30
    while status == 412 and time.monotonic() < deadline:
        time.sleep(0.5)
        connection.commit_transaction([create_empty_put("live", "other", overwrite=True)])
        status, outcome = connection.send_publish("live", "part", b"new", operation_id)
    wait_status = connection.send_json("GET", f"/v1/namespaces/live/operations/{operation_id}")[0]
summary = f"the late retry of a refused publish got {status} {outcome.get('outcome')}"
report_findings(
    [f"{summary} with {outcome.get('parts')}, and a wait got {wait_status}"]
    if 200 in (status, wait_status)
    else [],
    f"{summary}, {outcome.get('reason')}",
)
