#!/usr/bin/python3
"""The first node of a pool starts on Ceph RGW whose OSD takes 3 ms for each operation, as a disk or
a replica would.

No request or reply is changed. --delay=SECONDS sets that latency, and 0 leaves the OSD of
tests/ceph as it is. With --control, a proxy turns the 500 that RGW sends to the losers of a racing
overwrite into a 412.
"""

from _assumptions import IS_CONTROL, StoreDeployment, StoreProxy, get_option, require_setup
from _deployment import publish_part, report_findings

START_COUNT = 2


class TranslatingProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        status, reply_headers, content = self.forward_request(method, target, headers, body)
        if status == 500 and "if-match" in headers:
            return 412, reply_headers, content.replace(b"UnknownError", b"PreconditionFailed")
        return status, reply_headers, content


with StoreDeployment("ceph", float(get_option("--delay", "0.003"))) as deployment:
    if IS_CONTROL:
        deployment.endpoint = TranslatingProxy(deployment.endpoint).url
    errors = []
    for index in range(START_COUNT):
        try:
            node = deployment.start_node("server-a", prefix=f"pool-{index}")
        except ChildProcessError as error:
            errors.append(str(error).strip().splitlines()[-1])
            continue
        require_setup(
            publish_part(node, "events", "part", b"content")[0] == 200, "the publish failed"
        )
        node["process"].kill()
    report_findings(
        [f"{len(errors)} of {START_COUNT} nodes could not create their pool: {errors[0]}"]
        if errors
        else [],
        f"all {START_COUNT} nodes created their pool",
    )
