#!/usr/bin/env python3
"""`Client.resolve_parts` fails for the listing of a table with wide parts (docs/feed.md: "any
number of names").

With `--control`, each part has 10 files instead of 200.
"""

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings

PART_COUNT = 3000
COLUMN_COUNT = 5 if IS_CONTROL else 100

with Deployment() as deployment:
    client = deedstore.Client(deployment.start_node("server-0")["url"])
    files = {
        f"column_{index:03}.{suffix}": b"%d" % index
        for index in range(COLUMN_COUNT)
        for suffix in ("bin", "mrk")
    }
    require_committed(client.publish("events", "all_0", files))
    require_committed(
        client.commit(
            deedstore.Clone("events", "all_0", f"all_{index}") for index in range(1, PART_COUNT)
        )
    )
    listed_parts = list(client.list_parts("events"))
    try:
        parts = client.resolve_parts("events", listed_parts)
        findings = (
            []
            if [part.name for part in parts] == [part.name for part in listed_parts]
            else ["wrong parts"]
        )
    except deedstore.DeedError as error:
        findings = [
            f"resolve_parts of {PART_COUNT} listed parts with {len(files)} files each raises "
            f"{error}"
        ]
    report_findings(findings, f"resolve_parts returned all {PART_COUNT} parts")
