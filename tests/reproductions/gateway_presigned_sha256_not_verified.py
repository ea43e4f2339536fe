#!/usr/bin/env python3
"""A presigned PUT commits a body that differs from its signed x-amz-content-sha256.

The script states the digest as a signed header, and as a signed query parameter. Any error that
stores nothing passes.

With --control, the digest is stated as x-amz-checksum-sha256.
"""

import base64
import hashlib
import hmac
import time
from urllib.parse import quote

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings, send_request
from _gateway import IS_CONTROL, S3Client, require_setup


def presign_put(host, path, headers, query):
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    headers = dict(sorted((headers | {"host": host}).items()))
    query = query | {
        "X-Amz-Algorithm": "AWS4-HMAC-SHA256",
        "X-Amz-Credential": f"{GATEWAY_CREDENTIALS[0]}/{scope}",
        "X-Amz-Date": timestamp,
        "X-Amz-Expires": "600",
        "X-Amz-SignedHeaders": ";".join(headers),
    }
    query_text = "&".join(
        f"{name}={quote(value, safe='')}" for name, value in sorted(query.items())
    )
    canonical_request = "\n".join(
        [
            "PUT",
            path,
            query_text,
            *(f"{name}:{value}" for name, value in headers.items()),
            "",
            ";".join(headers),
            "UNSIGNED-PAYLOAD",
        ]
    )
    digest = f"AWS4{GATEWAY_CREDENTIALS[1]}".encode()
    for text in (
        *scope.split("/"),
        "\n".join(
            [
                "AWS4-HMAC-SHA256",
                timestamp,
                scope,
                hashlib.sha256(canonical_request.encode()).hexdigest(),
            ]
        ),
    ):
        digest = hmac.digest(digest, text.encode(), "sha256")
    return f"{path}?{query_text}&X-Amz-Signature={digest.hex()}"


def main():
    digest = hashlib.sha256(b"expected rows").digest()
    statement = (
        {"x-amz-checksum-sha256": base64.b64encode(digest).decode()}
        if IS_CONTROL
        else {"x-amz-content-sha256": digest.hex()}
    )
    findings = []
    with Deployment() as deployment:
        url = deployment.start_node("db-1")["s3_url"]
        client = S3Client(url)
        require_setup(
            send_request(url, "PUT", presign_put(client.host, "/events/plain", {}, {}), b"rows")[0]
            == 200,
            "a presigned PUT without a digest failed",
        )
        for location, headers, query in (("header", statement, {}), ("query", {}, statement)):
            path = f"/events/{location}"
            status, _ = send_request(
                url, "PUT", presign_put(client.host, path, headers, query), b"other rows", headers
            )
            if client.send_request("GET", path).status != 404:
                findings.append(
                    f"a body that differs from the SHA-256 in the {location} got {status} and "
                    "was stored"
                )
    report_findings(findings, "no body that differs from its stated SHA-256 was stored")


if __name__ == "__main__":
    main()
