#!/usr/bin/env python3
"""A node that has 5% of a core before its load begins never reports itself degraded.

SIGSTOP and SIGCONT let it run in slices of 4 ms, as in bench/fleet. In the control, the same
starvation begins after 15 s of load. Needs 2 cores, and takes 80 s.
"""

import signal
import time

from _recovery import (
    IS_CONTROL,
    SMALL_PARTS,
    Fleet,
    enter_network_namespace,
    format_window,
    report_result,
)

enter_network_namespace()
with Fleet(6) as fleet:
    fleet.start_load(800, 65, SMALL_PARTS)
    fleet.sleep_until(15 if IS_CONTROL else -1)
    while fleet.get_time() < 62:
        fleet.nodes[0].send_signal(signal.SIGSTOP)
        time.sleep(0.076)
        fleet.nodes[0].send_signal(signal.SIGCONT)
        time.sleep(0.004)
    fleet.finish_load()
    window = fleet.measure_window(30, 60)
    statuses = [sample["statuses"][0] for sample in fleet.samples[:13] if sample["statuses"][0]]
    was_degraded = any(status["degraded"] for status in statuses)
    report_result(
        not was_degraded and window.p99_ms > 1000,
        f"the starved node was {'' if was_degraded else 'never '}degraded, and leads "
        f"{len(statuses[-1]['led_namespaces'])} tables; all callers from 30 to 60 s: "
        f"{format_window(window)}",
    )
