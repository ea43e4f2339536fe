#!/usr/bin/env python3
"""DMG2, DMG7: a discarding repair leaves no problem, also if a former run has lost both copies.

A table with catalog runs is split, and its shards compact them. The earlier packs are then lost.
With --control, only one copy of each is lost.
"""

import time

from _deployment import report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, fill_table
from _repair import OperatorDeployment, list_parts, require
from _tables_helpers import create_set_properties, split_table

OPTIONS = ("--split-load", "40", "--catalog-limit", "256KiB")

with OperatorDeployment() as deployment:
    nodes = [deployment.start_node(name, *OPTIONS) for name in ("a", "b")]
    commit_mutations(nodes[0], create_set_properties("t", max_shards=2))
    fill_table(nodes[0], "t", 4000)
    time.sleep(2)  # The leader flushes its catalog.
    packs = deployment.download_objects("pool/packs/")
    split_table(nodes, "t", 2)
    time.sleep(8)  # The shards compact the inherited runs.
    for key in {body[:-36]: key for key, body in packs.items()}.values() if IS_CONTROL else packs:
        deployment.send_store_request("DELETE", key)
    require(len(list_parts(nodes[0], "t") or ()) == 4000, "the table needs the lost runs")
    for _ in range(2):
        exit_code, report = deployment.run_json(
            "repair", "--verify-data", "--discard-lost", "--divide-transactions", "--timeout", "3"
        )
kinds = [problem["kind"] for problem in report.get("remaining_problems", [])]
summary = f"the second discarding repair exited with {exit_code}, with the problems {kinds}"
report_findings([summary] * (exit_code != 0), summary)
