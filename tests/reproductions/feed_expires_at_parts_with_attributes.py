#!/usr/bin/env python3
"""A subscriber that asks for no attributes gets a transaction of 9,000 parts, as in release 0.4.0.

The parts are clones of one with 4 KB of attributes. With --control, it has 40 bytes of them.
"""

import os
from urllib.parse import quote

from _collector import put_part
from _deployment import Deployment, report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_mutation, format_reply, get_json
from _repair import call_api

PART_COUNT = 9000

with Deployment() as deployment:
    node = deployment.start_node("server")
    attributes = {"statistics": os.urandom(20 if IS_CONTROL else 2000).hex()}
    put_part(node, "t", "seed", {"data": b"data"}, attributes=attributes)
    revision = get_json(node, "/v1/namespaces/t/parts")["revision"]
    commit_mutations(
        node,
        *(create_mutation("clone", "t", name="seed", to_name=f"p{n}") for n in range(PART_COUNT)),
    )
    status, page = call_api(node, "GET", f"/v1/namespaces/t/changes?after={quote(revision)}")
report_findings(
    [f"the feed got {status}: {format_reply(page)}"] * (status != 200),
    "the feed has the transaction",
)
