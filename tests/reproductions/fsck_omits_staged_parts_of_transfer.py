#!/usr/bin/env python3
"""S155: `deed fsck` counts each part once if both leaders of an exchange have crashed, and
`--rebuild-index` keeps the blobs of those parts.

Each trial kills both servers at another time during a series of exchanges. Each table has stored
parts and one resident part with a blob. With --control, the exchanges end before the kill.
"""

import contextlib
import http.client
import os
import threading
import time

from _deployment import read_part, report_findings, wait_until
from _leads_helpers import IS_CONTROL, create_mutation, fill_table
from _repair import OperatorDeployment, commit, list_parts, publish, require
from _shards import sum_counter

OPTIONS = ("--catalog-limit", "256KiB", "--gc-retention", "1", "--gc-interval", "0.5")
EXCHANGE = create_mutation("exchange_namespaces", "a", to_namespace="b")
STORED_COUNT, TRIAL_COUNT = 4000, 2
CONTENTS = {name: os.urandom(3 << 20) for name in "ab"}


def run_exchanges(node):
    with contextlib.suppress(OSError, http.client.HTTPException):
        while commit(node, [EXCHANGE])[0] == 200 and not IS_CONTROL:
            pass


def wait_for_rounds(deployment, round_count):
    last_round = deployment.get_committed_round() + round_count
    wait_until(lambda: deployment.get_committed_round() >= last_round, f"round {last_round}")


def run_trial(delay_s):
    """Returns the findings."""
    findings = []
    with OperatorDeployment("--latency", "s3") as deployment:
        nodes = [deployment.start_node(name, *OPTIONS) for name in "ab"]
        for node, name in zip(nodes, "ab", strict=True):
            fill_table(node, name, STORED_COUNT)
        wait_until(lambda: sum_counter(nodes, "catalog.flushes") >= 2, "the flushes")
        for node, name in zip(nodes, "ab", strict=True):
            require(publish(node, name, f"blob_{name}", CONTENTS[name])[0] == 200, "no publish")
        wait_for_rounds(deployment, 2)
        thread = threading.Thread(target=run_exchanges, args=(nodes[0],))
        thread.start()
        time.sleep(delay_s)
        if IS_CONTROL:
            thread.join()
            time.sleep(2)
        for node in nodes:
            node["process"].kill()
        thread.join()
        for options in ((), ("--rebuild-index",)):
            exit_code, report = deployment.run_json("fsck", *options)
            if exit_code != 0 or report["part_count"] != 2 * STORED_COUNT + 2:
                findings.append(f"fsck {options} exited with {exit_code}: {report}"[:200])
        node = deployment.start_node("c", *OPTIONS)
        wait_for_rounds(deployment, 6)
        tables = {part: name for name in "ab" for part in list_parts(node, name)}
        reader = deployment.start_node("d", "--no-gc")
        for name, content in CONTENTS.items():
            if read_part(reader, tables[f"blob_{name}"], f"blob_{name}")[1] != content:
                findings.append(f"blob_{name} is unreadable")
        if (exit_code := deployment.run_json("fsck", "--verify-data")[0]) != 0:
            findings.append(f"the last check exited with {exit_code}")
    return findings


report_findings(
    [finding for index in range(TRIAL_COUNT) for finding in run_trial(0.5 + 0.013 * index)],
    "fsck counts each part once, and all blobs are readable",
)
