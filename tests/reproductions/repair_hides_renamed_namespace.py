#!/usr/bin/env python3
"""S144: after `deed repair --divide-transactions`, the listing omits namespaces that have parts.

Two tables are renamed, one with properties and one without. The segments of their shares are lost,
so both still exist, while `.deed-deleted` has their markers. The control loses a later publish.
"""

import time

from _deployment import report_findings
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    call_api,
    commit,
    get_log_prefix,
    kill_node,
    list_parts,
    list_segments,
    publish,
    require,
)

TABLES = ("plain", "schema")
ATTRIBUTES = {"columns": "a, b"}

with OperatorDeployment() as deployment:
    source, target = (deployment.start_node(name, "--no-gc") for name in ("source", "target"))

    def record_segments(send_request):
        earlier_keys = list_segments(deployment, log_prefix)
        status, outcome = send_request()
        require(status == 200, f"an operation returned {outcome}")
        return list_segments(deployment, log_prefix) - earlier_keys

    for table in TABLES:
        log_prefix = get_log_prefix(publish(source, table, "part", b"data")[1])
    properties = {"type": "set_properties", "namespace": "schema", "attributes": ATTRIBUTES}
    record_segments(lambda: commit(source, [properties]))
    # This makes `target` the leader of the markers.
    record_segments(lambda: commit(target, [{"type": "delete_namespace", "namespace": "deleted"}]))
    time.sleep(4)  # Both leaders write their last checkpoints.
    renames = [
        {"type": "rename_namespace", "namespace": table, "to_namespace": f"new_{table}"}
        for table in TABLES
    ]
    rename_keys = record_segments(lambda: commit(target, renames))
    publish_keys = record_segments(lambda: publish(source, "other", "lost", b"data"))
    record_segments(lambda: publish(source, "other", "later", b"data"))
    kill_node(source)
    kill_node(target)
    for key in publish_keys if IS_CONTROL else rename_keys:
        deployment.send_store_request("DELETE", key)
    exit_code, report = deployment.run_json(
        "repair", "--discard-lost", "--divide-transactions", "--timeout", "3"
    )
    require(exit_code == 0 and report["losses"], f"the repair gave {report}")
    node = deployment.start_node("reader")
    remaining_tables = [table for table in TABLES if list_parts(node, table)]
    require(remaining_tables == ([] if IS_CONTROL else [*TABLES]), f"{remaining_tables} have parts")
    listed_names = deployment.run_json("ls")[1]["namespaces"]
    findings = [
        f"{name} has parts: {name in remaining_tables}; the listing is {listed_names}"
        for name in (*TABLES, "deleted")
        if (name in remaining_tables) != (name in listed_names)
    ]
    stored = call_api(node, "GET", "/v1/namespaces/schema/properties")[1]
    if not IS_CONTROL and stored.get("attributes") != ATTRIBUTES:
        findings.append(f"the properties are {stored}")

report_findings(findings, "the listing has exactly the tables that exist")
