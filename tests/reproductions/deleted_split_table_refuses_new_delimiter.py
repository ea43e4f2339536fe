#!/usr/bin/env python3
"""NS2: `set_properties` creates a deleted table again, also with another delimiter.

With --control, the table is never split.
"""

from _deployment import Deployment, report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_mutation
from _repair import commit
from _tables_helpers import create_set_properties, split_table

with Deployment() as deployment:
    nodes = [deployment.start_node(f"server-{index}", "--split-load", "40") for index in range(2)]
    commit_mutations(nodes[0], create_set_properties("t", max_shards=2, shard_key_delimiter="/"))
    if not IS_CONTROL:
        split_table(nodes, "t", 2)
    commit_mutations(nodes[0], create_mutation("delete_namespace", "t"))
    creation = create_mutation("set_properties", "t", shard_key_delimiter="_")
    status, outcome = commit(nodes[0], [creation])
summary = f"the creation of the deleted table got {status} {outcome.get('reason', '')}"
report_findings([summary] * (status == 412), summary)
