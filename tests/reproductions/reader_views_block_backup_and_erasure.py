#!/usr/bin/env python3
"""A token without `write` cannot make a backup or the views of a writer fail (K30).

The token opens views of one table with the greatest lease, and releases none, as a client with a
leak would. With --control, it opens only 100. The script also prints the result of an erasure, for
which the manual documents --end-views.
"""

from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL
from _gateway_helpers import ApiClient, write_access_file

ACCESS_FILE = """
[tokens.admin]
secret = "admin-secret"
write = [""]

[tokens.reports]
secret = "reports-secret"
read-names = ["events"]
"""
VIEW_PATH = "/v1/namespaces/events/views"
VIEW_COUNT = 100 if IS_CONTROL else 10_000

with Deployment() as deployment:
    node = deployment.start_node(
        "server", "--access-file", write_access_file(deployment, ACCESS_FILE)
    )
    admin, reader = ApiClient(node, "admin-secret"), ApiClient(node, "reports-secret")
    admin.publish_part("events", "all_1_1_0")

    def open_view(_):
        return reader.send_request("POST", VIEW_PATH, lease_ms=86_400_000)[0] == 200

    with ThreadPoolExecutor(8) as executor:
        print(f"the reader has opened {sum(executor.map(open_view, range(VIEW_COUNT)))} views")
    view_status, view = admin.send_request("POST", VIEW_PATH)
    if view_status == 200:
        admin.send_request("DELETE", f"{VIEW_PATH}/{view['view_id']}")
    backup = deployment.run_command(
        "backup", "--to", "s3://deed/backup", "--to-endpoint", deployment.endpoint
    )
    print(f"deed backup: exit code {backup.returncode}: {backup.stderr[-300:]}")
    erasure = deployment.run_command("gc", "erase")
    print(f"deed gc erase: exit code {erasure.returncode}: {erasure.stderr[-300:]}")
findings = []
if view_status != 200:
    findings.append(f"the view of a token with write gets {view_status}")
if backup.returncode != 0:
    findings.append(f"deed backup exits with {backup.returncode}: {backup.stderr.strip()[-120:]}")
report_findings(findings, "the writer's view and the backup have succeeded")
