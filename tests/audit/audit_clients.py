"""Sends one try of a call through the HTTP API, an embedded node or the `deed` command.

Each client maps the reply to an Answer as the user documentation specifies. A reply that the
documentation does not allow becomes an "error".
"""

import base64
import contextlib
import http.client
import json
import socket
import tempfile
import urllib.parse
from pathlib import Path

import harness
from audit_deployment import Deployment, Server
from audit_record import TAG_ATTRIBUTE, Answer, Call, Files, Json, ObservedPart, hash_files

NODE_TIMEOUT_MS = 2000
# Shorter than a pause, so that a try is repeated elsewhere while a paused node still holds it.
SOCKET_TIMEOUT_S = 3.0
COMMAND_TIMEOUT_S = 30
TRANSIENT_ERRORS = ("overloaded", "unavailable")
OPTIONAL_PART_FIELDS = ("size", "owner", "operation_id", "manifest_id")


def send_request(
    url: str, method: str, target: str, body: bytes, headers: dict[str, str], timeout_s: float
) -> harness.Response:
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=timeout_s)
    with contextlib.closing(connection):
        connection.request(method, target, body, headers)
        response = connection.getresponse()
        return harness.Response(response.status, response.headers, response.read())


def parse_part(part: Json, files: Files | None = None) -> ObservedPart:
    fields = {name: part.get(name) for name in OPTIONAL_PART_FIELDS}
    if files is not None:
        fields["content"] = hash_files(files)
        if "owner" in part:  # The result of `deed fetch` has no attributes.
            fields["tag"] = part.get("attributes", {}).get(TAG_ATTRIBUTE, "")
    return ObservedPart(part["name"], part["version"], **fields)


def parse_result(result: Json, action: str) -> Answer:
    """Converts a JSON outcome, listing or error."""
    if "outcome" in result:
        versions = [part["version"] for part in result.get("parts", ())]
        evidence = result.get("evidence", {}).get("attempt_id", "")
        reason, index = result.get("reason", ""), result.get("mutation_index")
        return Answer(result["outcome"], reason, index, versions, evidence)
    if result.get("truncated") is False:
        namespaces = [ObservedPart(name, "") for name in result.get("namespaces", ())]
        return Answer("ok", parts=[*map(parse_part, result.get("parts", ())), *namespaces])
    code = result.get("error")
    if code in TRANSIENT_ERRORS or (action, code) == ("reuse", "operation_id_reused"):
        return Answer("unresolved", str(code))
    if action == "read" and code in ("not_found", "expired"):
        return Answer("ok" if code == "not_found" else "expired")
    return Answer("error", json.dumps(result))


def get_home_namespace(call: Call) -> str:
    namespaces = [m["to_namespace"] for m in call.mutations if "to_namespace" in m]
    namespaces += (m["namespace"] for m in call.mutations if m["type"] not in ("clone", "snapshot"))
    return str(min(namespaces))


def format_transaction(call: Call, upload_field: Json) -> bytes:
    """Replaces the placeholder `upload_id` of a mutation with `upload_field`."""
    mutations = [
        {name: value for name, value in mutation.items() if name != "upload_id"}
        | (upload_field if "upload_id" in mutation else {})
        for mutation in call.mutations
    ]
    return json.dumps({"mutations": mutations}).encode()


