#!/usr/bin/env python3
"""GC8: after an erasure, no stored object has the name of a removed part.

A part is published and removed, and the pool is erased. With --control, the script searches for the
content of that part instead.
"""

from _deployment import report_findings
from _leads_helpers import commit_mutations, create_mutation, run_erasure
from _repair import IS_CONTROL, OperatorDeployment, publish, require

PART_NAME, CONTENT = "name_of_the_erased_part", b"content of the erased part"

with OperatorDeployment() as deployment:
    node = deployment.start_node("server", "--gc-interval", "0.3")
    require(publish(node, "table", PART_NAME, CONTENT)[0] == 200, "the publish failed")
    commit_mutations(node, create_mutation("remove", "table", name=PART_NAME))
    exit_code, output, _ = run_erasure(deployment)
    require(exit_code == 0, f"the erasure exited with {exit_code}: {output}")
    search_text = CONTENT if IS_CONTROL else PART_NAME.encode()
    keys = deployment.find_keys_containing(search_text)
summary = f"{len(keys)} objects contain {search_text} after the erasure"
report_findings([f"{summary}: {keys}"] * bool(keys), summary)
