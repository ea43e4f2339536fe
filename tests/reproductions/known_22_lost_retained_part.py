#!/usr/bin/env python3
"""A blob of a dropped part is lost. `deed repair --discard-lost` must discard that part.

The control loses the blob of a part that was not dropped.
"""

import os

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, commit, publish, require

with OperatorDeployment() as deployment:
    node = deployment.start_node("a")
    require(publish(node, "table", "part", os.urandom(3 << 20))[0] == 200, "the publish failed")
    if not IS_CONTROL:
        require(commit(node, [{"type": "drop", "namespace": "table"}])[0] == 200, "the drop failed")
    deployment.send_store_request("DELETE", deployment.list_keys("pool/blobs/")[0])
    repair_exit_code, report = deployment.run_json("repair", "--discard-lost")
    print(f"repair: exit code {repair_exit_code}: {report}")
    exit_code, report = deployment.run_json("fsck")
    report_findings(
        [
            f"`deed repair --discard-lost` exited with {repair_exit_code}, and fsck still reports "
            f"{report['problems']}"
        ]
        if exit_code != 0
        else [],
        "the repair discarded the lost part",
    )
