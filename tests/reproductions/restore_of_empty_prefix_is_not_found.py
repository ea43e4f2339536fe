#!/usr/bin/env python3
"""VIEW4: a restore whose prefix selects no part gets 404, although 0.4.0 answers it with 200."""

import json

from _deployment import Deployment, publish_part, report_findings, send_request

with Deployment() as deployment:
    node = deployment.start_node("db-1")
    publish_part(node, "events", "a/1", b"1")
    listing = json.loads(send_request(node["url"], "GET", "/v1/namespaces/events/parts")[1])
    body = json.dumps({"revision": listing["revision"], "prefix": "b/", "to_namespace": "copy"})
    status, _ = send_request(node["url"], "POST", "/v1/namespaces/events/restores", body)
report_findings([f"the restore got {status}"] * (status != 200), "the restore got 200")
