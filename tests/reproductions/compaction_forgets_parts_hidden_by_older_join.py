#!/usr/bin/env python3
"""B1, UPG1: parts that a join of 0.5.0 has hidden outlast a rewrite of their catalog runs.

Release 0.5.0 splits the table again before the upgrade, and its new shards compact their runs. So
only the former runs of the root have those parts. With --control, it hides no part.
"""

from _catalog_helpers import create_properties, sum_counter
from _collector import commit_transaction
from _deployment import wait_until
from _hidden_parts import TABLE, run_hidden_part_trials
from _shards import run_publish_load


def split_and_compact(nodes):
    split_count = sum_counter(nodes, "shard.splits")
    compaction_count = sum_counter(nodes, "catalog.compactions")
    commit_transaction(nodes[0], create_properties(TABLE, 2))
    with run_publish_load(nodes, TABLE, thread_count=20):
        wait_until(lambda: sum_counter(nodes, "shard.splits") > split_count, "the split")
    wait_until(
        lambda: sum_counter(nodes, "catalog.compactions") >= compaction_count + 2, "the compactions"
    )


run_hidden_part_trials(split_and_compact)
