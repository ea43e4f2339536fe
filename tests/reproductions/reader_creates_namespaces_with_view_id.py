#!/usr/bin/env python3
"""A token without `write` creates no namespace and no shard.

The token renews and releases view ids that do not exist, in namespaces that were never written.
The last four bytes of an id are its range of shards. With --control, it sends the openings of views
instead.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL
from _gateway_helpers import ApiClient, write_access_file

ACCESS_FILE = """
[tokens.admin]
secret = "admin-secret"
write = [""]

[tokens.reports]
secret = "reports-secret"
read = ["db."]
"""
VIEW_ID_OF_ONE_SHARD = "00" * 12 + "00000000"
VIEW_ID_OF_256_SHARDS = "00" * 12 + "00010100"

with Deployment() as deployment:
    node = deployment.start_node(
        "server", "--access-file", write_access_file(deployment, ACCESS_FILE)
    )
    admin, reader = ApiClient(node, "admin-secret"), ApiClient(node, "reports-secret")
    admin.publish_part("db.events", "all_1_1_0")
    for method, namespace, view_id in (
        ("POST", "db.renewed", VIEW_ID_OF_ONE_SHARD),
        ("DELETE", "db.released", VIEW_ID_OF_ONE_SHARD),
        *(("DELETE", f"db.absent_{index}", VIEW_ID_OF_256_SHARDS) for index in range(10)),
    ):
        path = f"/v1/namespaces/{namespace}/views"
        request = ("POST", path) if IS_CONTROL else (method, f"{path}/{view_id}")
        print(*request, reader.send_request(*request)[0])
    created_names = sorted(set(admin.list_namespaces()) - {"db.events"})
    led_shard_count = len(admin.get_json("/v1/status")["led_namespaces"])
    object_count = len(deployment.list_keys("pool/"))
findings = []
if created_names:
    findings.append(f"a read-only token has created the namespaces {created_names}")
if led_shard_count > 20:
    findings.append(
        f"after its 12 requests, the node leads {led_shard_count} shards, and the pool of one part "
        f"has {object_count} objects"
    )
report_findings(findings, f"no namespace was created, and the node leads {led_shard_count} shards")
