"""The change feed and the resolve of many names, through each interface."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from deedstore import Client, Committed, Put, Remove
from harness import TIMEOUT_S, format_path, wait_until


def create_client(*nodes):
    return Client([node.url for node in nodes], token="", timeout_s=TIMEOUT_S)


def get_revision(node, namespace):
    return node.request("GET", format_path(namespace, "parts")).expect(200).json["revision"]


def read_changes(node, namespace, **query):
    return node.request("GET", format_path(namespace, "changes"), **query)


def test_http_returns_one_entry_for_each_transaction(cluster, namespace):
    writer, reader = cluster.nodes[:2]
    version = writer.publish(namespace, "a", {"f": b"1"}).get_version()
    revision = get_revision(writer, namespace)
    empty = read_changes(reader, namespace, after=revision, timeout_ms=0).expect(200).json
    assert empty == {"revision": revision, "changes": []}
    with ThreadPoolExecutor() as executor:
        waiting = executor.submit(read_changes, reader, namespace, after=revision, timeout_ms=90000)
        rename = {"type": "rename", "namespace": namespace, "name": "a", "to_name": "b"}
        operation_id = writer.commit(rename).expect(200).json["operation_id"]
        page = waiting.result().expect(200).json
    listing = writer.request("GET", format_path(namespace, "parts")).json
    removed = [{"name": "a", "version": version}]
    change = {
        "operation_id": operation_id,
        "principal": f"node:{writer.server_id}",
        "commit_time_ms": listing["parts"][0]["commit_time_ms"],
        "added": listing["parts"],
        "removed": removed,
    }
    assert page == {"revision": listing["revision"], "changes": [change]}


def test_http_rejects_invalid_revisions(cluster, namespace):
    node = cluster.nodes[0]
    for after in ("", "damaged", get_revision(node, namespace + ".other")):
        assert "after" in read_changes(node, namespace, after=after).expect(400).json["message"]


def test_cli_prints_changes(cluster, namespace):
    node = cluster.nodes[0]
    revision = get_revision(node, namespace)
    outcome = node.publish(namespace, "a", {"f": b""})
    arguments = ("watch", namespace, "--after", revision, "--once")
    current_revision = get_revision(node, namespace)
    assert cluster.run_deed(*arguments).stdout.decode().splitlines() == [
        f"added\ta\t{outcome.get_version()}\t{outcome.json['operation_id']}",
        f"revision\t{current_revision}",
    ]
    change = json.loads(cluster.run_deed(*arguments, "--json", "--node", node.url).stdout)
    assert [part["name"] for part in change["added"]] == ["a"]
    assert change["revision"] == current_revision


def test_python_follows_across_the_kill_of_the_leader(start_cluster, namespace):
    cluster = start_cluster(3)
    client = create_client(*cluster.nodes)
    pages = client.watch(namespace)
    committed_ids, received_ids, table = [], [], {}
    for index in range(6):
        if index == 3:
            wait_until(lambda: namespace in cluster.nodes[0].get_status()["led_namespaces"])
            cluster.nodes[0].kill()
        sources = [Remove(namespace, f"p{index - 1}")] if index % 2 else []
        outcome = client.commit([*sources, Put(namespace, f"p{index}", {"f": b"x"})])
        assert isinstance(outcome, Committed)
        committed_ids.append(outcome.operation_id)
        for change in next(pages).changes if index % 2 == 0 else ():
            received_ids.append(change.operation_id)
            apply_change(change, table)
    while len(received_ids) < len(committed_ids):
        for change in next(pages).changes:
            received_ids.append(change.operation_id)
            apply_change(change, table)
    assert received_ids == committed_ids
    assert table == {part.name: part for part in client.list_parts(namespace)}


def apply_change(change, table):
    for part in change.removed:
        assert table.pop(part.name).version == part.version
    table.update({part.name: part for part in change.added})


def test_each_interface_resolves_many_names(cluster, namespace):
    node = cluster.nodes[1]
    for name in ("a", "b é"):
        cluster.nodes[0].publish(namespace, name, {"f": name.encode()}).expect(200)
    names = ["b é", "absent", "a"]
    expected = [node.resolve(namespace, "b é").json, None, node.resolve(namespace, "a").json]
    body = {"parts": [{"name": name} for name in names]}
    response = node.request("POST", format_path(namespace, "resolves"), body)
    assert response.expect(200).json == {"parts": expected}
    for options in ((), ("--node", node.url)):
        result = cluster.run_deed("resolve", namespace, *names, "--json", *options)
        assert json.loads(result.stdout) == {"parts": expected}

    client = create_client(node)
    listed = list(client.list_parts(namespace))
    node.publish(namespace, "a", {"f": b"new"}, overwrite="true").expect(200)
    parts = client.resolve_parts(namespace, [*listed, "a", *["absent"] * 5000])
    assert [client.read_file(part, "f") for part in parts[:3]] == [b"a", "b é".encode(), b"new"]
    assert parts[3:] == [None] * 5000


@pytest.mark.parametrize(
    ("body", "status", "cause"),
    [
        ({"names": ["a"]}, 400, "parts"),
        ({"parts": ["a"]}, 400, "parts[0]"),
        ({"parts": [{"name": "a"}, {"name": "a", "verison": "1-1"}]}, 400, "parts[1]"),
        ({"parts": [{"name": "a\0"}]}, 400, "parts[0]"),
        ({"parts": [{"name": "a"}] * 10_001}, 413, "10000"),
    ],
)
def test_http_rejects_invalid_resolves(cluster, namespace, body, status, cause):
    response = cluster.nodes[0].request("POST", format_path(namespace, "resolves"), body)
    assert cause in response.expect(status).json["message"]
