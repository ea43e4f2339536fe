#!/usr/bin/env python3
"""RD3, RD4: a replaced version and a revision stay readable for gc-retention (8 minutes).

The node has the right time. The store's clock is an hour behind, and is corrected after a removal.
Then the node is restarted. With --control, the store always has the right time. Needs the Debian
package libfaketime.
"""

import glob
import sys
import time
from pathlib import Path

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup

libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or fail_setup(
    "libfaketime is not installed"
)
with Deployment() as deployment:
    clock_path = Path(deployment.directory.name, "clock")
    clock_path.write_text("+0\n" if "--control" in sys.argv else "-3600\n")
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "none", "--threads", "1"],
        {
            "LD_PRELOAD": libraries[0],
            "FAKETIME_TIMESTAMP_FILE": str(clock_path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        },
    )["endpoint"]
    node = deployment.start_node("server0")
    connection = Connection(node)
    version = connection.publish_part("table", "part")["parts"][0]["version"]
    revision = connection.list_page("table")["revision"]
    connection.commit_transaction([{"type": "remove", "namespace": "table", "name": "part"}])
    removal_time = time.monotonic()
    clock_path.write_text("+0\n")
    time.sleep(2)  # FAKETIME_CACHE_DURATION
    node["process"].terminate()
    node["process"].wait()
    connection = Connection(deployment.start_node("server0"))
    statuses = [200, 200]
    while statuses == [200, 200] and time.monotonic() < removal_time + 15:
        connection.publish_part("table", "other", overwrite="true")
        time.sleep(0.5)
        statuses = [
            connection.send_json("GET", "/v1/namespaces/table/parts/part", version=version)[0],
            connection.send_json("GET", "/v1/namespaces/table/parts", revision=revision)[0],
        ]
    age_s = time.monotonic() - removal_time
report_findings(
    []
    if statuses == [200, 200]
    else [
        f"{age_s:.0f} s after the removal, the version and the revision got the statuses {statuses}"
    ],
    "the version and the revision are readable",
)
