#!/usr/bin/env python3
"""VIEW4: `deed restore --at TIME` gives the state at TIME, and is `expired` "for the times over
which the timestamps went back by more than a second".

The store's clock is 60 s ahead while the node restarts and commits one drop. All clocks are right
afterwards: during a later publish, at TIME, and at the restore. With --control, the store's clock
stays right. Needs the Debian package libfaketime.
"""

import datetime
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
    offset_path = Path(deployment.directory.name, "offset")

    def set_store_clock(offset_s):
        offset_path.with_suffix(".new").write_text(f"{offset_s:+}")
        offset_path.with_suffix(".new").replace(offset_path)

    def stop_node(node):
        node["process"].terminate()
        node["process"].wait()

    set_store_clock(0)
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "none", "--threads", "1"],
        {
            "LD_PRELOAD": libraries[0],
            "FAKETIME_TIMESTAMP_FILE": str(offset_path),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        },
    )["endpoint"]
    node = deployment.start_node("server0")
    Connection(node).publish_part("table", "dropped")
    stop_node(node)
    set_store_clock(0 if "--control" in sys.argv else 60)
    node = deployment.start_node("server0")
    connection = Connection(node)
    connection.commit_transaction([{"type": "drop", "namespace": "table"}])
    set_store_clock(0)
    time.sleep(3)
    connection.publish_part("table", "current")
    time.sleep(3)
    restore_time = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    time.sleep(2)
    result = deployment.run_command("restore", "table", "--at", restore_time, "--to", "restored")
    if result.returncode != 0:
        report_findings([], f"deed restore gave no state: {result.stderr.strip()}")
    names = [part["name"] for part in connection.list_page("restored")["parts"]]
report_findings(
    []
    if names == ["current"]
    else [f"the state at {restore_time} was ['current'], and deed restore succeeded with {names}"],
    "the restored state is that of the given time",
)
