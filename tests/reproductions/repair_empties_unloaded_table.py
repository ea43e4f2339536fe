#!/usr/bin/env python3
"""DMG7, B4: a repair without --discard-lost must discard nothing, and must not exit with 0 while a
loss remains.

The binding and the marker of an idle, unloaded table each have a flipped bit. With --delete, both
are deleted instead. With --control, the binding stays intact.
"""

import os
import sys

from _deployment import report_findings, wait_until
from _repair import IS_CONTROL, OperatorDeployment, is_unloaded, list_parts, publish, require

BINDING_KEY = f"pool/namespaces/{b'table'.hex()}.ns"
MARKER_KEY = f"pool/created/namespaces/{b'table'.hex()}.ns"

with OperatorDeployment() as deployment:
    # The short retention period makes the table idle after 11 s.
    node = deployment.start_node("a", "--gc-interval", "0.5", "--gc-retention", "1")
    names = {f"part-{index}" for index in range(3)}
    require(
        all(publish(node, "table", name, os.urandom(2 << 20))[0] == 200 for name in names),
        "a publish failed",
    )
    wait_until(lambda: is_unloaded(deployment, "table"), "the table to be unloaded")
    # The repair could otherwise replay older checkpoints, which the collector deletes after a few
    # rounds.
    for _ in range(3):
        require(deployment.run_json("gc", "erase")[0] == 0, "`gc erase` failed")
    require(
        is_unloaded(deployment, "table") and deployment.list_keys("pool/unloaded/"),
        "the table is loaded again",
    )

    for key in [MARKER_KEY] if IS_CONTROL else [MARKER_KEY, BINDING_KEY]:
        body = deployment.send_store_request("GET", key)
        if "--delete" in sys.argv:
            deployment.send_store_request("DELETE", key)
        else:
            deployment.send_store_request("PUT", key, bytes([body[0] ^ 1]) + body[1:])
    require(
        deployment.run_json("fsck")[0] == 1 or "--delete" in sys.argv,
        "fsck has not reported the damage",
    )

    exit_code, report = deployment.run_json("repair", "--verify-data", "--timeout", "5")
    print(f"the repair exited with {exit_code}: {report}")
    parts = list_parts(deployment.start_node("b", "--gc-retention", "1"), "table")
    deployment.run_json("gc", "run", "--retention", "0")
    blob_count = len(deployment.list_keys("pool/blobs/"))
    is_discarded = (parts is not None and parts.keys() != names) or blob_count < len(names)
    report_findings(
        [
            f"a repair without --discard-lost exited with {exit_code} and listed "
            f"{len(report['losses'])} losses; "
            f"the table lists {parts and sorted(parts)}, and {blob_count} of {len(names)} blobs "
            "remain"
        ]
        if is_discarded
        else [],
        f"the repair exited with {exit_code}, and all blobs remain",
    )
