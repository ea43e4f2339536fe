#!/usr/bin/env python3
"""TTL2: a pause of a leader with its clocks shortens no TTL.

A node is paused for 20 s like a virtual machine, with its wall clock and its monotonic clock. A
transaction that has waited meanwhile removes a part and puts a marker with a ttl_ms of 15,000. The
node is killed as soon as it has acknowledged that transaction, and restarted with a correct clock.
With --control, it is killed 1.5 s later. Needs cc.
"""

import time

from _paused_leader import check_crash_after_pause
from _stores_helpers import IS_CONTROL


def commit_and_wait(_deployment, connection, mutations):
    connection.commit_transaction(mutations)
    time.sleep(1.5 if IS_CONTROL else 0)


check_crash_after_pause(commit_and_wait)
