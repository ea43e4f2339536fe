#!/usr/bin/env python3
"""VIEW3: a permanent drop cannot be undone, also if its transaction has a further, plain drop.

One transaction drops the prefix `secret/` permanently, and then deletes the table, which takes two
phases. After `gc-retention`, the deletion is undone. With --control, the permanent drop has a
transaction of its own, as it has if the node rejects the combination.
"""

import os
import time

from _collector import find_keys_with_text
from _deployment import Deployment, read_part, report_findings
from _leads_helpers import (
    IS_CONTROL,
    commit_mutations,
    create_mutation,
    format_reply,
    restore_state,
)
from _repair import commit, publish, require

CONTENT = os.urandom(150_000).hex().encode()

with Deployment() as deployment:
    options = ("--gc-retention", "1", "--gc-interval", "0.2", "--gc-erasure-period", "3")
    node = deployment.start_node("server", *options)
    require(publish(node, "t", "secret/part", CONTENT)[0] == 200, "the first publish failed")
    require(publish(node, "t", "public/part", b"public")[0] == 200, "the second publish failed")
    drop = create_mutation("drop", "t", prefix="secret/", permanent=True)
    deletion = create_mutation("delete_namespace", "t")
    status, outcome = (400, None) if IS_CONTROL else commit(node, [drop, deletion])
    if status == 400:
        require(read_part(node, "t", "secret%2Fpart")[0] == 200, "a rejected drop took effect")
        commit_mutations(node, drop)
        status, outcome = commit(node, [deletion])
    require(status == 200, f"the deletion got {status}: {outcome}")
    operation_id = outcome["operation_id"]
    time.sleep(20)
    print("objects with the dropped bytes:", find_keys_with_text(deployment, CONTENT[:200]))
    status, reply = restore_state(node, "t", to_namespace="t", before=operation_id)
    print(f"the undo got {status}: {format_reply(reply)}")
    is_restored = read_part(node, "t", "secret%2Fpart") == (200, CONTENT)
report_findings(
    ["the undo has brought back the permanently dropped part, 20 retention periods later"]
    * is_restored,
    "the permanently dropped part has stayed absent",
)
