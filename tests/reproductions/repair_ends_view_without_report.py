#!/usr/bin/env python3
"""DMG2, VIEW1: after a repair, everything that is not listed as lost is readable.

An open view retains five intact parts that were removed, and also contains one part whose blob is
lost. `deed repair --discard-lost` must keep the five parts readable, or list them or the view as
lost. With --control, the lost part is published after the view was opened.
"""

import os

from _deployment import report_findings, send_request, wait_until
from _repair import IS_CONTROL, OperatorDeployment, call_api, commit, list_parts, publish, require

with OperatorDeployment() as deployment:
    node = deployment.start_node("a", "--gc-interval", "0.5", "--gc-retention", "1")

    def publish_blob(name):
        """Returns the key of the part's blob."""
        previous_keys = set(deployment.list_keys("pool/blobs/"))
        require(publish(node, "table", name, os.urandom(3 << 20))[0] == 200, "a publish failed")
        return (set(deployment.list_keys("pool/blobs/")) - previous_keys).pop()

    intact_keys = {f"intact_{index}": publish_blob(f"intact_{index}") for index in range(5)}
    lost_key = None if IS_CONTROL else publish_blob("lost")
    status, view = call_api(node, "POST", "/v1/namespaces/table/views?lease_ms=3600000")
    require(status == 200, f"the view was not opened: {view}")
    parts = list_parts(node, "table")
    lost_key = lost_key or publish_blob("lost")
    require(
        commit(
            node, [{"type": "remove", "namespace": "table", "name": name} for name in intact_keys]
        )[0]
        == 200,
        "the removals failed",
    )
    deployment.send_store_request("DELETE", lost_key)

    exit_code, report = deployment.run_json("repair", "--discard-lost")
    require(exit_code == 0, f"the repair exited with {exit_code}: {report}")
    listed_names = {loss["part"] for loss in report["losses"]}
    is_view_listed = view["view_id"] in str(report)

    # The deletion of a later part's blob shows that the collector has had time to delete earlier
    # garbage.
    sentinel_key = publish_blob("sentinel")
    require(
        commit(node, [{"type": "remove", "namespace": "table", "name": "sentinel"}])[0] == 200,
        "a removal failed",
    )
    wait_until(lambda: sentinel_key not in deployment.list_keys("pool/blobs/"), "the collector")

    statuses = {
        name: send_request(
            node["url"],
            "GET",
            f"/v1/namespaces/table/parts/{name}/files/data?version={parts[name]['version']}",
        )[0]
        for name in intact_keys
    }
    unlisted = {
        name: status
        for name, status in statuses.items()
        if status != 200 and name not in listed_names
    }
    deleted_count = len(set(intact_keys.values()) - set(deployment.list_keys("pool/blobs/")))
    renewal_status = call_api(node, "POST", f"/v1/namespaces/table/views/{view['view_id']}")[0]
    report_findings(
        [
            f"the repair listed only {sorted(listed_names)}, but the view's renewal gets "
            f"{renewal_status}, "
            f"{deleted_count} intact blobs are deleted, and reads get {unlisted}"
        ]
        if unlisted and not is_view_listed
        else [],
        "the view's intact parts are readable, or listed as lost",
    )
