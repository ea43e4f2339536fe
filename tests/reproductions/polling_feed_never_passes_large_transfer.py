#!/usr/bin/env python3
"""FEED1, FEED5: a polling subscriber must get the entry of a transfer, or `expired`.

A table whose catalog exceeds the leader's cache is renamed on a store with the latency of S3. A
subscriber then polls the feed of the old name with a timeout_ms of 0, like Python's `read_changes`.
With --control, its timeout_ms is 30,000. With --default-limit, the table is larger instead of the
`catalog-limit` being lower.
"""

import sys
import time

from _collector import call_node, commit_transaction
from _deployment import report_findings
from _leads_helpers import IS_CONTROL, create_mutation, fill_table, get_json
from _repair import OperatorDeployment

HAS_DEFAULT_LIMIT = "--default-limit" in sys.argv
OPTIONS = () if HAS_DEFAULT_LIMIT else ("--catalog-limit", "32MiB")
ATTRIBUTE_BYTES = 2000 if HAS_DEFAULT_LIMIT else 800
PART_COUNT = 200_000
POLL_DURATION_S = 30
TIMEOUT_MS = 30_000 if IS_CONTROL else 0
FEED_PATH = "/v1/namespaces/events/changes"

with OperatorDeployment("--latency", "s3") as deployment:
    leader = deployment.start_node("server-0", *OPTIONS)
    fill_table(leader, "events", PART_COUNT, attributes={"columns": "x" * ATTRIBUTE_BYTES})
    node = deployment.start_node("server-1", *OPTIONS)
    revision = get_json(node, "/v1/namespaces/events/parts?limit=1")["revision"]
    rename = create_mutation("rename_namespace", "events", to_namespace="events_old")
    commit_transaction(leader, rename)
    get_json(node, f"{FEED_PATH}?timeout_ms=0")  # Another subscriber starts after the rename.
    statuses = []
    start_time = time.monotonic()
    while time.monotonic() < start_time + POLL_DURATION_S and set(statuses) <= {503}:
        status, reply = call_node(node, "GET", FEED_PATH, after=revision, timeout_ms=TIMEOUT_MS)
        statuses.append(status)
    summary = f"in {time.monotonic() - start_time:.1f} s, the feed got the statuses {statuses}: "
    summary += reply.get("message", "")
report_findings([summary] * (statuses[-1] == 503), summary)
