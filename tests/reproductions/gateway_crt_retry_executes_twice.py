#!/usr/bin/env python3
"""A retry of the AWS CLI's CRT transfer client executes twice if the leader archived its receipts
in between.

That client keeps amz-sdk-invocation-id, but states attempt=1 in every try. A proxy loses the first
200. Before the retry, other clients write enough for the leader to archive its receipts. All node
settings are the defaults.

With --control, there is no other traffic, so the receipt stays in the leader's memory.
"""

import concurrent.futures
import subprocess
import time
from pathlib import Path

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, ReplyLossProxy, S3Client, find_engine_program, require_setup

THREAD_COUNT = 8
# With keys of 1,000 bytes, their receipts exceed the 4 MiB after which a leader archives.
PUTS_PER_THREAD = 600


def write_other_objects(url, thread_index):
    client = S3Client(url)
    for index in range(PUTS_PER_THREAD):
        client.send_request("PUT", f"/events/other/{thread_index}-{index}-{'x' * 1000}", b"x")


def main():
    aws = find_engine_program("aws/bin/aws")
    findings = []
    with Deployment() as deployment:
        url = deployment.start_node("db-1")["s3_url"]
        client = S3Client(url)
        directory = Path(deployment.directory.name)
        (directory / "config").write_text("[default]\ns3 =\n  preferred_transfer_client = crt\n")
        (directory / "file").write_text("older")

        def run_other_writers():
            client.send_request("PUT", "/events/state", b"newer")
            if not IS_CONTROL:
                with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as executor:
                    list(
                        executor.map(write_other_objects, [url] * THREAD_COUNT, range(THREAD_COUNT))
                    )
            time.sleep(3)

        proxy = ReplyLossProxy(url, run_other_writers)
        result = subprocess.run(
            [aws, "--endpoint-url", proxy.url, "s3", "cp", directory / "file", "s3://events/state"],
            env=deployment.environment
            | {
                "AWS_ACCESS_KEY_ID": GATEWAY_CREDENTIALS[0],
                "AWS_SECRET_ACCESS_KEY": GATEWAY_CREDENTIALS[1],
                "AWS_CONFIG_FILE": str(directory / "config"),
            },
            capture_output=True,
            text=True,
            timeout=150,
        )
        require_setup(
            proxy.lost_reply is not None and proxy.lost_reply.startswith(b"HTTP/1.1 200"),
            f"the first try got no 200: {result.stderr}",
        )
        require_setup(len(proxy.put_heads) >= 2, f"the AWS CLI did not retry: {result.stderr}")
        for head in proxy.put_heads:
            print(
                [
                    line
                    for line in head.lower().splitlines()
                    if line.startswith(("amz-sdk-", "x-amz-date"))
                ]
            )
        stored = client.send_request("GET", "/events/state").body
        if stored != b"newer":
            findings.append(
                "the retry with the same invocation id executed again, and replaced the "
                "acknowledged "
                f"later write: the object holds {stored!r} instead of b'newer'"
            )
    report_findings(findings, "the retry did not execute again")


if __name__ == "__main__":
    main()
