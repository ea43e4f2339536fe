#!/usr/bin/env python3
"""A proxy that starts to drop conditions lets a replaced leader reopen its log, and commit in it.

The leader's proxy delays the write that names a checkpoint, and the later requests for its log,
while a successor takes over and commits a name. It then drops the conditions of writes to that log,
so the head replaces the fence, and the next segment replaces the seal. With --control, it keeps
them.
"""

import hashlib
import threading
from urllib.parse import unquote

from _assumptions import IS_CONTROL, StoreProxy, require_setup
from _deployment import (
    STORE_CREDENTIALS,
    publish_part,
    read_part,
    report_findings,
    send_s3_request,
)
from _log import LogDeployment
from _losses_helpers import start_isolated_node

has_checkpoint, has_takeover, is_head_written = (threading.Event() for _ in range(3))
is_seal_replaced = threading.Event()


class LeaderProxy(StoreProxy):
    log_prefix = None

    def handle_exchange(self, method, target, headers, body):
        if self.log_prefix is None or self.log_prefix not in target:
            return self.forward_request(method, target, headers, body)
        is_head, is_slot = "/head" in target, f"{self.log_prefix}0" in target
        if is_head and method == "PUT":
            has_checkpoint.set()
            has_takeover.wait(60)
        elif has_checkpoint.is_set():  # Otherwise the leader could find the fence or the seal.
            is_head_written.wait(60)
            if is_slot and method == "GET":  # The read-back of a slow write would find the seal.
                is_seal_replaced.wait(2)
        if method == "PUT" and has_takeover.is_set() and not IS_CONTROL:
            status, _ = send_s3_request(
                self.endpoint, STORE_CREDENTIALS, method, unquote(target), body
            )
            reply = status, [("ETag", f'"{hashlib.md5(body).hexdigest()}"')], b""
        else:
            reply = self.forward_request(method, target, headers, body)
        if is_head and method == "PUT":
            is_head_written.set()
        elif is_slot and method == "PUT" and has_takeover.is_set():
            is_seal_replaced.set()
        return reply


with LogDeployment() as deployment:
    successor = deployment.start_node("successor", "--no-gc")
    proxy = LeaderProxy(deployment.endpoint)
    leader = start_isolated_node(deployment, "leader", proxy.url)
    status, outcome = publish_part(leader, "table", "first", b"data")
    require_setup(status == 200, f"the first publish got {status}: {outcome}")
    proxy.log_prefix = f"/logs/{outcome['evidence']['segment_key'].split('/')[1]}/"
    require_setup(has_checkpoint.wait(30), "the leader has named no checkpoint")
    status, outcome = publish_part(successor, "table", "name", b"of the successor")
    require_setup(status == 200, f"the publish on the successor got {status}: {outcome}")
    has_takeover.set()
    require_setup(is_head_written.wait(10), "the delayed write of the head has not arrived")
    status = publish_part(leader, "table", "name", b"of the leader")[0]
    content = read_part(successor, "table", "name")
    print(f"the publish on the leader got {status}, and a later read got {content}")
report_findings(
    [f"two publishes of one name were both committed, and the name has {content[1]}"]
    if status == 200
    else [],
    "only the successor's publish of the name was committed",
)
