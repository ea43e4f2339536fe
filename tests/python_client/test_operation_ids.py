"""Aligned operation ids, in the Python client, the command and the HTTP API."""

import os
import re
import uuid
from pathlib import Path

import deedstore as deed
import pytest
from client_fixtures import create_client, expect_committed
from deedstore.mutations import encode_mutation
from harness import run_deed

MANUAL = Path(__file__).parents[2] / "docs/http-api.md"


@pytest.fixture
def client(cluster):
    with create_client(*(node.url for node in cluster.nodes)) as created:
        yield created


def test_clients_match_the_vectors_of_the_manual(monkeypatch):
    plain_id = uuid.UUID("0194a0c2-7b1e-7c3d-8e4f-5a6b7c8d9e0f")
    vectors = re.findall(r"\| `(\S+)` \|(?: `(\S+)`)? \| `(0194a0c2\S+)` \|", MANUAL.read_text())
    assert len(vectors) == 3
    for home, shard_key, expected in vectors:
        printed = run_deed("operation-id", home, shard_key).stdout.decode().strip()
        assert (printed[14], printed[28:]) == ("a", expected[28:])
    monkeypatch.setattr(os, "urandom", lambda count: plain_id.bytes[6 : 6 + count])
    for home, shard_key, expected in vectors:
        assert deed.create_aligned_id(home, shard_key, plain_id.int >> 80) == expected


def test_the_client_aligns_each_mutation_like_a_node(cluster, client, namespace):
    low, high = f"{namespace}.a", f"{namespace}.b"
    mutations = [deed.Remove(low, "p"), deed.Require(low, "p"), deed.Drop(low, prefix="x")]
    for source, target in [(low, high), (high, low)]:
        mutations += [
            deed.Rename(source, "p", "q", to_namespace=target),
            deed.Clone(source, "p", "q", to_namespace=target),
            deed.Concatenate(source, [deed.Source("p")], "q", to_namespace=target),
            deed.Snapshot(source, target),
        ]
    for mutation in mutations:
        transaction = [deed.Require(f"{namespace}.c", "first"), mutation]
        body = {"mutations": [encode_mutation(entry, None) for entry in transaction]}
        node_id = cluster.nodes[0].request("POST", "/v1/transactions", body).json["operation_id"]
        client_id = client.commit(transaction).operation_id
        assert (client_id[14], client_id[28:]) == (node_id[14], node_id[28:]), mutation


def test_a_default_id_is_rejected_outside_its_home(client, namespace):
    outcome = expect_committed(client.publish(f"{namespace}.a", "p", {"f": b"1"}))
    with pytest.raises(deed.InvalidRequestError, match="another home"):
        client.publish(f"{namespace}.b", "p", {"f": b"1"}, operation_id=outcome.operation_id)
    with pytest.raises(deed.InvalidRequestError, match="another home"):
        client.abort_operation(f"{namespace}.b", outcome.operation_id)
    assert list(client.list_namespaces(prefix=f"{namespace}.")) == [f"{namespace}.a"]


def test_an_aborted_plain_id_names_no_home(client, namespace):
    assert client.abort_operation(namespace, deed.create_operation_id()).namespace == ""
    aligned_id = deed.create_aligned_id(namespace, "p")
    assert client.abort_operation(namespace, aligned_id).namespace == namespace


def test_a_first_name_excludes_the_outcome_of_another_operation(cluster, client, namespace):
    outcome = expect_committed(client.publish(namespace, "a &b", {"f": b"1"}))
    operation_id = outcome.operation_id
    for call in (client.wait_for_operation, client.abort_operation):
        assert call(namespace, operation_id, first_name="a &b") == outcome
        for first_name in ("other", ""):
            with pytest.raises(deed.InvalidRequestError, match="first name other than"):
                call(namespace, operation_id, first_name=first_name)
    command = ["operation", namespace, operation_id, "--node", cluster.nodes[0].url, "--first-name"]
    assert b"committed" in run_deed(*command, "a &b").stdout
    for first_name in ("other", ""):
        assert b"operation_id_reused" in run_deed(*command, first_name, exit_code=2).stderr


def test_an_unresolved_outcome_states_its_first_name(cluster, client, namespace):
    path = f"/v1/namespaces/{namespace}/operations/{deed.create_operation_id()}"
    reply = cluster.nodes[0].request("GET", f"{path}?timeout_ms=1&first_name=p")
    assert (reply.json["outcome"], reply.json["first_name"]) == ("unresolved", "p")
    with deed.Client("http://127.0.0.1:1", timeout_s=0.05) as unconnected:
        assert unconnected.commit([deed.Rename("b", "p", "q", to_namespace="a")]).first_name == "q"
