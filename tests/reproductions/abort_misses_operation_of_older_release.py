#!/usr/bin/env python3
"""OUT1, OUT3: an abort never answers `refused` for an operation that release 0.3.0 has committed.

The id has a timestamp two hours ahead, as from a client with a wrong time zone. After the upgrade,
it is aborted in the operation's second namespace. With --control, the timestamp is current.
It needs the build of 0.3.0 in build/format-3-release.
"""

from _collector import stage_upload
from _deployment import Deployment, generate_operation_id, report_findings, wait_until
from _leads_helpers import IS_CONTROL, create_mutation, has_part, select_previous_release
from _repair import call_api, commit, require, start_previous_node, stop_node

select_previous_release("format-3-release", "0.3.0")
with Deployment() as deployment:
    node = start_previous_node(deployment, "server")
    operation_id = generate_operation_id(0 if IS_CONTROL else 7200)
    puts = [
        create_mutation("put", table, name="part", upload_id=stage_upload(node, table, {"f": b"x"}))
        for table in "ab"
    ]
    status, outcome = commit(node, puts, operation_id)
    require(status == 200, f"0.3.0 has not committed the operation: {outcome}")
    stop_node(node)
    node = deployment.start_node("server", "--gc-interval", "0.3")
    first_round = deployment.get_committed_round()
    wait_until(lambda: deployment.get_committed_round() > first_round + 3, "three rounds")
    status, outcome = call_api(node, "DELETE", f"/v1/namespaces/b/operations/{operation_id}")
    require(has_part(node, "b", "part"), "the part is absent")
summary = f"the abort of the committed operation got {status} {outcome.get('outcome', '')}"
report_findings([summary] * (outcome.get("outcome") == "refused"), summary)
