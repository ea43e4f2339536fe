"""Sends one try of a call through the S3 gateway, and maps the reply to an Answer.

The model keeps a multipart upload in a namespace of its own, BUCKET/ID/KEY. Its part named
UPLOAD_NAME has the upload id as its version, and each other part is named by its number.
"""

import base64
import hashlib
import urllib.parse
from typing import NamedTuple
from xml.sax.saxutils import escape

import harness
from audit_clients import SOCKET_TIMEOUT_S, send_request
from audit_deployment import GATEWAY_ACCESS_KEY_ID, Server
from audit_record import TAG_ATTRIBUTE, Answer, Call, Files, Json, ObservedPart, hash_files
from gateway_client import find_texts
from signed_request import sign_request

UPLOAD_NAME = "upload"


class Request(NamedTuple):
    method: str
    bucket: str
    key: str
    query: dict[str, str]
    headers: dict[str, str]
    body: bytes = b""


class S3Session:
    """What the clients of one process have learned from replies, by namespace."""

    def __init__(self) -> None:
        self.etag_prefixes: dict[str, str] = {}  # What precedes the version in an ETag.
        self.upload_ids: dict[str, str] = {}


class S3Client:
    interface = "s3"

    def __init__(self, server: Server, secret: str, session: S3Session) -> None:
        self.server_id = server.server_id
        self.session = session
        self.environment = {
            "AWS_ACCESS_KEY_ID": GATEWAY_ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": secret,
            "AWS_ENDPOINT_URL": server.gateway_url,
            "AWS_REGION": "us-east-1",
        }

    def send_try(self, call: Call, files: Files, action: str) -> Answer:
        method, bucket, key, query, headers, body = self.build_request(call, files.get("data", b""))
        if call.operation_id:
            headers["amz-sdk-invocation-id"] = call.operation_id
            headers["amz-sdk-request"] = f"attempt={len(call.answers) + 1}"
        target = urllib.parse.quote(f"/{bucket}/{key}" if key else f"/{bucket}")
        if query:
            parameters = sorted(query.items())
            target += "?" + urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)
        headers = sign_request(self.environment, method, target, body, headers, None)
        url = self.environment["AWS_ENDPOINT_URL"]
        response = send_request(url, method, target, body, headers, SOCKET_TIMEOUT_S)
        if response.status == 503:
            return Answer("unresolved", "503")
        if call.operation_id:
            return self.parse_outcome(call, response, action)
        return self.parse_read(call, response)

    def format_etag(self, namespace: str, version: str) -> str:
        return f'"{self.session.etag_prefixes[namespace]}-{version}"'

    def parse_etag(self, namespace: str, etag: str) -> str:
        self.session.etag_prefixes[namespace], _, version = etag.strip('"').partition("-")
        return version

    def build_condition(self, namespace: str, mutation: Json) -> dict[str, str]:
        if mutation["type"] == "put" and "if_version" in mutation:
            return {"If-Match": self.format_etag(namespace, mutation["if_version"])}
        return {} if "overwrite" in mutation else {"If-None-Match": "*"}

    def build_request(self, call: Call, data: bytes) -> Request:
        first = call.mutations[0] if call.mutations else {}
        bucket, key = (first["namespace"], first.get("name", "")) if first else call.key
        if "/" in bucket:
            return self.build_multipart_request(call, bucket, data)
        if call.kind == "read":
            return Request("GET", bucket, key, {}, {})
        if call.kind == "list":
            return Request("GET", bucket, "", {"list-type": "2", "prefix": key}, {})
        if call.kind == "remove":
            return Request("DELETE", bucket, key, {}, {})
        if call.kind == "remove_many":
            keys = "".join(
                f"<Object><Key>{escape(m['name'])}</Key></Object>" for m in call.mutations
            )
            body = f"<Delete>{keys}</Delete>".encode()
            headers = {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()}
            return Request("POST", bucket, "", {"delete": ""}, headers, body)
        headers = self.build_condition(bucket, first) | first.get("attributes", {})
        if call.kind == "put":
            return Request("PUT", bucket, key, {}, headers, data)
        headers["x-amz-copy-source"] = urllib.parse.quote(f"{bucket}/{key}")
        if "if_version" in first:
            headers["x-amz-copy-source-if-match"] = self.format_etag(bucket, first["if_version"])
        return Request("PUT", first["to_namespace"], first["to_name"], {}, headers)

    def build_multipart_request(self, call: Call, namespace: str, data: bytes) -> Request:
        bucket, _, key = namespace.split("/", 2)
        if call.kind == "create_upload":
            return Request(
                "POST", bucket, key, {"uploads": ""}, {**call.mutations[0]["attributes"]}
            )
        query = {"uploadId": self.session.upload_ids[namespace]}
        if call.kind in ("list_upload", "abort_upload"):
            return Request("DELETE" if call.mutations else "GET", bucket, key, query, {})
        mutation = call.mutations[1]  # The first one requires the upload.
        if call.kind == "upload_part":
            return Request("PUT", bucket, key, query | {"partNumber": mutation["name"]}, {}, data)
        parts = "".join(
            f"<Part><PartNumber>{source['name']}</PartNumber>"
            f"<ETag>{self.format_etag(namespace, source['if_version'])}</ETag></Part>"
            for source in mutation["sources"][1:]
        )
        body = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
        return Request("POST", bucket, key, query, self.build_condition(bucket, mutation), body)

    def parse_outcome(self, call: Call, response: harness.Response, action: str) -> Answer:
        if response.status in (404, 412):
            return Answer("refused", "not_found" if response.status == 404 else "")
        if action == "reuse" and response.status == 400 and b"InvalidRequest" in response.body:
            return Answer("unresolved", "operation_id_reused")
        if response.status not in (200, 204) or b"<Error>" in response.body:
            return Answer("error", f"{response.status} {response.body!r}")
        mutation = call.mutations[call.kind == "complete_upload"]
        namespace = mutation.get("to_namespace", mutation["namespace"])
        if call.kind == "create_upload":
            upload_ids = find_texts(response, "UploadId")
            self.session.upload_ids[namespace] = upload_ids[0]
            return Answer("committed", versions=upload_ids)
        etags = find_texts(response, "ETag") if response.body else response.headers.get_all("ETag")
        return Answer("committed", versions=[self.parse_etag(namespace, e) for e in etags or ()])

    def parse_read(self, call: Call, response: harness.Response) -> Answer:
        namespace, name = call.key
        if response.status == 404 and call.kind != "list":
            return Answer("ok")
        if response.status != 200:
            return Answer("error", f"{response.status} {response.body!r}")
        if call.kind == "read":
            version = self.parse_etag(namespace, response.headers["ETag"])
            content = hash_files({"data": response.body})
            tag = response.headers.get(TAG_ATTRIBUTE, "")
            return Answer("ok", parts=[ObservedPart(name, version, None, content, tag)])
        element, field = ("Contents", "Key") if call.kind == "list" else ("Part", "PartNumber")
        columns = (find_texts(response, f"{element}/{tag}") for tag in (field, "ETag", "Size"))
        parts = [
            ObservedPart(key, self.parse_etag(namespace, etag), int(size))
            for key, etag, size in zip(*columns, strict=True)
        ]
        if call.kind == "list_upload":
            parts.append(ObservedPart(UPLOAD_NAME, *find_texts(response, "UploadId")))
        return Answer("ok", parts=parts)
