#!/usr/bin/env python3
"""`deed repair --discard-lost` gives up lost receipts of a table that a client keeps writing.

The control stops the writes before the repair.
"""

import itertools
import threading
import time

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, archive_receipts, list_parts, publish, require

REPAIR_COUNT = 3

with OperatorDeployment("--latency", "s3") as deployment:
    node = deployment.start_node("a")
    deployment.send_store_request("DELETE", archive_receipts(deployment, node))
    report = deployment.run_json("fsck")[1]
    require(
        {problem["kind"] for problem in report["problems"]} == {"lost_receipts"},
        f"fsck reported {report}",
    )

    stop_event = threading.Event()
    acknowledged_names = []

    def publish_parts():
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), range(5000)):
            if publish(node, "table", f"part_{index}", b"data")[0] == 200:
                acknowledged_names.append(f"part_{index}")
            time.sleep(0.02)

    writer = threading.Thread(target=publish_parts, daemon=True)
    writer.start()
    time.sleep(1)
    if IS_CONTROL:
        stop_event.set()
        writer.join()
    for _ in range(REPAIR_COUNT):
        exit_code, report = deployment.run_json("repair", "--discard-lost")
        print(f"repair: exit code {exit_code}: {report}")
        if exit_code == 0:
            break
    stop_event.set()
    writer.join()

    findings = []
    report = deployment.run_json("fsck")[1]
    if problems := [
        problem for problem in report["problems"] if problem["kind"] != "lost_receipts"
    ]:
        findings.append(
            f"after {REPAIR_COUNT} repairs, fsck reports damage that the repair has caused: "
            f"{problems[0]}"
        )
    if report["collector_stopped"]:
        findings.append("the collector is stopped")
    if lost_names := set(acknowledged_names) - set(list_parts(node, "table") or []):
        findings.append(
            f"{len(lost_names)} of {len(acknowledged_names)} acknowledged parts are not listed"
        )
    report_findings(findings, "the repair caused no damage")
