"""The calls of each interface, in an order in which each finds what it needs.

A call takes the name of its sample. It uses that as the name of a part, and as the prefix of new
namespaces.
"""

import functools
import http.client
import json
import re
import urllib.parse
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import deedstore
from deed_processes import run_deed
from signed_request import sign_request

TABLE = "table"  # Each of its parts has the one file `data`, as an object of the gateway does.
OUTPUT = "output"  # Gets the published parts.

Calls = dict[str, Callable[[str], object]]


@dataclass(frozen=True)
class Inputs:
    part_directory: Path
    archive: bytes  # The same files as a tar archive.
    first_path: str
    batch_names: list[str]  # Of parts in TABLE.


def check_committed(outcome: deedstore.Outcome) -> deedstore.Committed:
    if not isinstance(outcome, deedstore.Committed):
        raise RuntimeError(f"not committed: {outcome}")
    return outcome


def describe_transactions(inputs: Inputs, name: str) -> dict[str, list[dict[str, Any]]]:
    """Returns the mutations of each transaction, in the JSON of the HTTP API."""

    def describe(kind: str, namespace: str, **fields: object) -> list[dict[str, Any]]:
        return [{"type": kind, "namespace": namespace, **fields}]

    clone_batch = functools.partial(describe, "clone", TABLE, to_namespace=f"{name}.batch")
    return {
        "clone": describe("clone", OUTPUT, name=name, to_name=f"{name}c"),
        "rename": describe("rename", OUTPUT, name=name, to_name=f"{name}r"),
        "remove": describe("remove", OUTPUT, name=f"{name}c"),
        "transaction": [clone_batch(name=part, to_name=part)[0] for part in inputs.batch_names],
        "snapshot": describe("snapshot", TABLE, to_namespace=f"{name}.a"),
        "set properties": describe("set_properties", f"{name}.a"),
        "rename namespace": describe("rename_namespace", f"{name}.a", to_namespace=f"{name}.b"),
        "exchange": describe("exchange_namespaces", f"{name}.b", to_namespace=f"{name}.batch"),
        "drop": describe("drop", f"{name}.batch"),
        "delete namespace": describe("delete_namespace", f"{name}.b"),
    }


def create_transaction_calls(
    inputs: Inputs, commit: Callable[[list[dict[str, Any]]], object]
) -> Calls:
    def run_transaction(label: str, name: str) -> None:
        commit(describe_transactions(inputs, name)[label])

    return {
        label: functools.partial(run_transaction, label)
        for label in describe_transactions(inputs, "")
    }


def send_request(
    connection: http.client.HTTPConnection,
    method: str,
    target: str,
    body: bytes,
    headers: dict[str, str],
) -> tuple[bytes, http.client.HTTPMessage]:
    connection.request(method, target, body, headers)
    response = connection.getresponse()
    content = response.read()
    if response.status >= http.HTTPStatus.MULTIPLE_CHOICES:
        raise RuntimeError(f"{method} {target} failed with {response.status}: {content!r}")
    return content, response.headers


