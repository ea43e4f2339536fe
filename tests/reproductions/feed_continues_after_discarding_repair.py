#!/usr/bin/env python3
"""A segment is lost, and `deed repair --discard-lost` discards its part. A feed from before must
expire, and a node that follows the table must list what the leader lists.

The control does not delete the segment.
"""

import time
from urllib.parse import quote

from _deployment import read_part, report_findings
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    call_api,
    kill_node,
    list_parts,
    publish,
    require,
)

with OperatorDeployment() as deployment:
    leader, follower, successor = (deployment.start_node(server_id) for server_id in "abc")
    segment_keys = []
    for index in range(8):
        status, outcome = publish(leader, "table", f"part_{index}", b"data")
        require(status == 200, "a publish failed")
        segment_keys.append("pool/" + outcome["evidence"]["segment_key"])
        for _ in range(10):
            page = call_api(follower, "GET", "/v1/namespaces/table/parts")[1]
    kill_node(leader)
    if not IS_CONTROL:
        deployment.send_store_request("DELETE", segment_keys[3])
    exit_code, report = deployment.run_json("repair", "--discard-lost", "--timeout", "2")
    require(exit_code == 0 and bool(report["losses"]) != IS_CONTROL, f"the repair gave {report}")
    require(
        publish(successor, "table", "later", b"data")[0] == 200,
        "the publish after the repair failed",
    )
    expected_names = set(list_parts(successor, "table"))

    findings = []
    status, feed = call_api(
        successor, "GET", f"/v1/namespaces/table/changes?after={quote(page['revision'], safe='')}"
    )
    if status == 200:
        names = {part["name"] for part in page["parts"]}
        for change in feed["changes"]:
            names = names - {part["name"] for part in change["removed"]} | {
                part["name"] for part in change["added"]
            }
        if names != expected_names:
            findings.append(
                "the feed continues with 200, and its subscriber keeps "
                f"{sorted(names - expected_names)}"
            )
    for _ in range(100):
        listed_names = set(list_parts(follower, "table") or expected_names)
        time.sleep(0.2)
    if extra_names := sorted(listed_names - expected_names):
        findings.append(
            f"20 s after the repair, the follower still lists {extra_names}, whose read on that "
            "node gives "
            f"{read_part(follower, 'table', extra_names[0])[0]}"
        )
    report_findings(
        findings, "the feed and the follower agree with the leader, or the feed expired"
    )
