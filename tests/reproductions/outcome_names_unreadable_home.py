#!/usr/bin/env python3
"""A wait for an operation gives a scoped token the name of a namespace that it cannot read.

An administrator renames a part from a private namespace into a shared one. A token that reads only
the shared namespace takes the operation id from the part, and waits for it there.

With --control, the private namespace sorts last, so it is not the operation's home.
"""

from pathlib import Path

from _clients import IS_CONTROL, deedstore, fail_setup, require_committed
from _deployment import Deployment, report_findings, send_request

PRIVATE_NAMESPACE = "tenant.acme" if IS_CONTROL else "customer.acme"
ACCESS_FILE = """
[tokens.admin]
secret = "admin-secret"
write = [""]

[tokens.reader]
secret = "reader-secret"
read = ["shared."]
"""

with Deployment() as deployment:
    access_path = Path(deployment.directory.name, "access.toml")
    access_path.write_text(ACCESS_FILE)
    url = deployment.start_node("db-1", "--access-file", access_path)["url"]
    admin = deedstore.Client(url, token="admin-secret")
    reader = deedstore.Client(url, token="reader-secret")
    require_committed(admin.publish(PRIVATE_NAMESPACE, "part", {"data": b"rows"}))
    rename = deedstore.Rename(PRIVATE_NAMESPACE, "part", "part", to_namespace="shared.events")
    require_committed(admin.commit([rename]))
    if list(reader.list_namespaces()) != ["shared.events"]:
        fail_setup("the scoped token lists other namespaces than shared.events")
    operation_id = reader.resolve("shared.events", "part").operation_id
    status, body = send_request(
        url,
        "GET",
        f"/v1/namespaces/shared.events/operations/{operation_id}?timeout_ms=2000",
        headers={"Authorization": "Bearer reader-secret"},
    )
    report_findings(
        [f"the outcome names an unreadable namespace: {body.decode()}"]
        * (PRIVATE_NAMESPACE.encode() in body),
        f"the reply with status {status} omits the unreadable namespace",
    )
