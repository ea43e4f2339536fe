#!/usr/bin/env python3
"""docs/views.md (Limits): for a large restore, "restore different prefixes in parallel". Here a
partition of a split table is dropped, and six commands restore its prefixes into one new table,
which nothing else writes.

With --control, the table is not split.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, finish_command, run_main
from _backups_helpers import describe_result, put_empty_parts
from _deployment import report_findings
from _tables_helpers import split_table

PREFIXES = [f"p/{number}" for number in range(1, 7)]


def main():
    with OperatorDeployment() as deployment:
        nodes = [deployment.start_node(server_id, "--split-load", "20") for server_id in "abc"]
        max_shard_count = 1 if IS_CONTROL else 3
        commit_mutations(
            nodes[0], {"type": "set_properties", "namespace": "t", "max_shards": max_shard_count}
        )
        if not IS_CONTROL:
            split_table(nodes, "t", max_shard_count)
        put_empty_parts(nodes[0], "t", (f"p/{index}" for index in range(9000)))
        drop = commit_mutations(nodes[0], {"type": "drop", "namespace": "t", "prefix": "p/"})
        failures = []
        for target in ("u1", "u2", "u3"):
            command = ("restore", "t", "--before", drop["operation_id"], "--to", target)
            processes = [
                deployment.start_command(*command, "--prefix", prefix) for prefix in PREFIXES
            ]
            failures += [result for result in map(finish_command, processes) if result.returncode]
        for result in failures[:1]:
            print(describe_result(result))
        finding = f"{len(failures)} of {3 * len(PREFIXES)} restores failed"
        report_findings([finding] * bool(failures), "all restores succeeded")


run_main(main)
