#!/usr/bin/env python3
"""`deed log` shows a drop for as long as it can be undone.

One partition of a split table is dropped, and inserts into the others continue. `deed log` runs
every second until after gc-retention, which is 15 s only to shorten the script. With --control, the
table is not split.
"""

import os
import time

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, require_setup
from _gateway_helpers import ApiClient
from _shards import split_namespace

OPTIONS = ("--gc-retention", "15", "--gc-interval", "1", "--split-load", "30")
PARTITIONS = "abcdefgh"
DURATION_S = 60

with Deployment() as deployment:
    nodes = [deployment.start_node(f"server-{index}", *OPTIONS) for index in range(3)]
    api = ApiClient(nodes[0])
    properties = {"shard_key_delimiter": "/"} | ({"max_shards": 1} if IS_CONTROL else {})
    api.commit_transaction({"type": "set_properties", "namespace": "events", **properties})
    for name in ("first", "second"):
        for partition in PARTITIONS:
            api.publish_part("events", f"{partition}/{name}", os.urandom(3000))
        if name == "first" and not IS_CONTROL:
            split_namespace(nodes, "events")
    time.sleep(1)
    drop = api.commit_transaction({"type": "drop", "namespace": "events", "prefix": "a/"})
    drop_time = time.monotonic()
    omission_ages_s = []
    while (age_s := time.monotonic() - drop_time) < DURATION_S:
        for partition in PARTITIONS[1:]:
            api.publish_part("events", f"{partition}/{age_s:.1f}", os.urandom(3000))
        log = deployment.run_command("log", "events")
        require_setup(log.returncode == 0, f"deed log has failed: {log.stderr}")
        if drop["operation_id"] not in log.stdout:
            omission_ages_s.append(round(age_s))
        time.sleep(1)
    drops = api.get_json("/v1/namespaces/events/views")["drops"]
    require_setup(len(drops) == 1, f"the drops that can be undone are {drops}")
report_findings(
    [f"deed log omits the drop at the ages {omission_ages_s} s, and exits with 0"]
    * bool(omission_ages_s),
    "every run of deed log has shown the drop",
)
