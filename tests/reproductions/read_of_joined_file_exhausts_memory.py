#!/usr/bin/env python3
"""One read of 16 MiB from a file with many small extents takes 1.5 GiB outside buffer-limit.

Concatenations build a file of 524,288 one-byte extents, which is within the limit of 800,000. One
request reads it 32 times. With --control, the same bytes are published as one file.
"""

import json

from _clients import IS_CONTROL, deedstore, fail_setup, measure_request_memory, require_committed
from _deployment import Deployment, report_findings

DOUBLING_COUNT = 19
RANGE_COUNT = 32
MAX_GROWTH_MIB = (
    1024  # buffer-limit is 448 MiB, and the other bounds of docs/operations.md add about 550 MiB.
)


def main():
    with Deployment() as deployment:
        node = deployment.start_node("server")
        client = deedstore.Client(node["url"])
        require_committed(
            client.publish(
                "events", "log", {"data": b"x" * (1 << DOUBLING_COUNT if IS_CONTROL else 1)}
            )
        )
        for _ in range(0 if IS_CONTROL else DOUBLING_COUNT):
            sources = [deedstore.Source("log"), deedstore.Source("copy")]
            require_committed(
                client.commit(
                    [
                        deedstore.Clone("events", "log", "copy"),
                        deedstore.Concatenate("events", sources, "log"),
                    ]
                )
            )
        if client.read_file(client.resolve("events", "log"), "data") != b"x" * (
            1 << DOUBLING_COUNT
        ):
            fail_setup("the file has other bytes than expected")
        body = json.dumps({"parts": [{"name": "log"}], "ranges": [{"path": "data"}] * RANGE_COUNT})
        growth_mib, statuses = measure_request_memory(
            node, 1, "POST", "/v1/namespaces/events/reads", body
        )
        description = (
            f"one read of {RANGE_COUNT << DOUBLING_COUNT >> 20} MiB grew the node by "
            f"{growth_mib} MiB: {statuses}"
        )
    report_findings([description] if growth_mib > MAX_GROWTH_MIB else [], description)


if __name__ == "__main__":
    main()