class HttpClient:
    interface = "http"
    node_timeout_ms = NODE_TIMEOUT_MS

    def __init__(self, server: Server, token: str, timeout_s: float = SOCKET_TIMEOUT_S) -> None:
        self.server_id, self.url = server.server_id, server.api_url
        self.headers = {"Authorization": f"Bearer {token}"}
        self.timeout_s = timeout_s

    def send_request(
        self, method: str, path: str, body: bytes = b"", headers: Json | None = None, **query: str
    ) -> harness.Response:
        target = f"{path}?{urllib.parse.urlencode(query | {'timeout_ms': self.node_timeout_ms})}"
        headers = self.headers | (headers or {})
        return send_request(self.url, method, target, body, headers, self.timeout_s)

    def send_try(self, call: Call, files: Files, action: str) -> Answer:
        namespace, name = call.key
        if action == "read":
            return self.read_part(call)
        if call.kind == "list_namespaces":
            response = self.send_request("GET", "/v1/namespaces", limit="10000")
        elif action == "list":
            return self.list_parts(namespace, name)
        elif action in ("wait", "abort"):
            path = harness.format_path(get_home_namespace(call), "operations", call.operation_id)
            response = self.send_request("GET" if action == "wait" else "DELETE", path)
        else:
            response = self.submit_operation(call, files)
        return parse_result(response.json, action)

    def get_status(self) -> Json:
        return dict(self.send_request("GET", "/v1/status").json)

    def list_parts(self, namespace: str, prefix: str) -> Answer:
        """Joins pages of one part each, which must show one instant."""
        path, query = harness.format_path(namespace, "parts"), {"prefix": prefix, "limit": "1"}
        parts: list[Json] = []
        while (page := self.send_request("GET", path, b"", None, **query).json).get("truncated"):
            parts += page["parts"]
            query["page_token"] = page["next_page_token"]
        if parts and page.get("error") == "expired":  # A crash between two phases expires a token.
            return Answer("unresolved", "expired")
        return parse_result(page | {"parts": parts + page.get("parts", [])}, "list")

    def read_part(self, call: Call) -> Answer:
        path = harness.format_path(call.key[0], "parts", call.key[1])
        query: Json = {"version": call.version} if call.version else {}
        response = self.send_request("GET", path, **query)
        if response.status != 200:
            return parse_result(response.json, "read")
        archive = self.send_request("GET", f"{path}/archive", version=response.json["version"])
        if archive.status != 200:
            # A version that was just resolved may be expired, but not absent.
            return parse_result(archive.json, "read" if archive.status == 410 else "archive")
        return Answer("ok", parts=[parse_part(response.json, harness.extract_tar(archive.body))])

    def submit_operation(self, call: Call, files: Files) -> harness.Response:
        headers, put = {"Idempotency-Key": call.operation_id}, call.mutations[0]
        archive = harness.create_tar(files)
        if call.kind == "put" and "attributes" not in put:
            headers |= {"If-Match": f'"{put["if_version"]}"'} if "if_version" in put else {}
            query = {"overwrite": "true"} if "overwrite" in put else {}
            path = harness.format_path(put["namespace"], "parts", put["name"])
            return self.send_request("PUT", path, archive, headers, **query)
        upload_field = {}
        if files:
            path = harness.format_path(get_home_namespace(call), "uploads")
            if (response := self.send_request("POST", path, archive)).status != 200:
                return response
            upload_field = response.json
        body = format_transaction(call, upload_field)
        return self.send_request("POST", "/v1/transactions", body, headers)


class LibraryClient:
    """Calls the node that embedded_node.cc embeds, on the same machine."""

    interface = "library"
    node_timeout_ms = NODE_TIMEOUT_MS

    def __init__(self, server_id: str, path: Path, timeout_s: float = SOCKET_TIMEOUT_S) -> None:
        self.server_id, self.socket_path, self.timeout_s = server_id, path, timeout_s

    def send_request(self, request: Json) -> Json:
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as replies:
            connection.settimeout(self.timeout_s)
            connection.connect(str(self.socket_path))
            connection.sendall(json.dumps(request).encode() + b"\n")
            line = replies.readline()
        if not line.endswith(b"\n"):
            raise ConnectionResetError
        return dict(json.loads(line))

    def get_status(self) -> Json:
        return self.send_request({"action": "status"})

    def send_try(self, call: Call, files: Files, action: str) -> Answer:
        request: Json = {
            "action": action,
            "timeout_ms": self.node_timeout_ms,
            "operation_id": call.operation_id,
            "mutations": call.mutations,
            "files": {path: base64.b64encode(data).decode() for path, data in files.items()},
            "namespace": get_home_namespace(call) if call.mutations else call.key[0],
            "name": call.key[1],
        }
        request |= {"version": call.version} if call.version else {}
        result = self.send_request(request)
        if "files" not in result:
            return parse_result(result, action)
        files = {path: base64.b64decode(text) for path, text in result["files"].items()}
        return Answer("ok", parts=[parse_part(result, files)])


class CommandClient:
    """Runs `deed`, which embeds a transient node for a mutation and a read-only one for a read."""

    interface = "cli"

    def __init__(self, deployment: Deployment) -> None:
        self.server_id = f"cli-{harness.create_operation_id()}"
        self.environment = deployment.get_environment("cli")

    def send_try(self, call: Call, files: Files, action: str) -> Answer:
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory, stdin = Path(temporary_directory) / "part", b""
            if action == "submit":
                harness.write_directory(directory, files)
                stdin = format_transaction(call, {"directory": str(directory)})
                arguments = ["transaction", "-", "--operation-id", call.operation_id]
                arguments += ["--server-id", self.server_id]
            elif action == "list":
                arguments = ["ls", call.key[0], "--prefix", call.key[1]]
            else:
                arguments = ["fetch", *call.key, str(directory)]
                arguments += ["--version", call.version] if call.version else []
            process = harness.run_deed(
                *(*arguments, "--json", "--timeout", 3),
                env=self.environment,
                stdin=stdin,
                exit_code=None,
                timeout_s=COMMAND_TIMEOUT_S,
            )
            if not process.stdout or process.returncode < 0:
                return Answer("error", repr(process))
            result = json.loads(process.stdout)
            if action == "read" and process.returncode == 0:
                return Answer("ok", parts=[parse_part(result, harness.read_directory(directory))])
        answer = parse_result(result, action)
        if (action, process.returncode, answer.result) == ("submit", 1, "unresolved"):
            answer.reason = "unchanged"
        return answer
