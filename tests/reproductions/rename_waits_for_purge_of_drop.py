#!/usr/bin/env python3
"""NS6: a table can be renamed within the default timeout, also after a large partition was dropped.

With --control, the dropped partition has 2,000 parts instead of 500,000.
"""

import time

from _deployment import report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_mutation, create_put, fill_table
from _repair import OperatorDeployment, commit

with OperatorDeployment("--latency", "s3") as deployment:
    node = deployment.start_node("server")
    commit_mutations(node, create_put("t", "new/part"))
    fill_table(node, "t", 2000 if IS_CONTROL else 500_000, prefix="old/")
    commit_mutations(node, create_mutation("drop", "t", prefix="old/"))
    start_time = time.monotonic()
    rename = create_mutation("rename_namespace", "t", to_namespace="u")
    status, outcome = commit(node, [rename], timeout_ms=30_000)
    duration_s = time.monotonic() - start_time
summary = f"the rename was {outcome.get('outcome')} after {duration_s:.0f} s"
report_findings([summary] * (status != 200), summary)