def create_http_calls(inputs: Inputs, url: str, token: str) -> Calls:
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    headers = {"Authorization": f"Bearer {token}"}
    state: dict[str, Any] = {}
    table, output = f"namespaces/{TABLE}", f"namespaces/{OUTPUT}"
    batch = [{"name": name} for name in inputs.batch_names]

    def send(method: str, path: str, body: object = b"") -> bytes:
        content = body if isinstance(body, bytes) else json.dumps(body).encode()
        return send_request(connection, method, f"/v1/{path}", content, headers)[0]

    def list_parts(_: str) -> None:
        query = ""
        while (page := json.loads(send("GET", f"{table}/parts?{query}")))["truncated"]:
            query = f"page_token={page['next_page_token']}"

    def restore(name: str) -> None:
        body = {"to_namespace": f"{name}.restored", "revision": state["revision"]}
        while (page := json.loads(send("POST", f"{table}/restores", body)))["truncated"]:
            body["start_after"] = page["next_start_after"]

    return {
        "list namespaces": lambda _: send("GET", "namespaces"),
        "get revision": lambda _: state.update(json.loads(send("GET", f"{output}/parts?limit=1"))),
        "publish": lambda name: state.update(
            operation=json.loads(send("PUT", f"{output}/parts/{name}", inputs.archive))
        ),
        "read changes": lambda _: send("GET", f"{output}/changes?after={state['revision']}"),
        "get outcome": lambda _: send(
            "GET", f"{output}/operations/{state['operation']['operation_id']}"
        ),
        "resolve": lambda name: send("GET", f"{output}/parts/{name}"),
        "read file": lambda name: send(
            "GET", f"{output}/parts/{name}/files/{urllib.parse.quote(inputs.first_path)}"
        ),
        "read part": lambda name: send("GET", f"{output}/parts/{name}/archive"),
        "resolve batch": lambda _: send("POST", f"{table}/resolves", {"parts": batch}),
        "read batch": lambda _: send(
            "POST", f"{table}/reads", {"parts": batch, "ranges": [{"path": "data"}]}
        ),
        "list": list_parts,
        "get properties": lambda _: send("GET", f"{output}/properties"),
        "open view": lambda _: state.update(json.loads(send("POST", f"{table}/views"))),
        "renew view": lambda _: send("POST", f"{table}/views/{state['view_id']}"),
        "list views": lambda _: send("GET", f"{table}/views"),
        "restore": restore,
        "release view": lambda _: send("DELETE", f"{table}/views/{state['view_id']}"),
    } | create_transaction_calls(
        inputs, lambda mutations: send("POST", "transactions", {"mutations": mutations})
    )


def create_python_calls(inputs: Inputs, client: deedstore.Client) -> Calls:
    state: dict[str, Any] = {}

    def convert_mutation(fields: dict[str, Any]) -> Any:
        return getattr(deedstore, fields.pop("type").title().replace("_", ""))(**fields)

    def read_batch(_: str) -> None:
        parts = client.resolve_parts(TABLE, inputs.batch_names)
        client.read_parts(filter(None, parts), ["data"])

    return {
        "list namespaces": lambda _: list(client.list_namespaces()),
        "get revision": lambda _: state.update(revision=client.get_revision(OUTPUT)),
        "publish": lambda name: state.update(
            outcome=check_committed(client.publish(OUTPUT, name, inputs.part_directory))
        ),
        "read changes": lambda _: client.read_changes(OUTPUT, state["revision"], wait_s=30),
        "get outcome": lambda _: client.wait_for_operation(OUTPUT, state["outcome"].operation_id),
        "resolve": lambda name: client.resolve(OUTPUT, name),
        "read file": lambda name: client.read_file(client.resolve(OUTPUT, name), inputs.first_path),
        "read part": lambda name: client.read_part(client.resolve(OUTPUT, name)),
        "resolve batch": lambda _: client.resolve_parts(TABLE, inputs.batch_names),
        "read batch": read_batch,
        "list": lambda _: list(client.list_parts(TABLE)),
        "get properties": lambda _: client.get_properties(OUTPUT),
        "open view": lambda _: state.update(view=client.open_view(TABLE)),
        "renew view": lambda _: client.renew_view(state["view"]),
        "list views": lambda _: client.list_views(TABLE),
        "restore": lambda name: client.restore(
            TABLE, f"{name}.restored", revision=state["view"].revision
        ),
        "release view": lambda _: client.release_view(state["view"]),
    } | create_transaction_calls(
        inputs, lambda mutations: check_committed(client.commit(map(convert_mutation, mutations)))
    )


