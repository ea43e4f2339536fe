#!/usr/bin/env python3
"""docs/access.md: if an invalid access file is TOML, each valid entry gets its new scope.

One edit renames the entry of a token, takes `write` from it, and adds another entry with a
misspelled key. After the reload, the token must not write. With --control, the name stays.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, require_setup
from _gateway_helpers import ApiClient, create_empty_put, reload_credentials, write_access_file

MONITOR_SECRET, SECRET = "monitor-secret-0123456789", "ingest-secret-0123456789"
MONITOR_ENTRY = f'[tokens.monitor]\nsecret = "{MONITOR_SECRET}"\nmonitor = true\n'
INVALID_ENTRY = '[tokens.other]\nsecret = "other-secret-0123456789"\nwirte = ["db."]\n'

with Deployment() as deployment:
    path = write_access_file(
        deployment, f'{MONITOR_ENTRY}[tokens.ingest]\nsecret = "{SECRET}"\nwrite = ["db."]\n'
    )
    node = deployment.start_node("server", "--access-file", str(path))
    client = ApiClient(node, SECRET)
    require_setup(client.send_transaction(create_empty_put("db.t", "a"))[0] == 200, "first put")
    name = "ingest" if IS_CONTROL else "retired-ingest"
    path.write_text(
        f'{MONITOR_ENTRY}[tokens.{name}]\nsecret = "{SECRET}"\nread = ["db."]\n{INVALID_ENTRY}'
    )
    reload_credentials(node, ApiClient(node, MONITOR_SECRET))
    status, _ = client.send_transaction(create_empty_put("db.t", "b"))
summary = f"a put of the token that may only read got {status}"
report_findings([summary] * (status == 200), summary)
