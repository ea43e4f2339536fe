#!/usr/bin/env python3
"""DMG3: fsck and repair pass a pool that has lost the blob of a part whose drop can be undone.

A drop of over 1,000 parts is deferred (S37), and its leader is killed before the purge. The blob of
one dropped part is then deleted. The control drops fewer parts, so its drop is not deferred.
"""

import os

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, commit, kill_node, publish, require
from _repair_helpers import read_file

CONTENT = os.urandom(2 << 20)

with OperatorDeployment("--latency", "s3") as deployment:
    node = deployment.start_node("server")
    require(publish(node, "t", "z_large", CONTENT)[0] == 200, "the publish failed")
    for batch in range(1 if IS_CONTROL else 30):
        puts = [
            {"type": "put", "namespace": "t", "name": f"part_{batch}_{index}", "empty": True}
            for index in range(500)
        ]
        require(commit(node, puts)[0] == 200, "the puts were not committed")
    status, drop = commit(node, [{"type": "drop", "namespace": "t"}])
    require(status == 200, f"the drop returned {drop}")
    kill_node(node)
    (blob_key,) = deployment.list_keys("pool/blobs/")
    deployment.send_store_request("DELETE", blob_key)
    exit_codes = {
        command: deployment.run_json(command, "--verify-data")[0] for command in ("fsck", "repair")
    }
    node = deployment.start_node("server")
    exit_code, restore = deployment.run_json(
        "restore", "t", "--before", drop["operation_id"], "--to", "t", "--prefix", "z_"
    )
    status, body = read_file(node, "t", "z_large")
    print(f"exit codes {exit_codes}; the undo gave {exit_code} {restore}; the read gave {status}")
    require(body != CONTENT, "the part is readable without its blob")

report_findings(
    [
        f"`deed {command} --verify-data` exited with 0, but the undo of the drop has a lost part"
        for command, code in exit_codes.items()
        if code == 0
    ],
    "fsck and repair report the lost blob",
)
