#!/usr/bin/env python3
"""GW1, S80: a copy of the C++ SDK's CRT client is executed after its call has ended with 404.

The first try is delayed on its way. The retry gets 404, since the source is absent. Other clients
then write the source and the target, and the first try arrives. The CRT states attempt=1 in both
tries. All settings of the node are the defaults, and no process forks.

With --control, the tries are those of the C++ SDK without the CRT.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup

with Deployment() as deployment:
    client = S3Client(deployment.start_node("db-1")["s3_url"])

    def send_try(try_number, offset_s):
        headers = {
            "user-agent": "aws-sdk-cpp/1.11.833" + " CRTS3NativeClient/0.1.x" * (not IS_CONTROL),
            "amz-sdk-invocation-id": "33a04f86-0000-4000-a178-266500000000",
            "amz-sdk-request": f"attempt={try_number if IS_CONTROL else 1}",
            "x-amz-copy-source": "/events/source",
        }
        return client.send_request("PUT", "/events/state", b"", None, headers, offset_s).status

    statuses = [
        send_try(2, 0),
        client.send_request("PUT", "/events/source", b"template").status,
        client.send_request("PUT", "/events/state", b"newer").status,
    ]
    require_setup(statuses == [404, 200, 200], f"got {statuses}")
    status = send_try(1, -5)
    content = client.send_request("GET", "/events/state").body
report_findings(
    [f"the delayed try got {status}, and replaced a later write"] * (content != b"newer"),
    f"the delayed try got {status}, and the later write remains",
)
