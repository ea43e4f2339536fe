#!/usr/bin/env python3
"""docs/duckdb.md, Transactions: a transaction reads the rows of all its tables at one instant.

Two processes lead one table each. The first, whose log writes are slow, inserts a row into both
tables in one transaction. The second has logged its intent, and then gets 503 for its log writes
for 7 s. READ_ONLY processes compare the row counts of both tables: several in single statements,
and one in two statements of a transaction. The counts are equal in each committed state, and an
error is a correct answer too. With --control, the store answers no 503.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings, send_request, wait_until
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

COMMIT_COUNT = 3
OUTAGE_S = 7
# With more than 64 tables, the first statement of a transaction observes only its own tables.
OTHER_TABLE_COUNT = 63
INSERT_SQL = "BEGIN; INSERT INTO credits VALUES (1); INSERT INTO debits VALUES (1); COMMIT"
CREDITS_QUERY = "SELECT count(*) FROM credits"
DEBITS_QUERY = "SELECT count(*) FROM debits"
LOG_WRITES = {"key_prefix": "pool/logs/", "methods": ["PUT"]}
LATENCY_RULE = LOG_WRITES | {"client": "writer", "latency_multiplier": 150}
OUTAGE_RULE = LOG_WRITES | {"client": "participant", "throttle": 1}


def set_faults(deployment, *rules):
    status, body = send_request(deployment.endpoint, "PUT", "/_emulator/faults", json.dumps(rules))
    if status not in (200, 204):
        exit_with_setup_error(f"the emulator refused the fault rules: {body}")


def start_process(deployment, client, option):
    deployment.environment["AWS_ACCESS_KEY_ID"] = f"deed-access-key.{client}"
    return DuckdbProcess(deployment, option)


def compare_in_statements(reader, deadline):
    while time.monotonic() < deadline:
        result = reader.try_sql(f"SELECT ({CREDITS_QUERY}), ({DEBITS_QUERY})")
        if not isinstance(result, str) and result[0][0] != result[0][1]:
            return [f"one statement counted {result[0][0]} credits and {result[0][1]} debits"]
    return []


def compare_beside_commit(deployment, writer, statement_readers):
    reader, observer = (start_process(deployment, "reader", "READ_ONLY") for _ in range(2))
    debits = reader.run_sql(f"BEGIN; {DEBITS_QUERY}")
    set_faults(deployment, LATENCY_RULE)
    deadline = time.monotonic() + OUTAGE_S
    with ThreadPoolExecutor(len(statement_readers)) as executor:
        searches = [executor.submit(compare_in_statements, r, deadline) for r in statement_readers]
        writer.send_sql(INSERT_SQL)
        time.sleep(0.3)
        if not IS_CONTROL:
            set_faults(deployment, LATENCY_RULE, OUTAGE_RULE)
        wait_until(lambda: observer.run_sql(CREDITS_QUERY) != debits, "the decision", 20)
        credits = reader.try_sql(CREDITS_QUERY)
        findings = [finding for search in searches for finding in search.result()]
    set_faults(deployment, LATENCY_RULE)
    writer.read_reply()
    if not isinstance(credits, str) and credits != debits:
        findings.append(f"a transaction counted {credits[0][0]} credits and {debits[0][0]} debits")
    return findings


with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "express"]
    )["endpoint"]
    writer = start_process(deployment, "writer", "BACKGROUND_MERGES false")
    participant = start_process(deployment, "participant", "BACKGROUND_MERGES false")
    writer.run_sql("CREATE TABLE credits (id INT)")
    participant.run_sql("CREATE TABLE debits (id INT)")
    for index in range(OTHER_TABLE_COUNT):
        writer.run_sql(f"CREATE TABLE other_{index} (id INT)")
    statement_readers = [start_process(deployment, "reader", "READ_ONLY") for _ in range(5)]
    findings = []
    for _ in range(COMMIT_COUNT):
        findings = findings or compare_beside_commit(deployment, writer, statement_readers)
report_findings(findings, f"the counts were equal beside {COMMIT_COUNT} commits")
