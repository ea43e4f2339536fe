"""docs/openapi.yml describes exactly what a node accepts and returns."""

import http.client
import json
import re
import socket
import urllib.parse
from pathlib import Path

import jsonschema
import yaml
from harness import REPOSITORY_ROOT, create_operation_id, create_tar

DESCRIPTION = yaml.safe_load((REPOSITORY_ROOT / "docs/openapi.yml").read_text())


def resolve_references(value):
    """Also forbids undescribed fields, which clients of the published description must ignore."""
    if isinstance(value, list):
        return [resolve_references(element) for element in value]
    if not isinstance(value, dict):
        return value
    if "$ref" in value:
        _, _, section, name = value["$ref"].split("/")
        return resolve_references(DESCRIPTION["components"][section][name])
    resolved = {key: resolve_references(element) for key, element in value.items()}
    if value.get("type") == "object" and "properties" in value:
        resolved["additionalProperties"] = False
    if value.get("nullable"):
        resolved["type"] = [value["type"], "null"]
    return resolved


PATHS = resolve_references(DESCRIPTION["paths"])
OPERATIONS = {
    operation["operationId"]: operation
    | {
        "method": method.upper(),
        "path": path,
        "parameters": item["parameters"] + operation.get("parameters", []),
    }
    for path, item in PATHS.items()
    for method, operation in item.items()
    if method != "parameters"
}


class DescribedClient:
    """Builds each request from the description alone, and validates its response."""

    def __init__(self, node, namespace):
        self.node = node
        self.namespace = namespace
        self.called_names = set()

    def call_operation(self, operation_name, body=None, expected_status=200, **arguments):
        self.called_names.add(operation_name)
        operation = OPERATIONS[operation_name]
        locations = {parameter["name"]: parameter["in"] for parameter in operation["parameters"]}
        inputs = {"path": {"namespace": self.namespace}, "query": {}, "header": {}}
        for name, value in arguments.items():
            inputs[locations[name]][name] = value
        if isinstance(body, dict):
            jsonschema.validate(
                body, operation["requestBody"]["content"]["application/json"]["schema"]
            )
            body = json.dumps(body).encode()
        segments = {
            name: urllib.parse.quote(value, safe="") for name, value in inputs["path"].items()
        }
        path = operation["path"].format(**segments)
        response = self.node.request(
            operation["method"], path, body, inputs["header"], **inputs["query"]
        )
        response.expect(expected_status)
        described = operation["responses"].get(
            str(response.status), operation["responses"]["default"]
        )
        ((media_type, content),) = described["content"].items()
        assert response.headers["Content-Type"].startswith(media_type), operation_name
        if media_type != "application/json":
            return response.body
        jsonschema.validate(response.json, content["schema"])
        return response.json


def test_description_is_valid_openapi():
    schema_path = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")
    jsonschema.validate(DESCRIPTION, json.loads(schema_path.read_text()))


def test_description_has_an_operation_for_each_handler():
    source = (REPOSITORY_ROOT / "src/server/router.cc").read_text()
    routes = re.search(r"CreateRoutes\(\) \{.*?\n\}", source, re.DOTALL)[0]
    assert len(re.findall(r"\bHandle[A-Z]", routes)) == len(OPERATIONS)


def test_node_accepts_exactly_the_described_query_parameters(cluster, namespace):
    parameters = DESCRIPTION["components"]["parameters"]
    names = {name for name, parameter in parameters.items() if parameter["in"] == "query"} - {
        "timeout_ms"
    }
    for operation in OPERATIONS.values():
        path = re.sub(r"\{\w+\}", namespace, operation["path"])
        # The node names the first unknown parameter, so it executes none of these requests.
        accepted_names = {
            name
            for name in names
            if "zzz"
            in cluster.nodes[0]
            .request(operation["method"], path, **{name: "1", "zzz": "1"})
            .expect(400)
            .json["message"]
        }
        assert accepted_names == names & {
            parameter["name"] for parameter in operation["parameters"]
        }, path


