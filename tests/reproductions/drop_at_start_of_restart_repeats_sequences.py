#!/usr/bin/env python3
"""SEQ1: a restore with `restart` adds an offset beside an unfinished one of another table.

An insert and the drop of a partition commit just after the restore of `other` has begun. That drop
is undone between two of its requests. With --control, the insert and the drop precede the restore.
"""

import collections
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, fail_setup, use_store_latency


def commit_puts(connection, namespace, prefix, part_count):
    put = {"type": "put", "namespace": namespace, "empty": True}
    connection.commit_transaction([put | {"name": f"{prefix}{i}"} for i in range(part_count)])


def send_restore(connection, source, target, body, key, timeout_ms=30000):
    for _ in range(20):
        status, reply = connection.send_json(
            "POST",
            f"/v1/namespaces/{source}/restores",
            json.dumps(body | {"to_namespace": target, "keep_existing": True}),
            {"Idempotency-Key": key},
            timeout_ms=timeout_ms,
        )
        if status in (200, 412):
            return reply
    return fail_setup(f"the restore of {source} got status {status}, {reply}")


def find_repeated_sequences(delay_ms):
    connection, target = Connection(node), f"events{delay_ms}"
    commit_puts(connection, target, "dropped_", 4)

    def insert_and_drop():
        time.sleep(delay_ms / 1000)
        writer = Connection(node)
        commit_puts(writer, target, "inserted_", 1)
        return writer.commit_transaction(
            [{"type": "drop", "namespace": target, "prefix": "dropped_"}]
        )

    key = generate_operation_id()
    with ThreadPoolExecutor(1) as writer_executor:
        drop = writer_executor.submit(insert_and_drop)
        if "--control" in sys.argv:
            drop.result()
        reply = send_restore(connection, "other", target, state | {"restart": True}, key, 4000)
    undo = {"before": drop.result()["operation_id"], "prefix": "dropped_", "restart": True}
    send_restore(connection, target, target, undo, generate_operation_id())
    while reply.get("truncated"):
        body = state | {"start_after": reply["next_start_after"]}
        reply = send_restore(connection, "other", target, body, key)
    parts = connection.list_page(target, limit=10000)["parts"]
    counts = collections.Counter(part["sequence"] for part in parts)
    return sorted(sequence for sequence, count in counts.items() if count > 1)


with Deployment() as deployment, ThreadPoolExecutor(8) as executor:
    use_store_latency(deployment, "s3")
    node = deployment.start_node("server")
    setup_connection = Connection(node)
    commit_puts(setup_connection, "other", "last_", 4)  # The last page has the lowest sequences.
    setup_connection.commit_transaction(  # The other parts share no sequence with the target's.
        [{"type": "put", "namespace": "other", "name": "gap", "empty": True, "sequence": 10**6}]
    )
    commit_puts(setup_connection, "other", "first_", 4000)
    state = {"revision": setup_connection.list_page("other")["revision"]}
    delays_ms = range(0, 800, 100)
    results = dict(zip(delays_ms, executor.map(find_repeated_sequences, delays_ms), strict=True))
report_findings(
    [
        f"a delay of {delay} ms repeats {repeated}"
        for delay, repeated in results.items()
        if repeated
    ],
    "all sequences are unique",
)
