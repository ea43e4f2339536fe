#!/usr/bin/env python3
"""S74, S154: a discarded part stays in the view of a large table that has been renamed since.

A view of `t` is open, `t` is renamed, and the blob of one stored part is lost. After
`deed repair --discard-lost`, the view must not list a part that it cannot read. The control does
not rename the table.
"""

import os
import time
from urllib.parse import quote

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, call_api, commit, publish, require
from _repair_helpers import SMALL_CATALOG, publish_parts, read_file

with OperatorDeployment() as deployment:
    node = deployment.start_node("server", "--no-gc", *SMALL_CATALOG)
    require(publish(node, "t", "large", os.urandom(2 << 20))[0] == 200, "the publish failed")
    publish_parts(node, "t", 300)
    time.sleep(2)  # The leader flushes its catalog.
    status, view = call_api(node, "POST", "/v1/namespaces/t/views?lease_ms=3600000")
    require(status == 200, f"the opening of the view returned {view}")
    if not IS_CONTROL:
        rename = {"type": "rename_namespace", "namespace": "t", "to_namespace": "renamed"}
        require(commit(node, [rename])[0] == 200, "the rename failed")
    (blob_key,) = deployment.list_keys("pool/blobs/")
    deployment.send_store_request("DELETE", blob_key)
    node["process"].terminate()
    node["process"].wait(60)
    exit_code, report = deployment.run_json("repair", "--discard-lost")
    require(exit_code == 0, f"the repair gave {report}")
    print("listed losses:", [(loss["namespace"], loss["part"]) for loss in report["losses"]])
    node = deployment.start_node("server", "--no-gc", *SMALL_CATALOG)
    status, renewed = call_api(node, "POST", f"/v1/namespaces/t/views/{view['view_id']}")
    require(status == 200, f"the renewal returned {renewed}")
    query = "&revision=" + quote(renewed["revision"], safe="")
    status, page = call_api(node, "GET", f"/v1/namespaces/t/parts?prefix=large{query}")
    require(status == 200, f"the listing of the view returned {page}")
    status, body = read_file(node, "t", "large", query)
    export = deployment.run_command(
        "export", "t", f"{deployment.directory.name}/export", "--view", view["view_id"]
    )

report_findings(
    [
        f"the view still lists the discarded part, whose read gets {status} {body[:20]}; its "
        f"revision is unchanged: {renewed['revision'] == view['revision']}; its export exits with "
        f"{export.returncode}"
    ]
    if page["parts"]
    else [],
    "the discarded part has left the view",
)
