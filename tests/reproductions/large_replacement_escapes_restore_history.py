#!/usr/bin/env python3
"""The undo of a drop binds parts beside their merged form after a large drop and snapshot.

A table is copied by a snapshot, and the copy merges two parts. The table loses these parts by a
drop. One transaction then replaces the table by the copy. The undo of the first drop must fail,
since a snapshot has bound parts in the table since (S175).

With --control, the replacement removes 999 parts instead of 1,000.
"""

import sys

from _collector import commit_transaction, list_parts, put_part, read_file
from _deployment import Deployment, report_findings

TABLE, COPY = "events", "events_copy"
LATER_PART_COUNT = 999 if "--control" in sys.argv else 1000

with Deployment() as deployment:
    node = deployment.start_node("server")
    source_names = ["202702/part_1", "202702/part_2"]
    for name in source_names:
        put_part(node, TABLE, name, {"data": f"row of {name}\n".encode()})
    commit_transaction(node, {"type": "snapshot", "namespace": TABLE, "to_namespace": COPY})
    merge = {"type": "concatenate", "namespace": COPY, "to_name": "202702/part_1_2"}
    commit_transaction(node, merge | {"sources": [{"name": name} for name in source_names]})

    drop = commit_transaction(node, {"type": "drop", "namespace": TABLE, "prefix": "202702/"})
    put = {"type": "put", "namespace": TABLE, "empty": True}
    commit_transaction(node, *(put | {"name": f"202701/part_{i}"} for i in range(LATER_PART_COUNT)))
    commit_transaction(
        node,
        {"type": "drop", "namespace": TABLE},
        {"type": "snapshot", "namespace": COPY, "to_namespace": TABLE},
    )

    result = deployment.run_command(
        *("restore", TABLE, "--before", drop["operation_id"], "--to", TABLE),
        *("--prefix", "202702/", "--keep-existing"),
    )
    names = sorted(list_parts(node, TABLE))
    rows = [row for name in names for row in read_file(node, TABLE, name, "data")[1].splitlines()]
    print(f"exit code {result.returncode}, parts {names}, {result.stderr.strip()[:160]}")
    findings = []
    if len(rows) != len(set(rows)):
        findings.append(f"the undo exits with {result.returncode}, and the table has rows {rows}")
    report_findings(findings, "the undo is refused, and the table has each row once")