def create_command_calls(inputs: Inputs, env: dict[str, str], *options: str) -> Calls:
    state: dict[str, Any] = {}

    def run(*arguments: object, stdin: bytes = b"") -> bytes:
        return run_deed(*arguments, *options, env=env, stdin=stdin).stdout

    def get_revision(_: str) -> None:
        state.update(json.loads(run("ls", OUTPUT, "--prefix=absent", "--json")))

    def run_transaction(name: str) -> None:
        body = {"mutations": describe_transactions(inputs, name)["transaction"]}
        run("transaction", "-", stdin=json.dumps(body).encode())

    return {
        "list namespaces": lambda _: run("ls"),
        "get revision": get_revision,
        "publish": lambda name: state.update(
            operation=json.loads(run("publish", OUTPUT, name, inputs.part_directory, "--json"))
        ),
        "read changes": lambda _: run("watch", OUTPUT, "--once", "--after", state["revision"]),
        "get outcome": lambda _: run("operation", OUTPUT, state["operation"]["operation_id"]),
        "resolve": lambda name: run("resolve", OUTPUT, name),
        "read file": lambda name: run("cat", OUTPUT, name, inputs.first_path),
        "read part": lambda name: run("fetch", OUTPUT, name, inputs.part_directory.with_name(name)),
        "resolve batch": lambda _: run("resolve", TABLE, *inputs.batch_names),
        "read batch": lambda _: run("scan", TABLE, "data", "--prefix=batch/"),
        "list": lambda _: run("ls", TABLE),
        "get properties": lambda _: run("properties", OUTPUT),
        "open view": lambda _: state.update(json.loads(run("view", "open", TABLE, "--json"))),
        "renew view": lambda _: run("view", "renew", TABLE, state["view_id"]),
        "list views": lambda _: run("view", "ls", TABLE),
        "restore": lambda name: run(
            "restore", TABLE, f"--to={name}.restored", "--revision", state["revision"]
        ),
        "release view": lambda _: run("view", "release", TABLE, state["view_id"]),
        "clone": lambda name: run("clone", OUTPUT, name, f"{name}c"),
        "rename": lambda name: run("rename", OUTPUT, name, f"{name}r"),
        "remove": lambda name: run("rm", OUTPUT, f"{name}c"),
        "transaction": run_transaction,
        "snapshot": lambda name: run("snapshot", TABLE, f"{name}.a"),
        "set properties": lambda name: run("set-properties", f"{name}.a"),
        "rename namespace": lambda name: run("rename-namespace", f"{name}.a", f"{name}.b"),
        "exchange": lambda name: run("exchange-namespaces", f"{name}.b", f"{name}.batch"),
        "drop": lambda name: run("drop", f"{name}.batch"),
        "delete namespace": lambda name: run("delete-namespace", f"{name}.b"),
    }


def create_gateway_calls(inputs: Inputs, env: dict[str, str]) -> Calls:
    """`env` has the AWS variables for the gateway. The object is the archive of the part."""
    connection = http.client.HTTPConnection(env["AWS_ENDPOINT_URL"].removeprefix("http://"))

    def send(
        method: str, target: str, body: bytes = b"", headers: dict[str, str] | None = None
    ) -> tuple[bytes, http.client.HTTPMessage]:
        unsigned = {"x-amz-content-sha256": "UNSIGNED-PAYLOAD"} | (headers or {})
        signed_headers = sign_request(env, method, target, body, unsigned)
        return send_request(connection, method, target, body, signed_headers)

    def find_element(name: str, document: bytes) -> str:
        match = re.search(f"<{name}>(.*?)<".encode(), document)
        return urllib.parse.quote(match[1], safe="") if match else ""

    def list_objects(_: str) -> None:
        query = "list-type=2"
        while token := find_element("NextContinuationToken", send("GET", f"/{TABLE}?{query}")[0]):
            query = f"continuation-token={token}&list-type=2"

    def upload_multipart(name: str) -> None:
        key = f"/{OUTPUT}/{name}m"
        query = "uploadId=" + find_element("UploadId", send("POST", f"{key}?uploads=")[0])
        etag = send("PUT", f"{key}?partNumber=1&{query}", inputs.archive)[1]["ETag"]
        part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
        document = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"
        send("POST", f"{key}?{query}", document.encode())

    return {
        "list namespaces": lambda _: send("GET", "/"),
        "publish": lambda name: send("PUT", f"/{OUTPUT}/{name}", inputs.archive),
        "resolve": lambda name: send("HEAD", f"/{OUTPUT}/{name}"),
        "read file": lambda name: send("GET", f"/{OUTPUT}/{name}", b"", {"range": "bytes=0-9999"}),
        "read part": lambda name: send("GET", f"/{OUTPUT}/{name}"),
        "list": list_objects,
        "clone": lambda name: send(
            "PUT", f"/{OUTPUT}/{name}c", b"", {"x-amz-copy-source": f"/{OUTPUT}/{name}"}
        ),
        "remove": lambda name: send("DELETE", f"/{OUTPUT}/{name}c"),
        "multipart upload": upload_multipart,
    }
