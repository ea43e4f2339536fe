#!/usr/bin/env python3
"""GW2 and GW8: each try with one invocation id gets the first answer, also beside a bucket's swap.

A CreateMultipartUpload gets 200, one transaction renames the bucket and gives its name to another,
and the call is retried. A PUT gets 404 NoSuchBucket, CreateBucket follows, and the PUT is retried.
With --control, nothing happens between the tries.
"""

import uuid

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_elements, require_setup
from _gateway_helpers import ApiClient, create_empty_put, create_transfer

findings = []
with Deployment() as deployment:
    node = deployment.start_node("server")
    client, api = S3Client(node["s3_url"]), ApiClient(node)

    def compare_tries(method, path, query, change_bucket):
        invocation_id, answers = str(uuid.uuid4()), []
        for try_number in (1, 2):
            headers = {
                "amz-sdk-invocation-id": invocation_id,
                "amz-sdk-request": f"attempt={try_number}; max=3",
            }
            response = client.send_request(method, path, query=query, headers=headers)
            answers.append((response.status, *find_elements(response.body, "Code")))
            if try_number == 1 and not IS_CONTROL:
                change_bucket()
        if answers[0] != answers[1]:
            findings.append(f"{method} {path} got {answers[0]}, and its retry {answers[1]}")

    for bucket in ("events", "events-new", "deleted"):
        api.commit_transaction(create_empty_put(bucket, "object"))
    compare_tries(
        "POST",
        "/events/key",
        {"uploads": ""},
        lambda: api.commit_transaction(
            create_transfer("rename_namespace", "events", "events-old"),
            create_transfer("rename_namespace", "events-new", "events"),
        ),
    )
    api.commit_transaction({"type": "delete_namespace", "namespace": "deleted"})
    compare_tries(
        "PUT",
        "/deleted/key",
        None,
        lambda: require_setup(client.send_request("PUT", "/deleted").status == 200, "CreateBucket"),
    )
report_findings(findings, "each retry got the first answer")
