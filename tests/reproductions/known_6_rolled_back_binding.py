#!/usr/bin/env python3
"""B2, B5, DMG2: a binding that is rolled back just after a takeover serves the
earlier term.

The marker gets the new term only at the first checkpoint. With --control, the binding is not rolled
back.
"""

from _deployment import publish_part, read_part, report_findings
from _log import IS_CONTROL, LogDeployment, kill_node, require_setup, stop_node

BINDING_KEY = f"pool/namespaces/{b'events'.hex()}.ns"

with LogDeployment() as deployment:
    first_node = deployment.start_node("server-a", "--no-gc")
    require_setup(
        publish_part(first_node, "events", "part_1", b"term 1")[0] == 200,
        "the first publish failed",
    )
    stop_node(first_node)
    old_binding = deployment.send_store_request("GET", BINDING_KEY)
    require_setup(old_binding is not None, f"{BINDING_KEY} does not exist")

    second_node = deployment.start_node("server-b", "--no-gc")
    require_setup(
        publish_part(second_node, "events", "part_2", b"term 2")[0] == 200,
        "the second publish failed",
    )
    kill_node(second_node)  # Before its first checkpoint, which follows the takeover by 2 s.
    if not IS_CONTROL:
        deployment.send_store_request("PUT", BINDING_KEY, old_binding)

    third_node = deployment.start_node("server-c", "--no-gc")
    findings = []
    status, body = read_part(third_node, "events", "part_2")
    if status != 503 and (status, body) != (200, b"term 2"):
        findings.append(f"a read of the acknowledged part_2 returned {status}")
    status, outcome = publish_part(third_node, "events", "part_2", b"second owner")
    if outcome.get("outcome") == "committed":
        findings.append("a second create of part_2 was committed")
    report_findings(findings, "part_2 is intact, or its namespace is reported as damaged")
