#!/usr/bin/env python3
"""A node that drops unloaded tables, one after another, holds all of them in memory at once.

Needs 2 cores and 5 GiB. The control resolves one part of each table instead of dropping the table.
"""

import concurrent.futures
import json
import time
from pathlib import Path

from _deployment import build_tar, generate_operation_id
from _recovery import (
    IS_CONTROL,
    Fleet,
    enter_network_namespace,
    exit_with_setup_error,
    report_result,
)

TABLE_COUNT, PARTS_PER_TABLE, ATTRIBUTE_BYTES = 800, 60, 15000
STATE_MIB = TABLE_COUNT * PARTS_PER_TABLE * ATTRIBUTE_BYTES >> 20


def commit_transaction(node_index, mutations):
    status, reply = fleet.send_request(
        fleet.get_node_address(node_index),
        "POST",
        "/v1/transactions",
        json.dumps({"mutations": mutations}),
        40,
        {"Idempotency-Key": generate_operation_id()},
    )
    assert status == 200, reply


def create_table(index):
    status, reply = fleet.send_request(
        fleet.get_node_address(index % 4),
        "PUT",
        f"/v1/namespaces/t{index}/parts/first",
        build_tar({"data": b"x"}),
        40,
        {"Idempotency-Key": generate_operation_id()},
    )
    assert status == 200, reply
    commit_transaction(
        index % 4,
        [
            {
                "type": "clone",
                "namespace": f"t{index}",
                "name": "first",
                "to_name": f"part_{part}",
                "attributes": {"statistics": f"{index}-{part}".ljust(ATTRIBUTE_BYTES, "x")},
            }
            for part in range(PARTS_PER_TABLE)
        ],
    )


def count_led_tables():
    return sum(
        len((fleet.get_node_status(index) or {"led_namespaces": [0]})["led_namespaces"])
        for index in range(4)
    )


def read_memory_mib(field_name):
    return (
        int(
            Path(f"/proc/{fleet.nodes[0].pid}/status")
            .read_text()
            .split(f"{field_name}:")[1]
            .split()[0]
        )
        >> 10
    )


enter_network_namespace()
# The short retention only shortens the idle time after which a table is unloaded.
with Fleet(
    4,
    node_options=["--gc-retention", 1, "--buffer-limit", "128MiB"],
    emulator_options=["--latency", "none"],
) as fleet:
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(create_table, range(TABLE_COUNT)))
    deadline = time.monotonic() + 100
    while count_led_tables() > 0:
        if time.monotonic() > deadline:
            exit_with_setup_error(f"{count_led_tables()} tables are still loaded after 100 s")
        time.sleep(1)
    fleet.restart_node(0)
    initial_mib, start_time = read_memory_mib("VmRSS"), time.monotonic()
    for index in range(TABLE_COUNT):
        if IS_CONTROL:
            assert (
                fleet.send_request(
                    fleet.get_node_address(0), "GET", f"/v1/namespaces/t{index}/parts/first"
                )[0]
                == 200
            )
        else:
            commit_transaction(0, [{"type": "drop", "namespace": f"t{index}"}])
    duration_s = time.monotonic() - start_time
    time.sleep(5)
    peak_mib = read_memory_mib("VmHWM")
    report_result(
        peak_mib - initial_mib > 0.75 * STATE_MIB,
        f"{TABLE_COUNT} sequential {'resolves' if IS_CONTROL else 'drops'} in {duration_s:.0f} s "
        "took the node "
        f"from {initial_mib} to {peak_mib} MiB; the tables have {STATE_MIB} MiB, under 1 MiB each",
    )
