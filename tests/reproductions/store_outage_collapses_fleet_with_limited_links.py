#!/usr/bin/env python3
"""After the store has answered nothing for 30 s, a fleet with 180 Mbit/s per machine no longer
carries its load.

Needs 14 cores and 12 GiB, and takes 200 s.
"""

from _recovery import (
    IS_CONTROL,
    create_limited_fleet,
    enter_network_namespace,
    report_collapse,
    start_reference_load,
)

enter_network_namespace()
with create_limited_fleet(180) as fleet:
    start_reference_load(fleet, 150)
    if not IS_CONTROL:
        fleet.sleep_until(30)
        fleet.configure_store(
            "faults", {"drop_reply": 1, "methods": ["PUT", "GET", "HEAD", "LIST", "DELETE"]}
        )
        fleet.sleep_until(60)
        fleet.configure_store("faults", {})
    fleet.sleep_until(92)
    seal_count = fleet.sum_counter_increases(30, 90)["node.logs_opened"]
    print(f"logs of running nodes that were sealed up to 30 s after the outage: {seal_count}")
    report_collapse(fleet, "the outage", 60)
