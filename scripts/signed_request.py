"""Direct access to the objects of a local cluster's pool, to check them without deedstore."""

import hashlib
import hmac
import http.client
import time
import urllib.parse
from contextlib import closing


def request_object(env: dict[str, str], method: str, key: str, body: bytes = b"") -> bytes:
    """Sends one S3 request for `key`, relative to the pool that `env` of cluster.json names."""
    host = urllib.parse.urlsplit(env["AWS_ENDPOINT_URL"]).netloc
    path = urllib.parse.quote(f"/{env['DEED_POOL'].removeprefix('s3://')}/{key}")
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    body_hash = hashlib.sha256(body).hexdigest()
    headers = {"host": host, "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
    header_names = ";".join(headers)
    header_lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
    canonical_request = "\n".join([method, path, "", header_lines, header_names, body_hash])
    request_hash = hashlib.sha256(canonical_request.encode()).hexdigest()
    scope = f"{timestamp[:8]}/{env['AWS_REGION']}/s3/aws4_request"

    signature = f"AWS4{env['AWS_SECRET_ACCESS_KEY']}".encode()
    for message in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"]:
        signature = hmac.digest(signature, message.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={env['AWS_ACCESS_KEY_ID']}/{scope}, "
        f"SignedHeaders={header_names}, Signature={signature.hex()}"
    )
    with closing(http.client.HTTPConnection(host, timeout=60)) as connection:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        if response.status >= 300:
            raise OSError(f"{method} {path} returned HTTP {response.status}")
        return response.read()
