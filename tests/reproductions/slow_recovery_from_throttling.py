#!/usr/bin/env python3
"""A minute after 5 s of heavy throttling, nodes still limit their own requests and reject reads.

The store throttles 1% of the requests at random throughout, as in the reference brownout; so it
does in the control. With --no-background it throttles none outside the 5 s. Needs 2 cores and 2
GiB, and takes 110 s.
"""

import sys

from _recovery import (
    IS_CONTROL,
    SMALL_PARTS,
    Fleet,
    enter_network_namespace,
    exit_with_setup_error,
    format_window,
    report_result,
)

enter_network_namespace()
with Fleet(6) as fleet:
    if "--no-background" not in sys.argv:
        fleet.configure_store("faults", {"throttle": 0.01})
    fleet.start_load(800, 95, SMALL_PARTS | {"read_back_fraction": 0.4})
    fleet.sleep_until(15)
    if not IS_CONTROL:
        fleet.configure_store("limits", {"writes_per_second": 12, "reads_per_second": 12})
        fleet.sleep_until(20)
        fleet.configure_store("limits", {})
    fleet.finish_load()
    before, after = fleet.measure_window(5, 15), fleet.measure_window(80, 95)
    if before.p99_ms > 400:
        exit_with_setup_error(f"the machine is too busy; before the fault: {format_window(before)}")
    failed_read_count = fleet.sum_timeline("failed_read_count", 80, 95)
    report_result(
        failed_read_count > 10 or after.p99_ms > 2.5 * before.p99_ms,
        f"before: {format_window(before)}; 60 to 75 s after the throttling: "
        f"{format_window(after)}, "
        f"{failed_read_count} failed tries of reads",
    )
