#!/usr/bin/env python3
"""docs/duckdb.md, Transactions: a COMMIT fails if an error has aborted its transaction.

The first INSERT of a transaction fails before its execution: with a literal of the wrong type, and
with `deed_unavailable` in a store outage. With --control, a valid INSERT precedes it.
"""

import json

from _deployment import Deployment, report_findings, send_request
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment, "TIMEOUT '3s'")
    process.run_sql("CREATE TABLE visits (id INT); CREATE TABLE pages (id INT)")
    for value, fault_rule in (("'text'", {}), ("1", {"throttle": 1})):
        process.run_sql("BEGIN")
        if IS_CONTROL:
            process.run_sql("INSERT INTO pages VALUES (0)")
        send_request(deployment.endpoint, "PUT", "/_emulator/faults", json.dumps(fault_rule))
        error = process.try_sql(f"INSERT INTO visits VALUES ({value})")
        send_request(deployment.endpoint, "PUT", "/_emulator/faults", "{}")
        if "aborted" not in process.try_sql("INSERT INTO visits VALUES (2)"):
            exit_with_setup_error(f"the transaction was not aborted by {error}")
        if not isinstance(process.try_sql("COMMIT"), str):
            findings.append(f"COMMIT succeeded without any row after {error!r}")
report_findings(findings, "the COMMIT of each aborted transaction failed")
