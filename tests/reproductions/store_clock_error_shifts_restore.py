#!/usr/bin/env python3
"""VIEW4: `deed restore --at TIME` must give the state at TIME, or up to 1 s earlier.

The node and the operator have the right time. The store's clock is 60 s behind, which S3 permits. A
part is removed by mistake, and the namespace is restored to a time 3 s before that. With --control,
the store has the right time too. Needs the Debian package libfaketime.
"""

import datetime
import glob
import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup

STORE_CLOCK_OFFSET_S = 0 if "--control" in sys.argv else -60
libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or fail_setup(
    "libfaketime is not installed"
)
with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "none", "--threads", "1"],
        {
            "LD_PRELOAD": libraries[0],
            "FAKETIME": f"{STORE_CLOCK_OFFSET_S:+}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        },
    )["endpoint"]
    connection = Connection(deployment.start_node("server0"))
    connection.publish_part("table", "kept")
    connection.publish_part("table", "removed")
    time.sleep(3)
    restore_time = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    time.sleep(3)
    connection.commit_transaction([{"type": "remove", "namespace": "table", "name": "removed"}])
    connection.publish_part("table", "later")
    result = deployment.run_command("restore", "table", "--at", restore_time, "--to", "restored")
    if result.returncode != 0:
        report_findings([], f"deed restore gave no state: {result.stderr.strip()}")
    names = [part["name"] for part in connection.list_page("restored")["parts"]]
report_findings(
    []
    if names == ["kept", "removed"]
    else [
        f"the state at {restore_time} was ['kept', 'removed'], and deed restore succeeded with "
        f"{names}"
    ],
    "the restored state is that of the given time",
)
