#!/usr/bin/env python3
"""docs/access.md: if an invalid access file is TOML, each valid entry gets its new scope.

One edit rotates a token: its name gets a new secret, and its old secret moves to an entry that may
only read. The edit also adds an entry with a misspelled key. After the reload, the old secret must
not write. With --control, the file has no invalid entry.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, require_setup
from _gateway_helpers import ApiClient, create_empty_put, reload_credentials, write_access_file

MONITOR_SECRET, SECRET = "monitor-secret-0123456789", "ingest-secret-0123456789"
MONITOR_ENTRY = f'[tokens.monitor]\nsecret = "{MONITOR_SECRET}"\nmonitor = true\n'
NEW_ENTRY = '[tokens.ingest]\nsecret = "new-secret-0123456789"\nwrite = ["db."]\n'
INVALID_ENTRY = '[tokens.other]\nsecret = "other-secret-0123456789"\nwirte = ["db."]\n'

with Deployment() as deployment:
    path = write_access_file(
        deployment, f'{MONITOR_ENTRY}[tokens.ingest]\nsecret = "{SECRET}"\nwrite = ["db."]\n'
    )
    node = deployment.start_node("server", "--access-file", str(path))
    client = ApiClient(node, SECRET)
    require_setup(client.send_transaction(create_empty_put("db.t", "a"))[0] == 200, "first put")
    old_entry = f'[tokens.ingest-old]\nsecret = "{SECRET}"\nread = ["db."]\n'
    path.write_text(MONITOR_ENTRY + NEW_ENTRY + old_entry + ("" if IS_CONTROL else INVALID_ENTRY))
    reload_credentials(node, ApiClient(node, MONITOR_SECRET))
    status, _ = client.send_transaction(create_empty_put("db.t", "b"))
summary = f"a put of the token that may only read got {status}"
report_findings([summary] * (status == 200), summary)
