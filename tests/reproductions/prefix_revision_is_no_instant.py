#!/usr/bin/env python3
"""The revision of a listing with a prefix has a publish, and lacks a rename that was acknowledged
before it. See run_renames for the options.
"""

from _deployment import report_findings
from _history import call_api, publish_files, require_success, run_renames


def list_revision_of_prefix(node, name, _revision):
    publish_files(node, "table", f"after-{name}", {"data": b"2"})
    revision = require_success(
        call_api(node, "GET", "/v1/namespaces/table/parts", prefix="after-"), "listing"
    )["revision"]
    status, page = call_api(node, "GET", "/v1/namespaces/table/parts", revision=revision)
    if status == 200 and name not in [part["name"] for part in page["parts"]]:
        return f"the revision has after-{name} and lacks {name}"
    return None


report_findings(
    run_renames(list_revision_of_prefix), "every revision has the rename that preceded it"
)
