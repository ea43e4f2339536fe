#!/usr/bin/env python3
"""docs/s3-gateway.md, Retries with an invocation id: each try of a call gets its first answer.

A proxy loses the reply to a PUT of pyarrow, and another client replaces the object before the
retry. The call fails with 503 although it has committed. With --control, the object is unchanged.
"""

import subprocess

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, ReplyLossProxy, S3Client, find_engine_program, require_setup

CLIENT_SOURCE = """
import sys
from pyarrow import fs

filesystem = fs.S3FileSystem(endpoint_override=sys.argv[1], access_key=sys.argv[2],
                             secret_key=sys.argv[3], region="us-east-1", allow_delayed_open=True)
with filesystem.open_output_stream("events/report") as stream:
    stream.write(b"first")
"""

with Deployment() as deployment:
    url = deployment.start_node("db-1")["s3_url"]
    client = S3Client(url)
    other_path = "/events/other" if IS_CONTROL else "/events/report"
    proxy = ReplyLossProxy(url, lambda: client.send_request("PUT", other_path, b"later"))
    python_path = find_engine_program("clients/bin/python")
    result = subprocess.run(
        [python_path, "-c", CLIENT_SOURCE, proxy.url, *GATEWAY_CREDENTIALS],
        env=deployment.environment,
        capture_output=True,
        text=True,
        timeout=150,
        check=False,
    )
    require_setup(len(proxy.put_heads) > 1, f"pyarrow did not retry: {result.stderr}")
    require_setup(proxy.lost_reply.startswith(b"HTTP/1.1 200"), "the first try has failed")
    content = client.send_request("GET", "/events/report").body
assert content == (b"first" if IS_CONTROL else b"later"), "the retry has replaced a later write"
findings = [f"the committed call failed: {line}" for line in result.stderr.splitlines()[-1:]]
report_findings(findings * (result.returncode != 0), "the retry got the first answer")
