#!/usr/bin/env python3
"""A successor whose clock is an hour ahead of its predecessor's expires versions and revisions that
are a second old.

With --slow, the predecessor's clock is an hour behind, and the successor's is correct. With
--control, both clocks are correct.
"""

import sys
import time

from _deployment import Deployment, report_findings, send_request
from _history import (
    build_clock_environment,
    call_api,
    commit_mutations,
    publish_files,
    require_success,
)

offset_s = 0 if "--control" in sys.argv else 3600
with Deployment() as deployment:
    leader = deployment.start_node(
        "leader",
        environment=build_clock_environment(deployment, -offset_s)
        if "--slow" in sys.argv
        else None,
    )
    successor = deployment.start_node(
        "successor",
        environment=None if "--slow" in sys.argv else build_clock_environment(deployment, offset_s),
    )
    version = publish_files(leader, "table", "a", {"data": b"a"})["parts"][0]["version"]
    publish_files(leader, "table", "b", {"data": b"b"})
    page = require_success(
        call_api(leader, "GET", "/v1/namespaces/table/parts", limit=1), "first page"
    )
    removal_time = time.monotonic()
    removal = commit_mutations(leader, {"type": "remove", "namespace": "table", "name": "a"})
    leader["process"].terminate()
    leader["process"].wait()
    publish_files(successor, "table", "c", {"data": b"c"})

    statuses = {
        "the read of the removed version": send_request(
            successor["url"], "GET", f"/v1/namespaces/table/parts/a/files/data?version={version}"
        )[0],
        "the second page": call_api(
            successor, "GET", "/v1/namespaces/table/parts", page_token=page["next_page_token"]
        )[0],
        "the feed": call_api(
            successor, "GET", "/v1/namespaces/table/changes", after=page["revision"], timeout_ms=0
        )[0],
        "the restore before the removal": call_api(
            successor,
            "POST",
            "/v1/namespaces/table/restores",
            {"before": removal["operation_id"], "to_namespace": "copy"},
        )[0],
    }
    age_s = time.monotonic() - removal_time
    report_findings(
        [
            f"{request} got {status} {age_s:.1f} s after the removal"
            for request, status in statuses.items()
            if status != 200
        ],
        "the replaced version and its revision are retained",
    )
