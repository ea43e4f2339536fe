#!/usr/bin/env python3
"""VIEW4, REC1: a restore gives a state that existed, and nodes need no synchronized clocks.

The parts part_00, part_01 and so on are published one after another into a split table. The state
before each of them must have only the first few earlier ones, or be `expired`. Two of four servers
have clocks that are 2 s behind (libfaketime). With --control, all clocks agree.
"""

import json
import subprocess
import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup, spread_namespace

package_paths = subprocess.run(
    ["dpkg", "-L", "libfaketime"], capture_output=True, text=True, check=False
).stdout.split()
library_path = next((path for path in package_paths if path.endswith("libfaketimeMT.so.1")), None)
if library_path is None:
    fail_setup("the Debian package libfaketime is not installed")
slow_clock = {"LD_PRELOAD": library_path, "FAKETIME": "-2s", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
with Deployment() as deployment:
    nodes = [
        deployment.start_node(
            f"server{index}",
            "--split-load",
            "20",
            environment=slow_clock if index % 2 and "--control" not in sys.argv else None,
        )
        for index in range(4)
    ]
    connection = Connection(nodes[0])
    connection.publish_part("table", "seed")
    spread_namespace(nodes, "table")
    names = [f"part_{index:02}" for index in range(20)]
    operation_ids = []
    for name in names:
        operation_ids.append(connection.publish_part("table", name)["operation_id"])
        time.sleep(1.5)  # The leaders log a cut every 15 s.
    time.sleep(3)
    wrong_count = max_part_count = 0
    for index, operation_id in enumerate(operation_ids):
        status, report = connection.send_json(
            "POST",
            "/v1/namespaces/table/restores",
            json.dumps(
                {"to_namespace": f"restored_{index}", "before": operation_id, "prefix": "part_"}
            ),
        )
        if status not in (200, 410):
            fail_setup(f"the restore got status {status}, {report}")
        restored_names = [
            part["name"] for part in connection.list_page(f"restored_{index}")["parts"]
        ]
        max_part_count = max(max_part_count, len(restored_names))
        if status == 200 and restored_names != names[: min(index, len(restored_names))]:
            wrong_count += 1
            print(f"before {names[index]}: {' '.join(name[-2:] for name in restored_names)}")
report_findings(
    [f"{wrong_count} of {len(names)} restores gave a state that did not precede their operation"]
    * (wrong_count > 0)
    + ["no restore has a part, although the publishes span 30 s"] * (max_part_count == 0),
    "each restore gave a state before its operation",
)
