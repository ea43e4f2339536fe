#!/usr/bin/env python3
"""`deed gc erase` is interrupted with SIGINT. A table is created and dropped afterwards.

The drop must still be undoable. The control interrupts `deed gc run` in place of `deed gc erase`.
"""

import os
import signal
import time

from _deployment import read_part, report_findings, wait_until
from _repair import IS_CONTROL, OperatorDeployment, publish, require

with OperatorDeployment() as deployment:
    # The short retention period stands for an undo that starts more than 8 minutes after the drop.
    node = deployment.start_node("a", "--gc-interval", "1", "--gc-retention", "2")
    require(publish(node, "other", "part", b"data")[0] == 200, "a publish failed")
    command = deployment.start_command("gc", "run" if IS_CONTROL else "erase")
    # The erasure writes its request before its first round.
    first_round = deployment.get_committed_round()
    wait_until(
        lambda: command.poll() is not None or deployment.get_committed_round() > first_round + 1,
        "two rounds",
    )
    require(IS_CONTROL or command.poll() is None, "the erasure ended before the signal")
    command.send_signal(signal.SIGINT)
    command.wait()
    time.sleep(5)

    contents = {f"part_{index}": os.urandom(1000) for index in range(10)}
    for name, content in contents.items():
        require(publish(node, "table", name, content)[0] == 200, "a publish failed")
    exit_code, drop = deployment.run_json("drop", "table")
    require(exit_code == 0, f"the drop failed: {drop}")
    time.sleep(20)
    print(f"view ls: {deployment.run_json('view', 'ls', 'table')[1]}")

    exit_code, report = deployment.run_json(
        "restore", "table", "--before", drop["operation_id"], "--to", "table"
    )
    lost_names = [
        name
        for name, content in contents.items()
        if read_part(node, "table", name) != (200, content)
    ]
    stored_count = sum(
        bool(deployment.find_keys_containing(content)) for content in contents.values()
    )
    report_findings(
        [
            f"the undo of a drop that followed the interrupted erasure exited with {exit_code}: "
            f"{report}; "
            f"the store holds the bytes of {stored_count} of {len(contents)} parts"
        ]
        if lost_names
        else [],
        "the drop was undone",
    )
