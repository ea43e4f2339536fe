#!/usr/bin/env python3
"""An object that several parts share is truncated. `deed repair --discard-lost` must keep the
readable ones.

The control flips one byte at the same offset, so that the same part is damaged and the object keeps
its size.
"""

import os

from _deployment import read_part, report_findings
from _repair import IS_CONTROL, OperatorDeployment, publish, require, stop_node

PART_COUNT = 20

with OperatorDeployment() as deployment:
    node = deployment.start_node("a", "--gc-interval", "1")
    contents = {f"part_{index}": os.urandom(10_000) for index in range(PART_COUNT)}
    for name, content in contents.items():
        require(publish(node, "table", name, content)[0] == 200, "a publish failed")
    # An erasure moves the parts into one pack, as repacking and unloading do.
    require(
        deployment.run_json("gc", "erase", "--max-duration", "60")[0] == 0, "the erasure failed"
    )
    stop_node(node)
    key, body = max(
        deployment.download_objects("pool/packs/").items(), key=lambda item: len(item[1])
    )
    offset = max(body.find(content) for content in contents.values()) + 5000
    deployment.send_store_request(
        "PUT",
        key,
        body[:offset] + bytes([body[offset] ^ 1]) + body[offset + 1 :]
        if IS_CONTROL
        else body[:offset],
    )

    node = deployment.start_node("a", "--cache-limit", "0")
    readable_names = [
        name
        for name, content in contents.items()
        if read_part(node, "table", name) == (200, content)
    ]
    require(
        len(readable_names) == PART_COUNT - 1,
        f"{len(readable_names)} parts are readable before the repair",
    )
    exit_code, report = deployment.run_json("repair", "--verify-data", "--discard-lost")
    print(
        f"repair: exit code {exit_code}, {len(report['losses'])} losses, such as "
        f"{report['losses'][:1]}"
    )
    removed_names = [
        name for name in readable_names if read_part(node, "table", name) != (200, contents[name])
    ]
    report_findings(
        [
            f"1 of {PART_COUNT} parts was damaged, and the repair also removed "
            f"{len(removed_names)} parts "
            "that were readable and verified"
        ]
        if removed_names
        else [],
        "the repair removed only the damaged part",
    )
