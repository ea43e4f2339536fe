#!/usr/bin/env python3
"""A token without `write` has at most 10,000 views on one leader, also after a restart.

The token opens 10,000 views of one table. The node is killed and started again, the token opens
views of another table. With --control, the node is not restarted.
"""

from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, require_setup
from _gateway_helpers import ApiClient, write_access_file

ACCESS_FILE = """
[tokens.admin]
secret = "admin-secret"
write = [""]

[tokens.reports]
secret = "reports-secret"
read-names = ["first", "second"]
"""
MAX_VIEW_COUNT = 10_000


def open_views(node, namespace, count):
    """Returns the number of views that were opened."""
    reader, path = ApiClient(node, "reports-secret"), f"/v1/namespaces/{namespace}/views"

    def open_view(_):
        return reader.send_request("POST", path, lease_ms=86_400_000)[0] == 200

    with ThreadPoolExecutor(8) as executor:
        return sum(executor.map(open_view, range(count)))


with Deployment() as deployment:
    options = ("--access-file", write_access_file(deployment, ACCESS_FILE))
    node = deployment.start_node("server", *options)
    for name in ("first", "second"):
        ApiClient(node, "admin-secret").publish_part(name, "all_1_1_0")
    require_setup(open_views(node, "first", MAX_VIEW_COUNT) == MAX_VIEW_COUNT, "the first views")
    if not IS_CONTROL:
        node["process"].kill()
        node["process"].wait()
        node = deployment.start_node("server", *options)
    excess_count = open_views(node, "second", 100)
    ApiClient(node, "admin-secret").publish_part("first", "all_2_2_0")
    require_setup(open_views(node, "second", 1) == 0, "the limit once both tables are loaded")
findings = [f"the token has {excess_count} views beyond its limit"] if excess_count else []
report_findings(findings, "the token has opened no view beyond its limit")
