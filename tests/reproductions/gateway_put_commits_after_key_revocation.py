#!/usr/bin/env python3
"""A gateway write whose body arrives after the revocation of its key changes nothing (K29).

The heads of a PutObject and of a DeleteObjects are sent with UNSIGNED-PAYLOAD. The key is then
removed from the access file, and the bodies follow 5 s after the reload. With --control, the heads
follow the reload too.
"""

import base64
import contextlib
import hashlib
import http.client
import time

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup, sign_request
from _gateway_helpers import ApiClient, reload_credentials, write_access_file

ADMIN_ENTRY = '[tokens.admin]\nsecret = "admin-secret"\nwrite = [""]\n'
KEY_ENTRY = '[s3-keys.ingest]\nsecret = "ingest-secret"\nwrite-names = ["events"]\n'
CREDENTIALS = ("ingest", "ingest-secret")
DELETE_BODY = b"<Delete><Object><Key>deleted</Key></Object></Delete>"
DELETE_HEADERS = {"content-md5": base64.b64encode(hashlib.md5(DELETE_BODY).digest()).decode()}


def send_head(host, method, path, body, query=None, headers=None):
    headers = {"x-amz-content-sha256": "UNSIGNED-PAYLOAD", **(headers or {})}
    target, headers = sign_request(host, CREDENTIALS, method, path, body, query, headers)
    connection = http.client.HTTPConnection(host, timeout=30)
    connection.putrequest(method, target, skip_host=True)
    for name, value in (headers | {"content-length": str(len(body))}).items():
        connection.putheader(name, value)
    connection.endheaders()
    return connection, body


with Deployment() as deployment:
    access_path = write_access_file(deployment, ADMIN_ENTRY + KEY_ENTRY)
    node = deployment.start_node("server", "--access-file", access_path)
    client = S3Client(node["s3_url"])

    def revoke_key():
        access_path.write_text(ADMIN_ENTRY)
        reload_credentials(node, ApiClient(node, "admin-secret"))
        status = S3Client(node["s3_url"], CREDENTIALS).send_request("HEAD", "/events").status
        require_setup(status == 403, f"a new request with the revoked key got {status}")

    for key in ("replaced", "deleted"):
        require_setup(client.send_request("PUT", f"/events/{key}", b"old").status == 200, "PUT")
    if IS_CONTROL:
        revoke_key()
    requests = [
        send_head(client.host, "PUT", "/events/replaced", b"written after the revocation"),
        send_head(client.host, "POST", "/events", DELETE_BODY, {"delete": ""}, DELETE_HEADERS),
    ]
    time.sleep(0.5)
    if not IS_CONTROL:
        revoke_key()
    time.sleep(5)
    for connection, body in requests:
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.send(body)
            print(f"the delayed request got {connection.getresponse().status}")
    changed_keys = [
        key
        for key in ("replaced", "deleted")
        if client.send_request("GET", f"/events/{key}").body != b"old"
    ]
report_findings(
    [f"an object was {key} 5 s after the revocation of the key" for key in changed_keys],
    "both objects are unchanged",
)
