"""Attribute values that are not UTF-8, through the HTTP API, Python and the commands."""

import json

import deedstore as deed
import pytest
from client_fixtures import create_client, expect_committed

ATTRIBUTES = {"binary": b"k\xff\xfey", "text": "k\u00e9y"}


def test_binary_value_survives_a_resolve_and_a_backup(start_cluster):
    cluster = start_cluster(1, "--in-memory")
    with create_client(cluster.nodes[0].url) as client:
        put = deed.Put("t", "part", {"f": b"1"}, attributes=ATTRIBUTES)
        expect_committed(client.commit([put]))
        assert client.resolve("t", "part").attributes == ATTRIBUTES
    cluster.run_deed("backup", "--to", "s3://deed/backup")
    result = cluster.run_deed("resolve", "t", "part", "--json", "--pool", "s3://deed/backup")
    expected = {"binary": {"hex": "6bfffe79"}, "text": "k\u00e9y"}
    assert json.loads(result.stdout)["attributes"] == expected


@pytest.mark.parametrize("value", [1, {}, {"hex": 1}, {"hex": "f"}, {"hex": "ff", "other": ""}])
def test_malformed_value_is_rejected(cluster, namespace, value):
    node = cluster.nodes[0]
    upload_id = node.stage(namespace, {"f": b"1"})
    put = {"type": "put", "namespace": namespace, "name": "part", "upload_id": upload_id}
    assert b"attributes" in node.commit(put | {"attributes": {"key": value}}).expect(400).body
