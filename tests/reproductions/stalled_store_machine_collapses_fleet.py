#!/usr/bin/env python3
"""After one of three store machines has stalled for 30 s, the fleet no longer carries its load.

The stall is a SIGSTOP of one emulator shard. Each node machine has 180 Mbit/s. Needs 14 cores and
12 GiB, and takes 200 s.
"""

import signal

from _recovery import (
    IS_CONTROL,
    create_limited_fleet,
    enter_network_namespace,
    report_collapse,
    start_reference_load,
)

enter_network_namespace()
with create_limited_fleet(180, store_shard_count=3) as fleet:
    start_reference_load(fleet, 150)
    if not IS_CONTROL:
        fleet.sleep_until(30)
        fleet.store_processes[-1].send_signal(signal.SIGSTOP)
        fleet.sleep_until(60)
        fleet.store_processes[-1].send_signal(signal.SIGCONT)
    report_collapse(fleet, "the stall", 60)
