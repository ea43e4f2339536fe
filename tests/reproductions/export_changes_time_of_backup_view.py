#!/usr/bin/env python3
"""The views of a backup show which update each of them can undo.

docs/backup.md selects a view by its `opening_time_ms`. An operator exports the view of the first
of two updates. With --control, there is no export.
"""

from _backup import IS_CONTROL, OperatorDeployment, put_part, run_main
from _deployment import report_findings


def list_view_ids(deployment):
    """Returns the ids in the documented order of the updates."""
    views = deployment.run_json("view", "ls", "table", prefix="backup")["views"]
    return [view["view_id"] for view in sorted(views, key=lambda view: view["opening_time_ms"])]


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        for index in range(3):
            put_part(node, "table", f"part_{index}", {"data": b"1"})
            deployment.run_json("backup", "--to", "s3://deed/backup")
        expected_ids = list_view_ids(deployment)
        if not IS_CONTROL:
            arguments = ("table", deployment.get_path("export"), "--view", expected_ids[0])
            deployment.run_json("export", *arguments, prefix="backup")
        view_ids = list_view_ids(deployment)
    summary = f"the view of the first update has index {view_ids.index(expected_ids[0])} by time"
    report_findings([summary] * (view_ids != expected_ids), summary)


run_main(main)
