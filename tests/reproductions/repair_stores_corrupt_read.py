#!/usr/bin/env python3
"""DMG2, DMG7: a repair without --discard-lost must not make a readable part unreadable.

A blob has lost the last byte of its trailer, so its part is still readable. One reply to a read of
the whole blob has a flipped bit while `deed repair` appends a new trailer. With --control, no reply
is damaged.
"""

import os

from _assumptions import StoreProxy
from _deployment import read_part, report_findings
from _repair import IS_CONTROL, OperatorDeployment, publish, require

CONTENT = os.urandom(2 << 20)


class BitFlipProxy(StoreProxy):
    """Flips one bit in the first reply to a GET of a blob without a Range header."""

    flip_count = 0

    def handle_exchange(self, method, target, headers, body):
        status, reply_headers, content = self.forward_request(method, target, headers, body)
        is_whole_read = method == "GET" and "/pool/blobs/" in target and status == 200
        if is_whole_read and self.flip_count == 0 and not IS_CONTROL:
            self.flip_count += 1
            content = content[:1000] + bytes([content[1000] ^ 1]) + content[1001:]
        return status, reply_headers, content


with OperatorDeployment() as deployment:
    node = deployment.start_node("a", "--cache-limit", "0")
    require(publish(node, "table", "part", CONTENT)[0] == 200, "the publish failed")
    require(deployment.run_json("gc", "run")[0] == 0, "`gc run` failed")
    [key] = deployment.list_keys("pool/blobs/")
    deployment.send_store_request("PUT", key, deployment.send_store_request("GET", key)[:-1])
    require(
        read_part(node, "table", "part") == (200, CONTENT),
        "the part is unreadable before the repair",
    )
    kinds = [
        problem["kind"] for problem in deployment.run_json("fsck", "--verify-data")[1]["problems"]
    ]
    require(kinds == ["damaged_trailer"], f"fsck reported {kinds}")

    store_endpoint = deployment.endpoint
    deployment.endpoint = BitFlipProxy(store_endpoint).url
    exit_code, report = deployment.run_json("repair", "--verify-data")
    deployment.endpoint = store_endpoint
    print(f"the repair exited with {exit_code}: {report}")

    status, content = read_part(node, "table", "part")
    report_findings(
        []
        if (status, content) == (200, CONTENT)
        else [
            f"the repair exited with {exit_code} and listed {len(report['losses'])} losses, and "
            "the part that was "
            f"readable before it now gets {status} {content[:250]}"
        ],
        "the part is readable after the repair",
    )
