#!/usr/bin/env python3
"""DMG6: a running node serves a repaired split table, also if an earlier repair has rebuilt it.

Twice, a table is split, the logs of its killed leaders lose all objects but their heads, and the
pool is repaired. One node uses the table before the second loss, and keeps running. With --control,
there is only one loss.
"""

import time

from _deployment import report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_put, format_reply
from _repair import OperatorDeployment, call_api, commit, kill_node, list_parts, require
from _shards import split_namespace

OPTIONS = ("--no-gc", "--split-load", "40", "--max-shards", "2")

with OperatorDeployment() as deployment:
    for is_last in [True] if IS_CONTROL else [False, True]:
        leaders = [deployment.start_node(f"server-{index}", *OPTIONS) for index in range(2)]
        commit_mutations(leaders[0], create_put("t", "part", overwrite=True))
        split_namespace(leaders, "t")
        time.sleep(4)  # The leaders write checkpoints.
        lost_keys = [key for key in deployment.list_keys("pool/logs/") if not key.endswith("head")]
        log_prefixes = tuple({"/".join(key.split("/")[:3]) for key in lost_keys})
        if is_last:
            observer = deployment.start_node("observer", "--no-gc")
            require(list_parts(observer, "t"), "the observer cannot list the table")
        for leader in leaders:
            kill_node(leader)
        for key in deployment.list_keys("pool/logs/"):
            if key.startswith(log_prefixes) and not key.endswith("head"):
                deployment.send_store_request("DELETE", key)
        exit_code, report = deployment.run_json(
            "repair", "--discard-lost", "--divide-transactions", "--timeout", "2"
        )
        require(exit_code == 0, f"the repair failed: {format_reply(report)}")
    time.sleep(5)
    statuses = [
        commit(observer, [create_put("t", "new")], timeout_ms=15_000)[0],
        call_api(observer, "GET", "/v1/namespaces/t/parts?timeout_ms=15000")[0],
    ]
    fresh_node = deployment.start_node("fresh", "--no-gc")
    fresh_status = call_api(fresh_node, "GET", "/v1/namespaces/t/parts?timeout_ms=15000")[0]
summary = f"a put and a listing got {statuses} on the running node; a new node got {fresh_status}"
report_findings([summary] * (statuses != [200, 200]), summary)
