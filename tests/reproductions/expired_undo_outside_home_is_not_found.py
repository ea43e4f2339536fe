#!/usr/bin/env python3
"""VIEW4: a restore of an unretained state is `expired`, and of an unknown operation `not_found`.

One transaction takes a snapshot of `table` into `archive`, which is its home, and drops `table`.
The drop is undone after its undo period. With --control, the snapshot's target is `vault`, so
`table` is the home.
"""

import json
import sys

from _deployment import Deployment, report_findings, wait_until
from _shards import Connection, fail_setup

target_namespace = "vault" if "--control" in sys.argv else "archive"
with Deployment() as deployment:
    options = ("--gc-undo-period", "3", "--gc-retention", "1", "--gc-interval", "0.5")
    connection = Connection(deployment.start_node("server0", *options))
    connection.publish_part("table", "part")
    outcome = connection.commit_transaction(
        [
            {"type": "snapshot", "namespace": "table", "to_namespace": target_namespace},
            {"type": "drop", "namespace": "table"},
        ]
    )

    def send_restore():
        body = json.dumps({"before": outcome["operation_id"], "dry_run": True})
        return connection.send_json("POST", "/v1/namespaces/table/restores", body)

    if send_restore()[0] != 200:
        fail_setup("the restore failed within the undo period")
    wait_until(lambda: send_restore()[0] != 200, "the end of the undo period")
    status, reply = send_restore()
report_findings(
    [f"the restore got status {status}, {reply}"] * (status != 410), "the restore got status 410"
)
