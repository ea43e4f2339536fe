#!/usr/bin/env python3
"""An append of Delta Lake or Lance that has committed is not reported as failed (K108).

A proxy discards the gateway's reply to the PUT that commits the append. The application appends
the row again if the library reports an error. With --control, no reply is lost.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, find_engine_program, require_setup
from _gateway_helpers import SelectiveReplyLossProxy, run_s3_program

PYTHON_PATHS = {"delta": "clients/bin/python", "lance": "lance/bin/python"}


def check_append(deployment, node, table_format):
    def run_worker(endpoint, *arguments):
        result = run_s3_program(
            deployment,
            endpoint,
            find_engine_program(PYTHON_PATHS[table_format]),
            *("tests/engines/table_worker.py", table_format, f"s3://{table_format}/table"),
            *arguments,
        )
        require_setup(result.returncode == 0, f"{table_format} {arguments}: {result.stderr[-500:]}")
        return json.loads(result.stdout)

    def is_commit(head):
        return not IS_CONTROL and head.startswith(b"put ") and b"if-none-match: *" in head

    run_worker(node["s3_url"], "create")
    proxy = SelectiveReplyLossProxy(node["s3_url"], is_commit)
    errors = run_worker(proxy.url, "append", 7, 1)
    require_setup(IS_CONTROL or proxy.lost_reply, f"{table_format}: no reply was lost")
    print(f"{table_format}: errors of the append: {str(errors)[:400]}")
    if errors:
        run_worker(node["s3_url"], "append", 7, 1)
    ids = run_worker(node["s3_url"], "read")["ids"]
    return ids != [7] and f"{table_format} reports {len(errors)} error, and then has the ids {ids}"


with Deployment() as deployment, ThreadPoolExecutor() as executor:
    node = deployment.start_node("server")
    results = list(executor.map(lambda name: check_append(deployment, node, name), PYTHON_PATHS))
report_findings([result for result in results if result], "each table has the row once")
