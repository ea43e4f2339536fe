"""Sends one try of a call through the HTTP API, the S3 gateway or a `deed` with an embedded node.

Each client maps the reply to an Answer as the user documentation specifies. A reply that the
documentation does not allow becomes an "error".
"""

import contextlib
import hashlib
import http.client
import json
import tempfile
import urllib.parse
from pathlib import Path
from typing import Any

import harness
from audit_checker import Answer, Call
from gateway_client import find_texts, get_gateway_env
from signed_request import sign_request

Files = dict[str, bytes]
Json = dict[str, Any]

NODE_TIMEOUT_MS = 1500
# Shorter than a pause, so that a try is repeated elsewhere while a paused node still holds it.
SOCKET_TIMEOUT_S = 2.5
TRANSIENT_ERRORS = ("overloaded", "unavailable", "expired")


def hash_files(files: Files) -> str:
    digests = sorted((path, hashlib.sha256(data).digest()) for path, data in files.items())
    return hashlib.sha256(repr(digests).encode()).hexdigest()[:16]


def send_request(
    url: str, method: str, target: str, body: bytes = b"", headers: dict[str, str] | None = None
) -> harness.Response:
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=SOCKET_TIMEOUT_S)
    with contextlib.closing(connection):
        connection.request(method, target, body, headers or {})
        response = connection.getresponse()
        return harness.Response(response.status, response.headers, response.read())


def parse_result(result: Json) -> Answer:
    """Converts a JSON outcome, listing or error."""
    if "outcome" in result:
        version = result["parts"][0]["version"] if result.get("parts") else ""
        return Answer(result["outcome"], result.get("reason", ""), version)
    if "truncated" in result:
        return Answer("ok", listing={part["name"]: part["version"] for part in result["parts"]})
    if result["error"] in TRANSIENT_ERRORS:
        return Answer("unresolved", result["error"])
    return Answer("error", json.dumps(result))


def build_transaction(call: Call, content_field: Json) -> bytes:
    source: Json = dict(zip(("namespace", "name"), call.source or (), strict=False))
    target: Json = dict(zip(("namespace", "name"), call.target or (), strict=False))
    condition = {"if_version": call.if_version} if call.if_version else {}
    put = {"type": "put"} | target | content_field
    if call.kind == "put":
        mutations = [put | condition | ({"overwrite": True} if call.overwrite else {})]
    elif call.kind == "merge":
        mutations = [put, {"type": "remove"} | source | condition]
    else:
        destination = {f"to_{field}": value for field, value in target.items()}
        mutations = [{"type": call.kind} | source | destination | condition]
    return json.dumps({"mutations": mutations}).encode()


def get_home_namespace(call: Call) -> str:
    mutated_keys = (call.target,) if call.kind == "clone" else (call.source, call.target)
    return min(key[0] for key in mutated_keys if key)


def send_api_request(
    node: harness.Node, method: str, path: str, body: bytes = b"", query: str = "", **headers: str
) -> harness.Response:
    fields = {name.replace("_", "-"): value for name, value in headers.items()}
    target = f"{path}?timeout_ms={NODE_TIMEOUT_MS}{query}"
    return send_request(node.url, method, target, body, fields)


def read_over_http(node: harness.Node, call: Call) -> Answer:
    assert call.source
    namespace, name = call.source
    if call.kind == "list":
        path, query = harness.format_path(namespace, "parts"), urllib.parse.quote(name)
        return parse_result(send_api_request(node, "GET", path, query=f"&prefix={query}").json)
    path = harness.format_path(namespace, "parts", name, "archive")
    response = send_api_request(node, "GET", path)
    if response.status == 200:
        content = hash_files(harness.extract_tar(response.body))
        return Answer("ok", version=response.headers["ETag"].strip('"'), content=content)
    return Answer("ok") if response.status == 404 else parse_result(response.json)


