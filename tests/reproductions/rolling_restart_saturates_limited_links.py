#!/usr/bin/env python3
"""After SIGTERM to 24 nodes within 20 s, a fleet with 260 Mbit/s per machine stays saturated after
the last restart.

Needs 8 cores and 12 GiB, and takes 150 s.
"""

import threading

from _recovery import (
    IS_CONTROL,
    create_limited_fleet,
    enter_network_namespace,
    exit_with_setup_error,
    format_window,
    report_result,
    start_reference_load,
)

enter_network_namespace()
with create_limited_fleet(260) as fleet:
    start_reference_load(fleet, 125, rate=1500)
    threads = []
    for index in range(0 if IS_CONTROL else fleet.node_count):
        fleet.sleep_until(25 + 20 * index / fleet.node_count)
        threads.append(threading.Thread(target=fleet.restart_node, args=(index,), daemon=True))
        threads[-1].start()
    for thread in threads:
        thread.join(max(0, 80 - fleet.get_time()))
    end_s = 60 if IS_CONTROL else int(fleet.get_time() + 1)
    fleet.finish_load()
    before, after = fleet.measure_window(15, 22), fleet.measure_window(end_s, end_s + 15)
    if before.p99_ms > 4000:
        exit_with_setup_error(
            f"the fleet does not carry its load before the restarts: {format_window(before)}"
        )
    forwarded_rates = [
        fleet.sum_counter_increases(start_s, start_s + 10)["node.operations_forwarded"] / 10
        for start_s in (15, 115)
    ]
    print(
        f"before: {format_window(before)}; {115 - end_s} to {125 - end_s} s after the last "
        "restart: "
        f"{format_window(fleet.measure_window(115, 125))}"
    )
    report_result(
        after.p99_ms > max(4000, 3 * before.p99_ms),
        f"in the 15 s after the last restart: {format_window(after)}; forwarded operations per "
        "second: "
        f"{forwarded_rates[0]:.0f} before, {forwarded_rates[1]:.0f} at the end",
    )
