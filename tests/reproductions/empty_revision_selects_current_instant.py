#!/usr/bin/env python3
"""An empty `--revision`, such as an unset shell variable, silently selects the current instant
(CLI4, HTTP1).

With `--control`, the options have the revision of a listing.
"""

from _clients import IS_CONTROL, deedstore, require_committed, run_deed
from _deployment import Deployment, report_findings, send_request

with Deployment() as deployment:
    node = deployment.start_node("server-0")
    client = deedstore.Client(node["url"])
    require_committed(client.publish("events", "earlier", {"data": b"earlier\n"}))
    revision = client.get_revision("events") if IS_CONTROL else ""
    require_committed(client.publish("events", "later", {"data": b"later\n"}))
    findings = []
    for arguments in (["ls", "events"], ["scan", "events", "data"]):
        result = run_deed(
            deployment, *arguments, "--revision", revision, "--node", node["url"], text=True
        )
        if result.returncode == 0 and "later" in result.stdout:
            findings.append(
                f"`deed {arguments[0]} --revision ''` exits with 0 and shows the current parts"
            )
    status, body = send_request(
        node["url"], "GET", f"/v1/namespaces/events/parts?revision={revision}"
    )
    if status == 200 and b'"later"' in body:
        findings.append("`GET NS/parts?revision=` lists the current parts")
    report_findings(findings, "no listing with a revision option showed the current instant")
