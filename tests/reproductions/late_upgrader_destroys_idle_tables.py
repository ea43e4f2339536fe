#!/usr/bin/env python3
"""Two nodes start on a pool of 0.2. One is paused during its upgrade, while the other finishes it
and unloads the idle tables. The tables must survive.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR, by default
build/previous-release/build/release/bin. The control resumes the paused node before the tables are
unloaded.
"""

import os
import signal
import time

from _deployment import read_part, report_findings, wait_until
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    is_unloaded,
    publish,
    require,
    start_previous_node,
    stop_node,
)

TABLE_COUNT = 10
# With the default retention period, the tables must have been idle for 490 s, which may be before
# the upgrade.
OPTIONS = "--gc-interval", "1", "--gc-retention", "1", "--timeout", "120"


def get_format_version(deployment, key):
    return int.from_bytes(deployment.send_store_request("GET", key)[-10:-8], "big")


def resume_node(process):
    process.send_signal(signal.SIGCONT)
    process.stdout.readline()  # Returns when the node is ready or has exited.


with OperatorDeployment("--latency", "express") as deployment:
    node = start_previous_node(deployment, "a", "--gc-interval", "0.5", "--gc-retention", "1")
    contents = {f"table_{index}": os.urandom(1000) for index in range(TABLE_COUNT)}
    for namespace, content in contents.items():
        require(publish(node, namespace, "part", content)[0] == 200, "a publish failed")
    wait_until(lambda: deployment.list_keys("pool/gc/state"), "the first round")
    stop_node(node)

    # The latency only lets the signal arrive during the upgrade.
    deployment.set_faults(
        [{"client": "b", "key_prefix": "pool/members/", "latency_multiplier": 100}]
    )
    late_node = deployment.start_command(
        "node",
        "--server-id",
        "b",
        "--listen",
        "127.0.0.1:0",
        "--peer-listen",
        "127.0.0.1:0",
        *OPTIONS,
        client="b",
    )
    wait_until(
        lambda: get_format_version(deployment, "pool/gc/state") >= 3, "the start of the upgrade"
    )
    late_node.send_signal(signal.SIGSTOP)
    require(get_format_version(deployment, "pool/pool") < 3, "the upgrade ended before the pause")
    deployment.set_faults([])

    node = deployment.start_node("a", *OPTIONS)
    if IS_CONTROL:
        resume_node(late_node)
    wait_until(
        lambda: all(is_unloaded(deployment, namespace) for namespace in contents),
        "the tables to be unloaded",
    )
    time.sleep(10)  # The collector deletes the superseded checkpoints.
    if not IS_CONTROL:
        resume_node(late_node)

    stop_node(node)
    node = deployment.start_node("a", *OPTIONS)
    failures = {
        namespace: reply
        for namespace, content in contents.items()
        if (reply := read_part(node, namespace, "part")) != (200, content)
    }
    exit_code, report = deployment.run_json("repair", "--timeout", "5")
    print(f"repair: exit code {exit_code}: {report.get('losses', report)[:2]}")
    lost_count = sum(
        read_part(node, namespace, "part") != (200, content)
        for namespace, content in contents.items()
    )
    report_findings(
        [
            f"{len(failures)} of {TABLE_COUNT} tables are unreadable, and {lost_count} after "
            "`deed repair`: "
            f"{next(iter(failures.values()))}"
        ]
        if failures
        else [],
        "every table is readable",
    )
