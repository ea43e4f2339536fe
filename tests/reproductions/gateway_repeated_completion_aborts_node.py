#!/usr/bin/env python3
"""A repeated CompleteMultipartUpload aborts the node if a snapshot has bound the completion's write
marker.

One native transaction snapshots a bucket with its marker namespace, and another one rolls both
back. All requests use credentials that are limited to the prefix "events".

With --control, the rollback is left out.
"""

import json
import subprocess
from pathlib import Path

from _deployment import Deployment, generate_operation_id, report_findings, send_request
from _gateway import IS_CONTROL, S3Client, build_completion, find_elements, require_setup

TOKEN = "tenant-token-0123456789"
KEY = ("tenant-key", "tenant-secret-0123456789")
SUFFIXES = ("", "/s3-writes")


def commit_transaction(node, mutations):
    status, body = send_request(
        node["url"],
        "POST",
        "/v1/transactions",
        json.dumps({"mutations": mutations}),
        {
            "Authorization": f"Bearer {TOKEN}",
            "Content-Type": "application/json",
            "Idempotency-Key": generate_operation_id(),
        },
    )
    require_setup(status == 200, f"a transaction got {status}: {body}")


def build_snapshots(source, target):
    return [
        {"type": "snapshot", "namespace": source + suffix, "to_namespace": target + suffix}
        for suffix in SUFFIXES
    ]


def main():
    findings = []
    with Deployment() as deployment:
        access_path = Path(deployment.directory.name, "access.toml")
        access_path.write_text(
            f'[tokens.tenant]\nsecret = "{TOKEN}"\nwrite = ["events"]\n'
            f'[s3-keys.{KEY[0]}]\nsecret = "{KEY[1]}"\nwrite = ["events"]\n'
        )
        nodes = [
            deployment.start_node(f"db-{index}", "--access-file", access_path) for index in range(3)
        ]
        client = S3Client(nodes[0]["s3_url"], KEY)
        upload_id = find_elements(
            client.send_request("POST", "/events/key", query={"uploads": ""}).body, "UploadId"
        )[0]
        part = client.send_request(
            "PUT", "/events/key", b"rows", {"uploadId": upload_id, "partNumber": "1"}
        )
        completion = (
            "POST",
            "/events/key",
            build_completion([part.headers["etag"]]),
            {"uploadId": upload_id},
        )
        require_setup(client.send_request(*completion).status == 200, "the first completion failed")
        commit_transaction(nodes[0], build_snapshots("events", "events-saved"))
        if not IS_CONTROL:
            drops = [{"type": "drop", "namespace": "events" + suffix} for suffix in SUFFIXES]
            commit_transaction(nodes[0], drops + build_snapshots("events-saved", "events"))
        for node in nodes:  # As a client behind a load balancer retries.
            try:
                print(
                    "the repeated completion got",
                    S3Client(node["s3_url"], KEY).send_request(*completion).status,
                )
                break
            except OSError:
                try:
                    exit_code = node["process"].wait(20)
                except subprocess.TimeoutExpired:
                    continue
                print(node["log_path"].read_text()[-300:])
                findings.append(
                    f"the repeated completion ended {node['server_id']} with exit code {exit_code}"
                )
    report_findings(findings, "all nodes survived the repeated completion")


if __name__ == "__main__":
    main()
