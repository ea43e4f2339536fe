#!/usr/bin/env python3
"""After one rename from a server with a fast clock, restores to a time silently omit all later
writes of the table.

The table is not split, and its leader's clock is correct throughout. With --control, both clocks
are correct.
"""

import sys
import time

from _deployment import Deployment, report_findings
from _history import (
    build_clock_environment,
    call_api,
    commit_mutations,
    list_parts,
    publish_files,
    require_success,
)

with Deployment() as deployment:
    leader = deployment.start_node("leader")
    other = deployment.start_node(
        "other",
        environment=build_clock_environment(deployment, 0 if "--control" in sys.argv else 120),
    )
    publish_files(leader, "table", "first", {"data": b"0"})
    publish_files(other, "incoming", "renamed", {"data": b"0"})
    commit_mutations(
        other,
        {
            "type": "rename",
            "namespace": "incoming",
            "name": "renamed",
            "to_namespace": "table",
            "to_name": "renamed",
        },
    )
    other["process"].terminate()
    other["process"].wait()
    names = [f"part-{index}" for index in range(5)]
    for name in names:
        time.sleep(1.1)
        publish_files(leader, "table", name, {"data": b"1"})
    time.sleep(2)
    time_ms = int(time.time() * 1000)
    time.sleep(1)
    publish_files(leader, "table", "later", {"data": b"2"})

    result = call_api(
        leader,
        "POST",
        "/v1/namespaces/table/restores",
        {"time_ms": time_ms, "to_namespace": "copy"},
    )
    if result[0] == 410:
        report_findings([], "the restore is refused as expired")
    require_success(result, "restore")
    missing = sorted(set(names) - list_parts(leader, "copy").keys())
    report_findings(
        [
            f"the restore succeeded and lacks {missing}, which were published 2 to 7 s before "
            "its time"
        ]
        if missing
        else [],
        "the restore has all earlier parts",
    )
