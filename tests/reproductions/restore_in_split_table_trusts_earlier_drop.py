#!/usr/bin/env python3
"""VIEW10, docs/views.md (Restoring beside merges): once the feed has expired, the absent parts of a
state come back only if the namespace has no other part, or if a drop has followed the state.

Here the only drop precedes the state: the table was truncated, filled and split before its view
was opened. With --control, the table was never truncated.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, run_main
from _backups_helpers import (
    BackgroundLoop,
    get_led_namespaces,
    list_names,
    merge_parts,
    open_view,
    put_empty_parts,
    report_merged_sources,
    wait_for_feed_expiry,
)
from _deployment import read_part, wait_until

NODE_OPTIONS = ("--gc-interval", "1", "--gc-retention", "3", "--split-load", "20")


def main():
    with OperatorDeployment() as deployment:
        nodes = [deployment.start_node(server_id, *NODE_OPTIONS) for server_id in "ab"]
        put_empty_parts(nodes[0], "t", ["old"])
        if not IS_CONTROL:
            commit_mutations(nodes[0], {"type": "drop", "namespace": "t"})
        put_empty_parts(nodes[0], "t", ["p1", "p2", "p3"])
        with BackgroundLoop(lambda index: read_part(nodes[index % 2], "t", f"n{index}"), 0.002):
            wait_until(
                lambda: any("t#" in str(get_led_namespaces(node)) for node in nodes), "the split"
            )
        revision = open_view(deployment, "t")
        merge_parts(nodes[0], "t", "merged", "p1", "p2")
        wait_for_feed_expiry(nodes[0], "t", revision)
        result = deployment.run_command(
            "restore", "t", "--revision", revision, "--to", "t", "--keep-existing"
        )
        report_merged_sources(result, list_names(deployment, "t"), "merged", ["p1", "p2"])


run_main(main)
