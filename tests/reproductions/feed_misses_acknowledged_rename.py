#!/usr/bin/env python3
"""The feed of an unsplit namespace answers a timeout of 0 with no change after an acknowledged
rename. See run_renames for the options.
"""

from _deployment import report_findings
from _history import call_api, run_renames


def read_changes(node, name, revision):
    status, page = call_api(
        node, "GET", "/v1/namespaces/table/changes", after=revision, timeout_ms=0
    )
    return (
        f"the feed is empty although {name} was acknowledged"
        if status == 200 and not page["changes"]
        else None
    )


report_findings(run_renames(read_changes), "no empty answer followed an acknowledged rename")
