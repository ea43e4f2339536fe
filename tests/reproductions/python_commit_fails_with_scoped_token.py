#!/usr/bin/env python3
"""The Python client cannot stage or commit files with a token that is limited to a prefix (SEC3,
SEC4).

With `--control`, the token may write every namespace.
"""

from pathlib import Path

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings

with Deployment() as deployment:
    access_path = Path(deployment.directory.name, "access.toml")
    access_path.write_text(
        f'[tokens.ingest]\nsecret = "ingest-secret"\nwrite = ["{"" if IS_CONTROL else "db1."}"]\n'
    )
    node = deployment.start_node("server-0", "--access-file", access_path)
    client = deedstore.Client(node["url"], token="ingest-secret")
    for name in ("all_1_1_0", "all_2_2_0"):
        require_committed(client.publish("db1.events", name, {"data": name.encode()}))
    transactions = {
        "a derived clone": [
            deedstore.Clone("db1.events", "all_1_1_0", "all_1_1_0_2", files={"index": b"1"})
        ],
        "a merge": [
            deedstore.Remove("db1.events", "all_1_1_0"),
            deedstore.Remove("db1.events", "all_2_2_0"),
            deedstore.Put("db1.events", "all_1_2_1", {"data": b"merged"}),
        ],
    }
    findings = []
    for description, mutations in transactions.items():
        try:
            require_committed(client.commit(mutations))
        except deedstore.PermissionDeniedError as error:
            findings.append(f"{description} within the token's prefix raises {error}")
    report_findings(findings, "both transactions within the token's prefix are committed")
