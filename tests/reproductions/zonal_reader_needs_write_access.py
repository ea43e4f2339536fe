#!/usr/bin/env python3
"""SEC9: a read-only command needs no write access to the zonal buckets.

A leader commits a part in the zonal buckets, and is killed before its copy in the standard bucket.
`deed cat` reads it through a proxy that cannot reach the third bucket, and that answers each write
with 403. With --control, the proxy forwards the writes.
"""

from _assumptions import StoreProxy
from _deployment import publish_part, report_findings
from _log import IS_CONTROL, ZONAL_BUCKETS, LogDeployment, kill_node, require_setup
from _losses_helpers import get_bucket

ACCESS_DENIED = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
CONTENT = b"acknowledged content"


class LeaderProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if CONTENT in body and get_bucket(target) not in ZONAL_BUCKETS:
            return None
        return self.forward_request(method, target, headers, body)


class ReaderProxy(StoreProxy):
    denied_write_count = 0

    def handle_exchange(self, method, target, headers, body):
        bucket = get_bucket(target)
        if bucket == ZONAL_BUCKETS[2]:
            return None
        if method != "GET" and not IS_CONTROL:
            self.denied_write_count += bucket in ZONAL_BUCKETS
            return 403, [], ACCESS_DENIED
        return self.forward_request(method, target, headers, body)


with LogDeployment() as deployment:
    kill_node(deployment.start_node("creator"))
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    proxy = ReaderProxy(deployment.endpoint)
    deployment.endpoint = LeaderProxy(deployment.endpoint).url
    leader = deployment.start_node("leader", "--no-gc")
    for name, content in (("first", b"data"), ("second", CONTENT)):
        require_setup(publish_part(leader, "table", name, content)[0] == 200, "a publish failed")
    kill_node(leader)
    deployment.endpoint = proxy.url
    exit_code, output = deployment.run_bounded_command(
        "cat", "table", "second", "data", "--timeout", "5"
    )
summary = f"deed cat exited with {exit_code} after {proxy.denied_write_count} denied zonal writes"
require_setup(exit_code == 0 or proxy.denied_write_count > 0, f"{summary}: {output}")
report_findings([f"{summary}: {output[-200:]}"] * (exit_code != 0), summary)
