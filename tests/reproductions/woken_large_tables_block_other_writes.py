#!/usr/bin/env python3
"""REC2, REC6: a node that has taken over idle tables above 16 MiB, which it never unloads, answers
`overloaded` for 10 s to each write for which it has no route, although it is idle.

The short retention only shortens the time after which a table counts as idle, and the buffer limit
reduces the required state. With --default-limit, the node has the default limit and 24 tables.
With --control, the tables get a write just before the crash, so they are not idle.
"""

import sys
import time

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, commit, kill_node, publish, require

HAS_DEFAULT_LIMIT = "--default-limit" in sys.argv
RETENTION_S = 5
TABLES = [f"large_{index}" for index in range(24 if HAS_DEFAULT_LIMIT else 4)]
OPTIONS = ["--gc-retention", str(RETENTION_S), "--max-shards", "1"]


def create_large_table(node, table):
    """Creates 1,400 parts with 21 MB of manifests and attributes."""
    require(publish(node, table, "base", b"base")[0] == 200, "the publish failed")
    for batch in range(4):
        clones = [
            {
                "type": "clone",
                "namespace": table,
                "name": "base",
                "to_name": f"part_{batch}_{index}",
                "attributes": {"statistics": "x" * 15000},
            }
            for index in range(350)
        ]
        require(commit(node, clones)[0] == 200, "the clones were not committed")


with OperatorDeployment() as deployment:
    node = deployment.start_node("a", *OPTIONS)
    for table in TABLES:
        create_large_table(node, table)
    require(publish(node, "small", "base", b"base")[0] == 200, "the publish failed")
    other_node = deployment.start_node("b", *OPTIONS, "--no-gc")
    require(publish(other_node, "remote", "base", b"base")[0] == 200, "the publish failed")
    time.sleep(RETENTION_S + 1)
    for table in TABLES if IS_CONTROL else []:
        require(publish(node, table, "recent", b"recent")[0] == 200, "the publish failed")
    kill_node(node)
    node = deployment.start_node(
        "a", *OPTIONS, *([] if HAS_DEFAULT_LIMIT else ["--buffer-limit", "64MiB"])
    )

    findings = []
    for table in [*TABLES, "small", "remote", "new"]:
        start_time = time.monotonic()
        status, outcome = publish(node, table, "next", b"next", timeout_ms=3000)
        print(f"{table}: status {status} after {time.monotonic() - start_time:.2f} s")
        if outcome.get("reason") == "overloaded":
            findings.append(f"the publish to {table} got {status}: {outcome['message']}")
    report_findings(findings, "all publishes after the restart committed")
