#!/usr/bin/env python3
"""A rename that waits for the deletion of its target discards that table's unpurged parts.

One client deletes a table with catalog runs. Another client renames a small table to the same name
while that deletion is running. The undo of the deletion then lacks parts, and `deed gc erase`
succeeds although their bytes remain.

With --control, the rename starts after the deletion has returned.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _catalog_helpers import insert_parts, sum_counter, undo_drop
from _collector import (
    commit_transaction,
    exit_with_setup_error,
    find_keys_with_text,
    list_parts,
    put_part,
    send_transaction,
)
from _deployment import Deployment, report_findings, wait_until
from _shards import use_store_latency

IS_CONTROL = "--control" in sys.argv
RETENTION_S, PART_COUNT, MAX_TRY_COUNT = 2, 4000, 20


def replace_table(node, table, marker):
    """Returns the id of the deletion and the deleted names, or None if the rename came first."""
    flush_count = sum_counter([node], "catalog.flushes")
    put_part(node, table, "private", {"data": marker * (1 << 16)})
    names = {"private", *insert_parts(node, table, "202701/", PART_COUNT)}
    wait_until(lambda: sum_counter([node], "catalog.flushes") > flush_count, "the flush")
    put_part(node, f"{table}_new", "part", {"data": b"new"})
    with ThreadPoolExecutor(1) as executor:
        deletion = executor.submit(
            commit_transaction, node, {"type": "delete_namespace", "namespace": table}
        )
        if IS_CONTROL:
            deletion.result()
        time.sleep(0.002)
        status, _ = send_transaction(
            node,
            {"type": "rename_namespace", "namespace": f"{table}_new", "to_namespace": table},
            timeout_ms=50_000,
        )
        return (deletion.result()["operation_id"], names) if status == 200 else None


with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    node = deployment.start_node(
        "server-0", "--gc-interval", "0.5", "--gc-retention", str(RETENTION_S)
    )
    # The first deletion of a pool also creates the namespace of the deletion markers.
    commit_transaction(node, {"type": "delete_namespace", "namespace": "temporary"})

    # The rename must request its lock while the deletion has it. Otherwise it waits for the purge.
    replacement = None
    for try_index in range(MAX_TRY_COUNT):
        table, marker = f"events_{try_index}", os.urandom(16).hex().encode()
        initial_count = sum_counter([node], "node.parts_purged")
        if result := replace_table(node, table, marker):
            replacement = (table, marker, *result)
            purged_count = sum_counter([node], "node.parts_purged") - initial_count
            print(f"{table}: {purged_count} parts were purged before the rename committed")
            if purged_count < PART_COUNT or IS_CONTROL:
                break
    if replacement is None:
        exit_with_setup_error("no rename has committed")
    table, marker, operation_id, expected_names = replacement
    time.sleep(RETENTION_S + 15)  # The former runs of the table expire.

    findings = []
    status, reply = undo_drop(node, table, operation_id, to_namespace="restored")
    if status != 200:
        findings.append(f"the undo of the deletion gets {status}: {reply['message']}")
    elif lost_names := expected_names - set(list_parts(node, "restored")):
        findings.append(
            f"the undo of the deletion succeeds without {len(lost_names)} of "
            f"{len(expected_names)} parts"
        )

    commit_transaction(node, {"type": "drop", "namespace": "restored", "permanent": True})
    result = deployment.run_command("gc", "erase", "--end-undo", "--max-duration", "100")
    print(f"deed gc erase exits with {result.returncode} {result.stderr.strip()}")
    if result.returncode == 0 and (keys := find_keys_with_text(deployment, marker)):
        findings.append(f"deed gc erase exits with 0, but {keys[0]} has the deleted bytes")
    report_findings(findings, "the undo has all parts, and the erasure deletes their bytes")
