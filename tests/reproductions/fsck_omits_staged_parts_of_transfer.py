#!/usr/bin/env python3
"""S155: `deed fsck` counts each part once if both leaders of an exchange have crashed, and
`--rebuild-index` keeps the blobs of those parts.

Each table has stored parts and one resident part with a blob. During a series of exchanges, both
servers are paused for several checks. They are killed in the last pause, or in the first one with a
wrong count. With --control, there is no exchange.
"""

import contextlib
import http.client
import os
import signal
import threading
import time

from _deployment import read_part, report_findings, wait_until
from _leads_helpers import IS_CONTROL, create_mutation, fill_table
from _repair import OperatorDeployment, commit, list_parts, publish, require
from _shards import sum_counter

OPTIONS = ("--catalog-limit", "256KiB", "--gc-retention", "1", "--gc-interval", "0.5")
EXCHANGE = create_mutation("exchange_namespaces", "a", to_namespace="b")
STORED_COUNT, PAUSE_COUNT = 4000, 16
CONTENTS = {name: os.urandom(3 << 20) for name in "ab"}


def run_exchanges(node):
    with contextlib.suppress(OSError, http.client.HTTPException):
        while not IS_CONTROL:
            commit(node, [EXCHANGE])


def wait_for_rounds(deployment, round_count):
    last_round = deployment.get_committed_round() + round_count
    wait_until(lambda: deployment.get_committed_round() >= last_round, f"round {last_round}")


def check_pool(deployment, *options):
    """Returns the findings."""
    exit_code, report = deployment.run_json("fsck", *options)
    is_correct = exit_code == 0 and report["part_count"] == 2 * STORED_COUNT + 2
    return [] if is_correct else [f"fsck {options} exited with {exit_code}: {report}"[:200]]


def signal_nodes(nodes, signal_number):
    for node in nodes:
        node["process"].send_signal(signal_number)


with OperatorDeployment("--latency", "s3") as deployment:
    nodes = [deployment.start_node(name, *OPTIONS) for name in "ab"]
    for node, name in zip(nodes, "ab", strict=True):
        fill_table(node, name, STORED_COUNT)
    wait_until(lambda: sum_counter(nodes, "catalog.flushes") >= 2, "the flushes")
    for node, name in zip(nodes, "ab", strict=True):
        require(publish(node, name, f"blob_{name}", CONTENTS[name])[0] == 200, "a publish failed")
    wait_for_rounds(deployment, 2)
    threading.Thread(target=run_exchanges, args=(nodes[0],), daemon=True).start()
    for index in range(PAUSE_COUNT):
        signal_nodes(nodes, signal.SIGCONT)
        time.sleep(0.3 + 0.017 * index)
        signal_nodes(nodes, signal.SIGSTOP)
        if findings := check_pool(deployment):
            break
    signal_nodes(nodes, signal.SIGKILL)
    findings += check_pool(deployment, "--rebuild-index")
    node = deployment.start_node("c", *OPTIONS)
    wait_for_rounds(deployment, 6)
    tables = {part: name for name in "ab" for part in list_parts(node, name)}
    reader = deployment.start_node("d", "--no-gc")
    for name, content in CONTENTS.items():
        if read_part(reader, tables[f"blob_{name}"], f"blob_{name}")[1] != content:
            findings.append(f"blob_{name} is unreadable")
    findings += check_pool(deployment, "--verify-data")
report_findings(findings, "fsck counts each part once, and all blobs are readable")
