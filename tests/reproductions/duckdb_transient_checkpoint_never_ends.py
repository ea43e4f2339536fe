#!/usr/bin/env python3
"""DUCK8: CHECKPOINT merges all tables, also in a TRANSIENT process beside a running server.

Two pools have one server each. In the first, a TRANSIENT process is killed in a transaction with an
UPDATE, and the next one inserts a row. In the second, a TRANSIENT process renames a table after a
DELETE that matches no row. Both then run CHECKPOINT. With --control, the first process rolls back
before it is killed, and the DELETE is left out.
"""

import time

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, SqlError

TIMEOUT_S = 100  # A merge lock has a TTL of 9 s.
OPTIONS = ("TRANSIENT true", "BACKGROUND_MERGES false")


def create_table(deployment, prefix):
    deployment.start_node("server", prefix=prefix)
    process = DuckdbProcess(deployment, *OPTIONS, prefix=prefix)
    process.run_sql("CREATE TABLE events (id INT)")
    for row_id in range(10):
        process.run_sql(f"INSERT INTO events VALUES ({row_id})")
    return process


findings = []
with Deployment() as deployment:
    killed_process = create_table(deployment, "kill")
    killed_process.run_sql("BEGIN; UPDATE events SET id = -1 WHERE id = 0")
    if IS_CONTROL:
        killed_process.run_sql("ROLLBACK")
    killed_process.process.kill()
    next_process = DuckdbProcess(deployment, *OPTIONS, prefix="kill")
    next_process.run_sql("INSERT INTO events VALUES (10)")

    renaming_process = create_table(deployment, "rename")
    delete_sql = "" if IS_CONTROL else "DELETE FROM events WHERE id IS NULL;"
    if isinstance(
        renaming_process.try_sql(f"BEGIN; {delete_sql} ALTER TABLE events RENAME TO old; COMMIT"),
        str,
    ):
        renaming_process.try_sql("ROLLBACK")

    cases = [("kill", "main.events", next_process), ("rename", "main.old", renaming_process)]
    for _, _, process in cases:
        process.send_sql("CHECKPOINT db")
    deadline = time.monotonic() + TIMEOUT_S
    for prefix, namespace, process in cases:
        try:
            process.read_reply(max(0, deadline - time.monotonic()))
        except SqlError as error:
            print(f"after the {prefix}, CHECKPOINT failed with {error}")
        except TimeoutError:
            listing = deployment.run_command(
                "ls", namespace, "--prefix", "merge/pause/", prefix=prefix
            )
            findings.append(
                f"after the {prefix}, CHECKPOINT did not return within {TIMEOUT_S} s, and "
                f"{namespace} still has {len(listing.stdout.splitlines())} expired pause"
            )
report_findings(findings, "both CHECKPOINT statements returned")