def commit_each_type_of_mutation(client):
    call = client.call_operation
    upload_id = call("openUpload")["upload_id"]
    call("uploadFile", b"text", upload_id=upload_id, path="directory/file", put_number=7)
    call("finishUpload", {"put_numbers": [7]}, upload_id=upload_id)
    attributes = {"text": "value", "binary": {"hex": "ff"}}
    mutations = {
        "set_properties": {"attributes": attributes, "max_shards": 2, "shard_key_delimiter": "/"},
        "require_properties": {},
        "put": {"name": "a", "upload_id": upload_id, "attributes": attributes, "ttl_ms": 10**7},
        "require": {"name": "a"},
        "clone": {"name": "a", "to_name": "b", "remove_paths": ["directory/file"]},
        "rename": {"name": "b", "to_name": "c"},
        "concatenate": {"sources": [{"name": "c"}], "to_name": "d"},
        "remove": {"name": "e", "ignore_missing": True},
        "snapshot": {"to_namespace": client.namespace + "_a"},
        "drop": {"prefix": "d", "permanent": False},
        "exchange_namespaces": {"to_namespace": client.namespace + "_a"},
        "rename_namespace": {
            "namespace": client.namespace + "_a",
            "to_namespace": client.namespace + "_b",
        },
        "delete_namespace": {"namespace": client.namespace + "_b"},
    }
    assert set(mutations) == set(
        DESCRIPTION["components"]["schemas"]["Mutation"]["discriminator"]["mapping"]
    )
    for name, fields in mutations.items():
        call(
            "commitTransaction",
            {"mutations": [{"type": name, "namespace": client.namespace} | fields]},
        )


def test_each_operation_returns_its_described_response(cluster, namespace):
    client = DescribedClient(cluster.nodes[0], namespace)
    call = client.call_operation
    archive = create_tar({"directory/file": b"content"})
    operation_id = create_operation_id()
    call("publishPart", archive, name="p/1", **{"Idempotency-Key": operation_id})
    call("publishPart", archive, 412, name="p/1")
    call("waitForOperation", operation_id=operation_id)
    call("waitForOperation", None, 504, operation_id=create_operation_id(), timeout_ms=100)
    call("abortOperation", None, 412, operation_id=create_operation_id())
    revision = call("listParts", delimiter="/")["revision"]
    commit_each_type_of_mutation(client)
    assert call("readChanges", after=revision, include_attributes="true")["changes"]
    assert call("listParts", limit=1, include_attributes="true")["truncated"]
    call("resolvePart", name="a")
    call("resolvePart", None, 404, name="absent")
    call("resolveParts", {"parts": [{"name": "a"}, {"name": "absent"}]})
    assert (
        call("readFile", None, 206, name="p/1", path="directory/file", Range="bytes=0-2") == b"con"
    )
    call("readArchive", name="a")
    call(
        "readParts", {"parts": [{"name": "a"}], "ranges": [{"path": "directory/file", "length": 1}]}
    )
    call("releaseUpload", upload_id=call("stageUpload", archive)["upload_id"])
    view = call("openView", lease_ms=600_000)
    for name in (
        "listViews",
        "getProperties",
        "listNamespaces",
        "getStatus",
        "getFleet",
        "getTop",
        "readLog",
        "getHealth",
        "getMetrics",
    ):
        call(name)
    call("restoreParts", {"revision": view["revision"], "to_namespace": namespace + "_b"})
    call("renewView", view_id=view["view_id"])
    call("releaseView", view_id=view["view_id"])
    call("createSnapshot", {"to_namespace": namespace + "_c"})
    call("removePart", name="a")
    call("dropParts")
    assert client.called_names == set(OPERATIONS)


def test_overloaded_reads_return_their_described_response(cluster, namespace):
    address = urllib.parse.urlsplit(cluster.nodes[0].url)
    for name in ("readChanges", "waitForOperation"):
        operation = OPERATIONS[name]
        arguments = {"operation_id": create_operation_id()} if name == "waitForOperation" else {}
        path = operation["path"].format(namespace=namespace, **arguments)
        # The node ends the wait of a client that has shut down its output.
        with socket.create_connection((address.hostname, address.port)) as caller:
            caller.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            caller.shutdown(socket.SHUT_WR)
            response = http.client.HTTPResponse(caller)
            response.begin()
            body = json.load(response)
        assert (response.status, body["outcome"]) == (503, "unresolved")
        described = operation["responses"].get("503", operation["responses"]["default"])
        jsonschema.validate(body, described["content"]["application/json"]["schema"])
