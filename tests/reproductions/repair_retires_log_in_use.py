#!/usr/bin/env python3
"""A paused leader has a corrupt checkpoint. It resumes during a plain `deed repair`, and
acknowledges parts of another table. They must survive.

The control resumes the leader and publishes the same parts before the repair starts.
"""

import os
import signal
import time

from _deployment import read_part, report_findings
from _repair import IS_CONTROL, OperatorDeployment, collect_json, publish, require, stop_node

NEW_PART_COUNT = 10


def list_members(deployment):
    return deployment.send_store_request(
        "GET", "", query={"list-type": "2", "prefix": "pool/members/"}
    )


def resume_and_publish(node):
    """Returns the acknowledged contents by name."""
    node["process"].send_signal(signal.SIGCONT)
    contents = {f"part_{index}": os.urandom(100) for index in range(NEW_PART_COUNT)}
    return {
        name: content
        for name, content in contents.items()
        if publish(node, "new_table", name, content)[0] == 200
    }


with OperatorDeployment("--latency", "express") as deployment:
    node = deployment.start_node("a")
    require(publish(node, "table", "part", b"data")[0] == 200, "the publish failed")
    require(deployment.run_json("gc", "run", "--rounds", "1")[0] == 0, "the round failed")
    time.sleep(2)
    node["process"].send_signal(signal.SIGSTOP)
    key = [key for key in deployment.list_keys("pool/logs/") if "/checkpoints/" in key][-1]
    body = deployment.send_store_request("GET", key)
    deployment.send_store_request("PUT", key, body[:-40] + bytes([body[-40] ^ 1]) + body[-39:])
    if IS_CONTROL:
        acknowledged = resume_and_publish(node)

    # The latency and the pause stand for the time in which a repair plans the namespaces of a large
    # log.
    deployment.set_faults(
        [
            {
                "client": "repair",
                "key_prefix": "pool/logs/",
                "methods": ["PUT"],
                "latency_multiplier": 50,
            }
        ]
    )
    member_listing = list_members(deployment)
    repair = deployment.start_command("repair", "--timeout", "10", "--json", client="repair")
    # The repair registers a log of its own after it has planned.
    while repair.poll() is None and list_members(deployment) == member_listing:
        time.sleep(0.01)
    if not IS_CONTROL:
        repair.send_signal(signal.SIGSTOP)
        acknowledged = resume_and_publish(node)
        repair.send_signal(signal.SIGCONT)
    deployment.set_faults([])
    require(acknowledged, f"no publish was acknowledged: {node['log_path'].read_text()[-600:]}")
    exit_code, report = collect_json(repair)
    print(f"repair: exit code {exit_code}: {report}")

    stop_node(node)
    node = deployment.start_node("b")
    require(read_part(node, "table", "part") == (200, b"data"), "the first part is unreadable")
    failures = [
        reply
        for name, content in acknowledged.items()
        if (reply := read_part(node, "new_table", name)) != (200, content)
    ]
    print(f"fsck: {deployment.run_json('fsck', '--verify-data')}")
    report_findings(
        [
            f"{len(failures)} of {len(acknowledged)} acknowledged parts are gone: {failures[0]}; "
            "the repair "
            f"exited with {exit_code}"
        ]
        if failures
        else [],
        "every acknowledged part is readable",
    )
