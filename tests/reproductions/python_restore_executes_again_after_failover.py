#!/usr/bin/env python3
"""A restore that the Python client has failed over executes a second time, and brings back merged
parts (PY2).

The first node is paused, so the client completes the restore on the second. The program then merges
the restored parts. When the first node resumes, it executes the abandoned request. With
`--control`, the first node is paused and resumed in the same way, but the client sends its restore
to the second node only.
"""

import signal
import time

from _clients import IS_CONTROL, deedstore, fail_setup, require_committed
from _deployment import Deployment, report_findings

SOURCE_NAMES = ["all_1_1_0", "all_2_2_0"]

with Deployment() as deployment:
    first_node, second_node = deployment.start_node("server-0"), deployment.start_node("server-1")
    client = deedstore.Client(second_node["url"])
    for name in SOURCE_NAMES:
        require_committed(client.publish("events", name, {"rows": f"row of {name}\n".encode()}))
    drop = require_committed(client.commit([deedstore.Drop("events")]))

    first_node["process"].send_signal(signal.SIGSTOP)
    failover_client = deedstore.Client(
        [second_node["url"]] if IS_CONTROL else [first_node["url"], second_node["url"]]
    )
    # These are the arguments of the undo command that `deed drop` prints.
    report = failover_client.restore(
        "events", "events", before=drop.operation_id, keep_existing=True
    )
    sources = list(client.list_parts("events"))
    if report.part_count != 2 or [part.name for part in sources] != SOURCE_NAMES:
        fail_setup(f"the restore returned {report}, and the namespace has {sources}")
    merged_rows = b"".join(client.read_file(part, "rows") for part in sources)
    require_committed(
        client.commit(
            [
                *(
                    deedstore.Remove("events", part.name, if_version=part.version)
                    for part in sources
                ),
                deedstore.Put("events", "all_1_2_1", {"rows": merged_rows}),
            ]
        )
    )
    first_node["process"].send_signal(signal.SIGCONT)

    time.sleep(8)
    parts = list(client.list_parts("events"))
    row_count = sum(client.read_file(part, "rows").count(b"\n") for part in parts)
    names = [part.name for part in parts]
    report_findings(
        [
            f"after one restore and one committed merge, the namespace has {names} with "
            f"{row_count} rows "
            "instead of 2"
        ]
        if names != ["all_1_2_1"]
        else [],
        "the merged parts stay removed",
    )
