#!/usr/bin/env python3
"""A node that was cut off from its peers for 140 s is not relieved when it becomes slow a minute
after the partition.

The control's partition lasts 60 s. Needs 1 core, and takes 250 s.
"""

import time

from _recovery import (
    IS_CONTROL,
    SMALL_PARTS,
    Fleet,
    enter_network_namespace,
    exit_with_setup_error,
    format_window,
    report_result,
)

PARTITION_S = 60 if IS_CONTROL else 140
HEALTHY_NODES = range(1, 4)

enter_network_namespace()
with Fleet(4, machine_count=4) as fleet:
    time.sleep(5)
    fleet.set_partition([0])
    time.sleep(PARTITION_S)
    fleet.set_partition([])
    time.sleep(50)
    fleet.start_load(200, 40, SMALL_PARTS | {"min_writers_per_table": 4})
    fleet.sleep_until(10)
    fleet.configure_store("faults", {"client": "server-0", "latency_multiplier": 20})
    fleet.sleep_until(38)
    health_status = fleet.send_request(fleet.get_node_address(0), "GET", "/healthz")[0]
    led_count = len(fleet.samples[-1]["statuses"][0]["led_namespaces"])
    fleet.finish_load()
    before, after = (
        fleet.measure_window(start_s, end_s, nodes=HEALTHY_NODES)
        for start_s, end_s in ((3, 9), (25, 35))
    )
    if before.p99_ms > 500 or not fleet.samples[2]["statuses"][0]["led_namespaces"]:
        exit_with_setup_error(
            f"node 0 leads no table, or the machine is too busy: {format_window(before)}"
        )
    report_result(
        health_status == 200 and after.p99_ms > 1000,
        f"after a partition of {PARTITION_S} s and 28 s of 20 times the store latency, node 0 "
        "answers /healthz "
        f"with {health_status} and leads {led_count} tables; callers of the healthy nodes: "
        f"{format_window(before)} before, {format_window(after)} at the end",
    )
