#!/usr/bin/env python3
"""DMG1, VIEW1: a read that needs a lost object must be `corrupt` and name its key, also for a part
that a view retains.

One node with default settings. A view is opened, its part is removed, and the part's blob is
deleted from the store. With --control, the part is not removed.
"""

import json
import os
import sys

from _collector import (
    call_node,
    commit_transaction,
    get_namespace_path,
    put_part,
    read_file,
    require_success,
)
from _deployment import Deployment, report_findings


def main():
    with Deployment() as deployment:
        node = deployment.start_node("server-0")
        version = put_part(node, "events", "part_0", {"data": os.urandom(2 << 20)})["parts"][0][
            "version"
        ]
        require_success(
            call_node(node, "POST", get_namespace_path("events") + "/views", lease_ms=600_000),
            "view",
        )
        if "--control" not in sys.argv:
            commit_transaction(node, {"type": "remove", "namespace": "events", "name": "part_0"})
        (key,) = deployment.list_keys("pool/blobs/")
        deployment.send_store_request("DELETE", key)
        status, body = read_file(node, "events", "part_0", "data", version=version)
        error = json.loads(body)
    is_reported = error["error"] == "corrupt" and key.removeprefix("pool/") in error["message"]
    report_findings(
        [] if is_reported else [f"a read of a lost blob of an open view got {status} {error}"],
        "the read was corrupt, and named the key",
    )


if __name__ == "__main__":
    main()
