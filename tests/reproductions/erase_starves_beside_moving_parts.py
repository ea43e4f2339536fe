#!/usr/bin/env python3
"""GC12: an erasure finishes beside moves.

Four clients each keep renaming one small part between two tables with different leaders. With
--control, they keep overwriting their parts in the two tables instead.
"""

from _collector import put_part
from _deployment import report_findings
from _leads_helpers import IS_CONTROL, create_mutation, create_put, run_erasure
from _repair import OperatorDeployment, commit
from _shards import run_threads

CLIENT_COUNT = 4

with OperatorDeployment("--latency", "express") as deployment:
    nodes = {name: deployment.start_node(f"server-{name}", "--gc-interval", "0.3") for name in "ab"}
    put_part(nodes["b"], "b", "other", {"data": b"other"})
    for index in range(CLIENT_COUNT):
        put_part(nodes["a"], "a", f"part_{index}", {"data": b"%d" % index * 100})
    # A leader copies a part into a pack, which is slower than a write of its log.
    deployment.set_faults(
        {"key_prefix": "pool/packs/", "methods": ["PUT", "GET"], "latency_multiplier": 1000}
    )

    def move_part(thread_index, step_index):
        source, target = "ba" if step_index % 2 else "ab"
        name = f"part_{thread_index}"
        rename = create_mutation("rename", source, name=name, to_namespace=target, to_name=name)
        commit(nodes[source], [create_put(target, name, overwrite=True) if IS_CONTROL else rename])

    with run_threads(CLIENT_COUNT, move_part) as step_counts:
        exit_code, output, duration_s = run_erasure(deployment, max_duration_s=40)
summary = f"beside {sum(step_counts)} transactions, the erasure exited with {exit_code} after "
summary += f"{duration_s:.0f} s: {output}"
report_findings([summary] * (exit_code != 0), summary)
