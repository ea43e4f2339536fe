#!/usr/bin/env python3
"""B1 (K8): a commit survives a zonal bucket that loses single objects while it keeps serving.

The leader's write of a segment to the third bucket fails. The leader is killed after the commit,
and the first bucket loses that segment. With --control, it keeps the segment.
"""

import re
from urllib.parse import unquote

from _assumptions import StoreProxy
from _deployment import STORE_CREDENTIALS, publish_part, read_part, report_findings
from _log import (
    IS_CONTROL,
    ZONAL_BUCKETS,
    LogDeployment,
    kill_node,
    require_setup,
    send_directory_request,
)
from _losses_helpers import get_bucket, start_isolated_node

DAMAGED_BUCKET, _, SKIPPED_BUCKET = ZONAL_BUCKETS
CONTENT = b"acknowledged content"


class LeaderProxy(StoreProxy):
    segment_path = None

    def handle_exchange(self, method, target, headers, body):
        if CONTENT in body and get_bucket(target) == SKIPPED_BUCKET:
            return None
        if CONTENT in body and get_bucket(target) == DAMAGED_BUCKET:
            self.segment_path = unquote(target)
        return self.forward_request(method, target, headers, body)


def delete_zonal_object(endpoint, path):
    _, reply = send_directory_request(
        endpoint, (*STORE_CREDENTIALS, None), "GET", f"/{DAMAGED_BUCKET}", {"session": ""}
    )
    session = [
        re.search(f"<{name}>(.*?)</{name}>", reply.decode())[1]
        for name in ("AccessKeyId", "SecretAccessKey", "SessionToken")
    ]
    status, _ = send_directory_request(endpoint, session, "DELETE", path)
    require_setup(status == 204, f"the deletion of {path} got {status}")


with LogDeployment() as deployment:
    kill_node(deployment.start_node("creator"))
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    proxy = LeaderProxy(deployment.endpoint)
    leader = start_isolated_node(deployment, "leader", proxy.url)
    require_setup(publish_part(leader, "table", "first", b"data")[0] == 200, "a publish failed")
    status, outcome = publish_part(leader, "table", "second", CONTENT)
    kill_node(leader)
    require_setup(status == 200 and proxy.segment_path, f"the publish got {status}: {outcome}")
    if not IS_CONTROL:
        delete_zonal_object(deployment.endpoint, proxy.segment_path)
    successor = deployment.start_node("successor", "--no-gc")
    publish_part(successor, "table", "third", b"data")
    status, content = read_part(successor, "table", "second")
report_findings(
    [f"the acknowledged part got {status}"] * ((status, content) != (200, CONTENT)),
    "the acknowledged part is readable",
)
