#!/usr/bin/env python3
"""GC12: an erasure finishes although a query opens a view, and its table is joined, as it starts.

The split table has catalog runs. Each trial opens the view at another time after the start of
`deed gc erase --end-views --end-undo`. With --control, the table is not joined.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, fill_table, get_json, run_erasure
from _tables_helpers import create_set_properties, split_table

OPTIONS = ("--split-load", "40", "--catalog-limit", "256KiB", "--gc-interval", "1")


def run_trial(delay_s):
    with Deployment() as deployment, ThreadPoolExecutor(1) as executor:
        nodes = [deployment.start_node(f"server-{index}", *OPTIONS) for index in range(2)]
        commit_mutations(nodes[0], create_set_properties("t", max_shards=2))
        split_table(nodes, "t", 2)
        fill_table(nodes[0], "t", 4000)
        time.sleep(4)  # The leaders flush their catalogs.
        flags = ("--end-views", "--end-undo")
        erasure = executor.submit(run_erasure, deployment, *flags, max_duration_s=60)
        time.sleep(delay_s)
        get_json(nodes[0], "/v1/namespaces/t/views?lease_ms=600000", "POST")
        commit_mutations(nodes[0], create_set_properties("t", max_shards=2 if IS_CONTROL else 1))
        exit_code, output, duration_s = erasure.result()
    summary = f"with a view after {delay_s} s, the erasure exited with {exit_code} after "
    summary += f"{duration_s:.0f} s"
    print(summary, output, flush=True)
    return [summary] * (exit_code != 0)


with ThreadPoolExecutor(5) as executor:
    findings = sum(executor.map(run_trial, (0.1, 0.5, 1, 2, 3)), [])
report_findings(findings, "each erasure has finished")
