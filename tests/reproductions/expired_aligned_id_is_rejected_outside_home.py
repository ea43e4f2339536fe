#!/usr/bin/env python3
"""OUT5: an id that is older than `receipt-retention` is `below_horizon`, or `committed`.

A rename from `b` to `a` commits with an aligned id. After the retention, a wait and an abort in `b`
must not get the 400 that means that the operation has not reached `b`.
With --control, the id is plain.
"""

from _clients import IS_CONTROL, deedstore
from _deployment import Deployment, generate_operation_id, report_findings, wait_until
from _shards import Connection, fail_setup

with Deployment() as deployment:
    connection = Connection(deployment.start_node("server0", "--receipt-retention", "3"))
    connection.publish_part("b", "part")
    operation_id = (
        generate_operation_id() if IS_CONTROL else deedstore.create_aligned_id("a", "part")
    )
    rename = {"type": "rename", "namespace": "b", "name": "part"}
    connection.commit_transaction([rename | {"to_namespace": "a", "to_name": "part"}], operation_id)

    later_id = generate_operation_id(offset_s=1)

    def send_lookup(method, lookup_id=operation_id):
        return connection.send_json(
            method, f"/v1/namespaces/b/operations/{lookup_id}", timeout_ms=500
        )

    def has_claim_expired():
        connection.publish_part("b", generate_operation_id())
        return send_lookup("GET", later_id)[1]["reason"] == "below_horizon"

    if send_lookup("GET")[0] != 200:
        fail_setup("the wait failed within the retention")
    wait_until(has_claim_expired, "the expiry of the claim in b")
    replies = {method: send_lookup(method) for method in ("GET", "DELETE")}
report_findings(
    [
        f"{method} got status {status}, {reply}"
        for method, (status, reply) in replies.items()
        if status != 200 and reply.get("reason") != "below_horizon"
    ],
    "both calls got `committed` or `below_horizon`",
)
