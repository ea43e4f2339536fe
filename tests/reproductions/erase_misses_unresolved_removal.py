#!/usr/bin/env python3
"""`deed gc erase` succeeds and keeps the bytes of a part that an acknowledged transaction across
namespaces has removed.

The transaction's home is killed after the acknowledgement, its last message is lost, and its
takeover is delayed for 8 s. With --control, the same faults start a second later, after that
message has arrived.
"""

import json
import os
import sys
import threading
import time

from _deployment import Deployment, build_tar, report_findings, send_request
from _history import (
    call_api,
    commit_mutations,
    list_parts,
    publish_files,
    require_success,
    start_proxied_node,
)

OPTIONS = ["--gc-interval", "1", "--gc-retention", "1"]


def set_faults(*rules):
    assert send_request(deployment.endpoint, "PUT", "/_emulator/faults", json.dumps(rules))[0] in (
        200,
        204,
    )


def create_put(name, content):
    upload = require_success(
        call_api(leader, "POST", "/v1/namespaces/table/uploads", build_tar({"data": content})),
        "upload",
    )
    return {"type": "put", "namespace": "table", "name": name, "upload_id": upload["upload_id"]}


with Deployment() as deployment:
    home = deployment.start_node("home", *OPTIONS)
    leader, proxy = start_proxied_node(deployment, "leader", *OPTIONS, delay_s=0.1)
    removed_bytes = os.urandom(64)
    publish_files(home, "audit", "request", {"data": b"1"})
    commit_mutations(
        leader, create_put("kept", os.urandom(5000)), create_put("removed", removed_bytes)
    )
    require_success(call_api(home, "GET", "/v1/namespaces/table/parts/kept"), "resolve")
    commit_mutations(
        home,
        {"type": "remove", "namespace": "audit", "name": "request"},
        {"type": "remove", "namespace": "table", "name": "removed"},
    )
    if "--control" in sys.argv:
        time.sleep(1)
    proxy.is_discarding = True
    home["process"].kill()
    set_faults({"key_prefix": "pool/namespaces/", "methods": ["PUT"], "error_before_apply": 1})
    threading.Timer(8, set_faults).start()
    time.sleep(0.3)
    proxy.is_discarding, proxy.delay_s = False, 0
    result = deployment.run_command("gc", "erase")
    keys = [
        key
        for key, content in deployment.download_objects("pool/").items()
        if removed_bytes in content
    ]
    assert list(list_parts(leader, "table")) == ["kept"]
    report_findings(
        [f"deed gc erase exited with 0, and {keys} still hold the removed bytes"]
        if result.returncode == 0 and keys
        else [],
        f"deed gc erase exited with {result.returncode}, and {len(keys)} objects hold the "
        "removed bytes",
    )
