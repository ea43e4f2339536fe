#!/usr/bin/env python3
"""While two halves of 30 nodes cannot reach each other, writes stall and store requests multiply.

Both halves reach the store. The bounds are the targets of docs/performance.md: no call above 3 s,
and 1.5 times the requests. Needs 10 cores and 5 GiB, and takes 100 s.
"""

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
with Fleet(30, machine_count=2) as fleet:
    fleet.start_load(2000, 80, SMALL_PARTS)
    fleet.sleep_until(15)
    if not IS_CONTROL:
        fleet.set_partition([0])
        fleet.sleep_until(55)
        fleet.set_partition([])
    fleet.finish_load()
    before, during, after = (
        fleet.measure_window(5, 15),
        fleet.measure_window(15, 55),
        fleet.measure_window(70, 80),
    )
    if before.p99_ms > 400:
        exit_with_setup_error(f"the machine is too busy; before the fault: {format_window(before)}")
    request_factor = fleet.count_store_requests(15, 55) / fleet.count_store_requests(5, 15)
    downloads = {sample["time_s"]: sample["store"]["downloaded_bytes"] for sample in fleet.samples}
    download_factor = (downloads[55] - downloads[15]) / 4 / (downloads[15] - downloads[5])
    print(
        f"before: {format_window(before)}; 15 to 25 s after the partition: {format_window(after)}"
    )
    report_result(
        during.max_ms > 3000 or request_factor > 1.5,
        f"in the 40 s: {format_window(during)}, slowest {during.max_ms:.0f} ms; "
        f"{request_factor:.1f} times the "
        f"store requests, {download_factor:.1f} times the downloaded bytes, "
        f"{fleet.sum_counter_increases(15, 55)['node.terms_bound']} leader changes",
    )
