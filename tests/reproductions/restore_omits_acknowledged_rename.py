#!/usr/bin/env python3
"""The state before an operation lacks a rename that was acknowledged before that operation was
sent. See run_renames for the options.
"""

from _deployment import report_findings
from _history import call_api, list_parts, publish_files, require_success, run_renames


def restore_before_next_publish(node, name, _revision):
    later = publish_files(node, "table", f"after-{name}", {"data": b"2"})
    request = {"before": later["operation_id"], "to_namespace": f"copy-{name}"}
    require_success(call_api(node, "POST", "/v1/namespaces/table/restores", request), "restore")
    if name not in list_parts(node, f"copy-{name}"):
        return f"the restore before the next publish succeeded and lacks {name}"
    return None


report_findings(
    run_renames(restore_before_next_publish),
    "every restored state has the rename that preceded its operation",
)
