"""The rename in docs/tables.md stays unresolved for a large table. --control uses a small one."""

import sys

from _deployment import Deployment, report_findings
from _tables import fill_table, send_transaction

PART_COUNT = 10_000 if "--control" in sys.argv else 600_000

with Deployment() as deployment:
    node = deployment.start_node("server")
    fill_table(node, "old", PART_COUNT)
    outcome = send_transaction(
        node,
        {"type": "rename_namespace", "namespace": "old", "to_namespace": "new"},
    )
    is_committed = outcome.get("outcome") == "committed"
    report_findings(
        [] if is_committed else [f"the rename of {PART_COUNT} parts returned {outcome}"],
        f"the rename of {PART_COUNT} parts committed",
    )