def mutate_over_http(node: harness.Node, call: Call, files: Files) -> Answer:
    headers = {"Idempotency_Key": call.operation_id}
    content_field = {}
    if call.kind == "put" and call.target:
        headers |= {"If_Match": f'"{call.if_version}"'} if call.if_version else {}
        path = harness.format_path(call.target[0], "parts", call.target[1])
        query = "&overwrite=true" if call.overwrite else ""
        body = harness.create_tar(files)
        return parse_result(send_api_request(node, "PUT", path, body, query, **headers).json)
    if files:
        path = harness.format_path(get_home_namespace(call), "uploads")
        content_field = send_api_request(node, "POST", path, harness.create_tar(files)).json
        if "upload_id" not in content_field:
            return parse_result(content_field)
    body = build_transaction(call, content_field)
    return parse_result(send_api_request(node, "POST", "/v1/transactions", body, **headers).json)


def settle_over_http(node: harness.Node, call: Call, method: str) -> Answer:
    """Waits for the operation with GET, or aborts it with DELETE."""
    path = harness.format_path(get_home_namespace(call), "operations", call.operation_id)
    return parse_result(send_api_request(node, method, path).json)


def parse_etag(etag: str) -> str:
    return etag.strip('"').partition("-")[2]


def send_over_s3(
    cluster: harness.Cluster, node: harness.Node, call: Call, files: Files, etag_prefix: str
) -> Answer:
    """`etag_prefix` is what precedes the version in the ETags of the call's bucket."""
    bucket, key = call.target or call.source or ("", "")
    method = {"put": "PUT", "remove": "DELETE"}.get(call.kind, "GET")
    target = urllib.parse.quote(f"/{bucket}/{key}")
    if call.kind == "list":
        target = f"/{bucket}?list-type=2&prefix={urllib.parse.quote(key, safe='')}"
    headers = {}
    if call.operation_id:
        headers["amz-sdk-invocation-id"] = call.operation_id
        headers["amz-sdk-request"] = f"attempt={len(call.answers) + 1}"
    if call.if_version:
        headers["If-Match"] = f'"{etag_prefix}-{call.if_version}"'
    elif call.kind == "put" and not call.overwrite:
        headers["If-None-Match"] = "*"
    body, env = files.get("data", b""), get_gateway_env(cluster, node)
    headers = sign_request(env, method, target, body, headers, None)
    return parse_s3_response(
        call, send_request(env["AWS_ENDPOINT_URL"], method, target, body, headers)
    )


def parse_s3_response(call: Call, response: harness.Response) -> Answer:
    version = parse_etag(response.headers.get("ETag", ""))
    if response.status == 503 or (response.status == 400 and b"native API" in response.body):
        return Answer("unresolved", str(response.status))
    if call.operation_id and response.status in (200, 204):
        return Answer("committed", version=version)
    if call.operation_id and response.status in (404, 412):
        return Answer("refused", "not_found" if response.status == 404 else "")
    if call.kind == "list" and response.status == 200:
        versions = map(parse_etag, find_texts(response, "Contents/ETag"))
        keys = find_texts(response, "Contents/Key")
        return Answer("ok", listing=dict(zip(keys, versions, strict=True)))
    if response.status == 200:
        return Answer("ok", version=version, content=hash_files({"data": response.body}))
    return Answer("ok") if response.status == 404 else Answer("error", repr(response.body))


def send_over_library(cluster: harness.Cluster, call: Call, files: Files) -> Answer:
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "part"
        stdin = b""
        if call.operation_id:
            harness.write_directory(directory, files)
            stdin = build_transaction(call, {"directory": str(directory)})
            arguments = ["transaction", "-", "--operation-id", call.operation_id]
        elif call.source and call.kind == "list":
            arguments = ["ls", call.source[0], "--prefix", call.source[1]]
        else:
            arguments = ["fetch", *(call.source or ()), str(directory)]
        process = cluster.run_deed(
            *arguments, "--json", "--timeout", 3, stdin=stdin, exit_code=None
        )
        if not process.stdout:
            return Answer("error", repr(process))
        result = json.loads(process.stdout)
        if call.kind == "read" and process.returncode == 0:
            content = hash_files(harness.read_directory(directory))
            return Answer("ok", version=result["version"], content=content)
    if call.kind == "read" and result["error"] == "not_found":
        return Answer("ok")
    answer = parse_result(result)
    is_first_mutation_try = call.operation_id and not call.answers
    if is_first_mutation_try and process.returncode == 1 and answer.result == "unresolved":
        return Answer("refused", "unchanged")
    return answer
