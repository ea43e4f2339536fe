#!/usr/bin/env python3
"""A store that answers 3% of all requests with SlowDown, whatever their rate, makes the nodes
reject reads.

The control fails the same 3% with 500 or 503 instead. Needs 2 cores and 2 GiB, and takes 130 s.
"""

from _recovery import (
    IS_CONTROL,
    SMALL_PARTS,
    Fleet,
    enter_network_namespace,
    format_window,
    report_result,
)

enter_network_namespace()
with Fleet(3) as fleet:
    fleet.start_load(400, 120, SMALL_PARTS | {"read_back_fraction": 1})
    fleet.sleep_until(10)
    fleet.configure_store(
        "faults",
        {"read_error": 0.03, "error_before_apply": 0.03} if IS_CONTROL else {"throttle": 0.03},
    )
    fleet.sleep_until(115)
    metrics = fleet.send_request(fleet.get_node_address(0), "GET", "/metrics")[1].decode()
    print(
        *(line for line in metrics.splitlines() if line.startswith("deed_store_request_limit")),
        sep="\n",
    )
    fleet.finish_load()
    failed_read_count = fleet.sum_timeline("failed_read_count", 100, 120)
    report_result(
        failed_read_count > 20,
        f"{failed_read_count} tries of reads failed in the last 20 s; store requests per second: "
        f"{fleet.count_store_requests(0, 10):.0f} before, "
        f"{fleet.count_store_requests(100, 115):.0f} at the end; "
        "resolve p99: "
        f"{fleet.measure_window(0, 10, 'resolves').p99_ms:.0f} ms before, "
        f"{fleet.measure_window(100, 120, 'resolves').p99_ms:.0f} ms at the end; "
        f"{format_window(fleet.measure_window(100, 120))}",
    )
