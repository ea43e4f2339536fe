"""A snapshot of a large table and its deletion stay unresolved. --control uses a small table."""

import sys

from _deployment import Deployment, report_findings
from _tables import fill_table, send_transaction

PART_COUNT = 10_000 if "--control" in sys.argv else 600_000

with Deployment() as deployment:
    node = deployment.start_node("server")
    fill_table(node, "old", PART_COUNT)
    outcome = send_transaction(
        node,
        {"type": "set_properties", "namespace": "new"},
        {"type": "snapshot", "namespace": "old", "to_namespace": "new"},
        {"type": "delete_namespace", "namespace": "old"},
    )
    is_committed = outcome.get("outcome") == "committed"
    report_findings(
        []
        if is_committed
        else [f"the snapshot of {PART_COUNT} parts returned {str(outcome)[:300]}"],
        f"the snapshot of {PART_COUNT} parts committed",
    )
