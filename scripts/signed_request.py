"""Direct access to the objects of a local cluster's pool, to check them without deedstore."""

import hashlib
import hmac
import http.client
import time
import urllib.parse
from contextlib import closing
from xml.etree import ElementTree


def sign_request(
    env: dict[str, str],
    method: str,
    target: str,
    body: bytes,
    extra_headers: dict[str, str] | None = None,
    signing_time_s: float | None = None,
    service: str = "s3",
) -> dict[str, str]:
    """Returns all headers of an S3 request. The query of `target` must be in canonical form."""
    path, _, query = target.partition("?")
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(signing_time_s))
    headers = {
        "host": urllib.parse.urlsplit(env["AWS_ENDPOINT_URL"]).netloc,
        "x-amz-date": timestamp,
    } | {name.lower(): value for name, value in (extra_headers or {}).items()}
    if "x-amz-content-sha256" not in headers:
        headers["x-amz-content-sha256"] = hashlib.sha256(body).hexdigest()
    body_hash = headers["x-amz-content-sha256"]
    header_names = ";".join(sorted(headers))
    header_lines = "".join(f"{name}:{headers[name]}\n" for name in sorted(headers))
    canonical_request = "\n".join([method, path, query, header_lines, header_names, body_hash])
    request_hash = hashlib.sha256(canonical_request.encode()).hexdigest()
    scope = f"{timestamp[:8]}/{env['AWS_REGION']}/{service}/aws4_request"

    signature = f"AWS4{env['AWS_SECRET_ACCESS_KEY']}".encode()
    for message in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"]:
        signature = hmac.digest(signature, message.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={env['AWS_ACCESS_KEY_ID']}/{scope}, "
        f"SignedHeaders={header_names}, Signature={signature.hex()}"
    )
    return headers


def send_signed_request(env: dict[str, str], method: str, path: str, body: bytes = b"") -> bytes:
    headers = sign_request(env, method, path, body)
    with closing(http.client.HTTPConnection(headers["host"], timeout=60)) as connection:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        if response.status >= 300:
            raise OSError(f"{method} {path} returned HTTP {response.status}")
        return response.read()


def request_object(env: dict[str, str], method: str, key: str, body: bytes = b"") -> bytes:
    """Sends one S3 request for `key`, relative to the pool that `env` of cluster.json names."""
    path = urllib.parse.quote(f"/{env['DEED_POOL'].removeprefix('s3://')}/{key}")
    return send_signed_request(env, method, path, body)


def list_objects(env: dict[str, str]) -> dict[str, int]:
    """Returns the size of each object of the pool, by its key relative to the pool."""
    bucket, _, prefix = env["DEED_POOL"].removeprefix("s3://").partition("/")
    parameters = {"list-type": "2", "prefix": f"{prefix}/"}
    sizes = {}
    while True:
        query = urllib.parse.urlencode(sorted(parameters.items()), quote_via=urllib.parse.quote)
        page = ElementTree.fromstring(send_signed_request(env, "GET", f"/{bucket}?{query}"))
        for entry in page.iterfind("{*}Contents"):
            key = entry.findtext("{*}Key", "").removeprefix(f"{prefix}/")
            sizes[key] = int(entry.findtext("{*}Size", ""))
        if page.findtext("{*}IsTruncated") != "true":
            return sizes
        parameters["continuation-token"] = page.findtext("{*}NextContinuationToken", "")
