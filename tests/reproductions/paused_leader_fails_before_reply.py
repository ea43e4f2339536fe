#!/usr/bin/env python3
"""TTL2: a pause of a leader with its clocks shortens no TTL.

A node is paused for 20 s like a virtual machine, with its wall clock and its monotonic clock. A
transaction that has waited meanwhile removes a part and puts a marker with a ttl_ms of 15,000. The
store applies its segment, but answers no request, and the node is killed and restarted with a
correct clock. With --control, the store answers. Needs cc.
"""

import contextlib
import http.client
import threading

from _collector import set_store_faults
from _deployment import wait_until
from _paused_leader import check_crash_after_pause
from _repair import list_segments
from _stores_helpers import IS_CONTROL


def commit_without_reply(deployment, connection, mutations):
    def send_transaction():
        with contextlib.suppress(OSError, http.client.HTTPException):  # The node is killed.
            connection.send_transaction(mutations)

    if IS_CONTROL:
        connection.commit_transaction(mutations)
        return
    earlier_keys = list_segments(deployment, "pool/logs/")
    rule = {"client": "paused", "methods": ["PUT", "GET"], "drop_reply": 1}
    set_store_faults(deployment, [rule])
    threading.Thread(target=send_transaction, daemon=True).start()
    wait_until(lambda: list_segments(deployment, "pool/logs/") - earlier_keys, "the segment")


check_crash_after_pause(commit_without_reply)
