#!/usr/bin/env python3
"""DUCK3: `deed_expired` means that the transaction ran longer than `GC_RETENTION`, and raising
that option avoids it.

A writer has a `GC_RETENTION` of 2 s, in place of the default of 8 minutes. A READ_ONLY and a
TRANSIENT process have one of an hour. Each reads a table in a transaction, and reads it again 15 s
after the writer has merged it. An ATTACH that refuses the option is correct too. With --control,
the readers are attached without READ_ONLY or TRANSIENT.
"""

import time

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, SqlError

DELAY_S = 15
QUERY = "SELECT sum(id) FROM events"

findings = []
with Deployment() as deployment:
    writer = DuckdbProcess(
        deployment, "GC_RETENTION '2s'", "GC_INTERVAL '1s'", "BACKGROUND_MERGES false"
    )
    writer.run_sql("CREATE TABLE events (id INT)")
    for row_id in range(10):
        writer.run_sql(f"INSERT INTO events VALUES ({row_id})")
    readers = {}
    for option in ("READ_ONLY", "TRANSIENT true"):
        try:
            readers[option] = DuckdbProcess(
                deployment, "GC_RETENTION '1h'", *([] if IS_CONTROL else [option])
            )
        except SqlError as error:
            if "deed settings set" not in str(error):
                raise
    time.sleep(5)
    for reader in readers.values():
        # The bounds exclude all parts, so this selects the revision and fills no cache.
        reader.run_sql(f"BEGIN; {QUERY} WHERE id < 0")
    writer.run_sql("CHECKPOINT db")
    time.sleep(DELAY_S)
    for option, reader in readers.items():
        if (result := reader.try_sql(QUERY)) != [[45]]:
            findings.append(
                f"with {option} and GC_RETENTION '1h', a transaction of {DELAY_S} s got "
                f"{result!r:.24}"
            )
report_findings(findings, "no transaction expired before its GC_RETENTION")
