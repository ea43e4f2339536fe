"""One process of duckdb_workload.py. It prints each statement before and after its execution."""

import json
import os
import random
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from duckdb_connection import connect_database, duckdb


def print_record(**fields: object) -> None:
    os.write(sys.stdout.fileno(), json.dumps(fields).encode() + b"\n")


def execute_write(cursor: Any, sql: str, expected_row_count: int) -> tuple[bool, str]:
    """Returns whether the statement has committed, and the class of its error if it had one."""
    try:
        (row_count,) = cursor.execute(sql).fetchone()
        assert row_count == expected_row_count, f"{sql} changed {row_count} rows"
        return True, ""
    except duckdb.Error as error:
        error_class = re.search(r"deed_(\w+):", str(error))
        if not error_class:
            raise
        call = re.search(r"deed_wait(\(.*?\))", str(error))
        outcome = "unresolved" if call else "refused"
        while call and outcome == "unresolved":
            outcome, _ = cursor.execute(f"FROM deed_abort{call[1]}").fetchone()
        return outcome == "committed", error_class[1]


def check_batch(cursor: Any, batch_id: int, state: int | None, row_count: int) -> None:
    query = f"SELECT state, count(*) FROM db.events WHERE batch_id = {batch_id} GROUP BY ALL"
    try:
        rows = cursor.execute(query).fetchall()
    except duckdb.IOException as error:
        if not re.search("deed_(unavailable|overloaded|expired)", str(error)):
            raise
        return
    expected_rows = [] if state is None else [(state, row_count)]
    assert rows == expected_rows, f"batch {batch_id} has {rows}, expected {expected_rows}"


def write_batches(cursor: Any, first_batch_id: int, settings: dict[str, Any]) -> None:
    """Only this connection changes its batches, so it knows the state of each."""
    random_source = random.Random(first_batch_id)
    row_count = settings["row_count"]
    states: dict[int, int] = {}
    next_batch_id = first_batch_id
    while time.monotonic() < settings["end_time"]:
        state: int | None
        if states and random_source.random() < settings["change_fraction"]:
            batch_id = random_source.choice(list(states))
            state = random_source.choice([None, states[batch_id] + 1])
            sql = "UPDATE db.events SET state = state + 1" if state else "DELETE FROM db.events"
            sql += f" WHERE batch_id = {batch_id}"
        else:
            batch_id, state = next_batch_id, 0
            next_batch_id += 1
            sql = f"INSERT INTO db.events SELECT {batch_id}, range, 0 FROM range({row_count})"
        print_record(batch_id=batch_id, state=state)
        start_time = time.monotonic()
        is_committed, error = execute_write(cursor, sql, row_count)
        print_record(
            batch_id=batch_id,
            state=state,
            verb=sql.split()[0].lower(),
            is_committed=is_committed,
            error=error,
            latency_ms=(time.monotonic() - start_time) * 1000,
        )
        if is_committed and state is None:
            del states[batch_id]
        elif is_committed and state is not None:
            states[batch_id] = state
        if random_source.random() < settings["change_fraction"]:
            check_batch(cursor, batch_id, states.get(batch_id), row_count)


def main() -> None:
    settings = json.loads(sys.argv[1])
    with connect_database() as connection:
        connection.execute(settings["attach_sql"])
        print_record(is_ready=True)
        settings["end_time"] = float(input())
        with ThreadPoolExecutor(settings["connection_count"]) as executor:
            futures = []
            for index in range(settings["connection_count"]):
                batch_id = (settings["process_index"] * 10_000 + index) * 10**9
                futures.append(
                    executor.submit(write_batches, connection.cursor(), batch_id, settings)
                )
            for future in futures:
                future.result()


if __name__ == "__main__":
    main()
