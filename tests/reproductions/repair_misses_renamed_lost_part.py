#!/usr/bin/env python3
"""A client renames a lost part during `deed repair --discard-lost`. Exit code 0 must mean that no
loss remains.

The control renames another part.
"""

import os
import threading

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, commit, publish, require

with OperatorDeployment("--latency", "express") as deployment:
    node = deployment.start_node("a")
    require(publish(node, "table", "lost_0", os.urandom(3 << 20))[0] == 200, "the publish failed")
    require(publish(node, "table", "intact_0", b"data")[0] == 200, "the publish failed")
    deployment.send_store_request("DELETE", deployment.list_keys("pool/blobs/")[0])
    stop_event = threading.Event()

    def rename_part(prefix):
        for index in range(2000):
            rename = {
                "type": "rename",
                "namespace": "table",
                "name": f"{prefix}_{index}",
                "to_name": f"{prefix}_{index + 1}",
            }
            if stop_event.wait(0.02) or commit(node, [rename])[0] != 200:
                return

    client = threading.Thread(
        target=rename_part, args=("intact" if IS_CONTROL else "lost",), daemon=True
    )
    client.start()
    exit_code, report = deployment.run_json("repair", "--discard-lost")
    stop_event.set()
    client.join()
    print(f"repair: exit code {exit_code}: {report}")
    problems = deployment.run_json("fsck")[1]["problems"]
    report_findings(
        [f"the repair exited with 0, but fsck still reports {problems}"]
        if exit_code == 0 and problems
        else [],
        "the repair discarded the lost part, or reported a failure",
    )
