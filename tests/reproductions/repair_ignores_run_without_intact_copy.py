#!/usr/bin/env python3
"""S124: no repair makes a table listable whose catalog run has no intact copy of a listing block.

One pack of a run is deleted, and the other has one wrong bit in the entries without manifests.
The control leaves the second pack intact.
"""

import time

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, call_api, require, stop_node
from _repair_helpers import SMALL_CATALOG, publish_parts

with OperatorDeployment() as deployment:
    node = deployment.start_node("server", "--no-gc", *SMALL_CATALOG)
    publish_parts(node, "t", 150)
    time.sleep(2)  # The leader flushes its catalog.
    stop_node(node)
    packs = deployment.download_objects("pool/packs/")
    pairs = [
        (key, other_key)
        for key in packs
        for other_key in packs
        if key < other_key and packs[key][:-36] == packs[other_key][:-36]
    ]
    require(pairs, "the leader has written no run")
    lost_key, corrupt_key = pairs[0]
    deployment.send_store_request("DELETE", lost_key)
    # The listing blocks follow the blocks with manifests, so the search starts near the end.
    for percent in [] if IS_CONTROL else range(95, 0, -3):
        body = bytearray(packs[corrupt_key])
        body[len(body) * percent // 100] ^= 1
        deployment.send_store_request("PUT", corrupt_key, bytes(body))
        problems = deployment.run_json("fsck")[1]["problems"]
        is_traced = all(problem["kind"] != "unreadable_namespace" for problem in problems)
        if is_traced and deployment.run_json("ls", "t", "--timeout", "3")[0] != 0:
            break
        deployment.send_store_request("PUT", corrupt_key, packs[corrupt_key])
        deployment.run_json("repair")
        deployment.send_store_request("DELETE", lost_key)
    for _ in range(2):
        exit_code, report = deployment.run_json(
            "repair", "--verify-data", "--discard-lost", "--divide-transactions"
        )
    node = deployment.start_node("server", *SMALL_CATALOG)
    status, page = call_api(node, "GET", "/v1/namespaces/t/parts?timeout_ms=5000")

kinds = [problem["kind"] for problem in report.get("remaining_problems", [])]
report_findings(
    []
    if exit_code == 0 and status == 200
    else [
        f"the second discarding repair exited with {exit_code}, with the problems {kinds} and the "
        f"losses {report.get('losses')}; the listing gets {status} {page.get('error')}"
    ],
    "the repair has made the table listable",
)
