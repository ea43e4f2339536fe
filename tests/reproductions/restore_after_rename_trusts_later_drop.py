#!/usr/bin/env python3
"""VIEW10: a restore from before a rename binds the sources of a merge beside its output.

A split table has a view, and then a merge in its second shard. The table is dropped by mistake,
the drop is undone, and the table is renamed. The view is then restored into the new name with
keep_existing. With --control, the merge is in the first shard.
"""

from _deployment import Deployment, report_findings
from _leads_helpers import (
    IS_CONTROL,
    commit_mutations,
    create_mutation,
    create_put,
    format_reply,
    get_json,
    restore_state,
)
from _repair import list_parts, require
from _tables_helpers import create_set_properties, find_shard_key, split_table

KEY = find_shard_key({2: 1 if IS_CONTROL else 2})

with Deployment() as deployment:
    nodes = [deployment.start_node(f"server-{index}", "--split-load", "40") for index in range(2)]
    node = nodes[0]
    commit_mutations(node, create_set_properties("t", max_shards=2, shard_key_delimiter="/"))
    split_table(nodes, "t", 2)
    sources = [f"{KEY}source_1", f"{KEY}source_2"]
    commit_mutations(node, *(create_put("t", name) for name in sources))
    revision = get_json(node, "/v1/namespaces/t/views?lease_ms=600000", "POST")["revision"]
    removals = [create_mutation("remove", "t", name=name) for name in sources]
    outcome = commit_mutations(node, create_put("t", f"{KEY}merged"), *removals)
    drop_id = commit_mutations(node, create_mutation("drop", "t"))["operation_id"]
    require(restore_state(node, "t", to_namespace="t", before=drop_id)[0] == 200, "the undo failed")
    commit_mutations(node, create_mutation("rename_namespace", "t", to_namespace="u"))
    status, reply = restore_state(
        node, "t", to_namespace="u", revision=revision, keep_existing=True
    )
    print(format_reply(reply))
    names = sorted(list_parts(node, "u"))
summary = f"the restore got {status}, and the renamed table has {names}"
report_findings([summary] * (len(names) > 1), summary)
