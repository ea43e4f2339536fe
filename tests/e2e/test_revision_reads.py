"""Reads at a revision, and the attributes in listings and in the feed, through each interface."""

import json

import pytest
from client_fixtures import create_client, expect_committed
from deedstore import NotFoundError
from harness import format_path

ATTRIBUTES = {"min": "1", "max": b"\xff"}
ATTRIBUTES_JSON = {"max": {"hex": "ff"}, "min": "1"}


@pytest.fixture
def revision(cluster, namespace):
    """A revision after which "part" was replaced and "later" was added."""
    client = create_client(cluster.nodes[0].url)
    expect_committed(client.publish(namespace, "part", {"f": b"old"}))
    revision = client.get_revision(namespace)
    expect_committed(
        client.publish(namespace, "part", {"f": b"new"}, overwrite=True, attributes=ATTRIBUTES)
    )
    expect_committed(client.publish(namespace, "later", {"f": b"new"}))
    return revision


def test_python_resolves_at_a_revision(cluster, namespace, revision):
    client = create_client(cluster.nodes[1].url)
    part = client.resolve(namespace, "part", revision=revision)
    assert client.read_part(part) == {"f": b"old"}
    assert client.resolve_parts(namespace, ["later", "part"], revision=revision) == [None, part]
    with pytest.raises(NotFoundError):
        client.resolve(namespace, "later", revision=revision)


@pytest.mark.parametrize(
    ("method", "segments", "body"),
    [
        ("GET", ["parts", "part", "files", "f"], None),
        ("GET", ["parts", "part", "archive"], None),
        ("POST", ["reads"], {"parts": [{"name": "part"}], "ranges": [{"path": "f"}]}),
    ],
)
def test_http_reads_at_a_revision(cluster, namespace, revision, method, segments, body):
    def read(**query):
        return cluster.nodes[1].request(method, format_path(namespace, *segments), body, **query)

    assert b"old" in read(revision=revision).expect(200).body
    for invalid_revision in ("", revision[1:]):
        assert "revision" in read(revision=invalid_revision).expect(400).json["message"]
    assert "version" in read(revision=revision, version="1-1").expect(400).json["message"]


@pytest.mark.parametrize("is_embedded", [True, False])
def test_commands_read_at_a_revision(cluster, namespace, revision, tmp_path, is_embedded):
    options = ("--revision", revision, *(() if is_embedded else ("--node", cluster.nodes[1].url)))
    assert cluster.run_deed("cat", namespace, "part", "f", *options).stdout == b"old"
    cluster.run_deed("fetch", namespace, "part", tmp_path / "copy", *options)
    assert (tmp_path / "copy/f").read_bytes() == b"old"
    output = cluster.run_deed("resolve", namespace, "part", "later", "--json", *options).stdout
    assert [part is None for part in json.loads(output)["parts"]] == [False, True]


def test_python_lists_and_watches_attributes(cluster, namespace, revision):
    client = create_client(cluster.nodes[1].url)
    assert {part.attributes for part in client.list_parts(namespace)} == {None}
    parts = list(client.list_parts(namespace, page_size=1, include_attributes=True))
    assert [part.attributes for part in parts] == [{}, ATTRIBUTES] and len(set(parts)) == 2
    page = next(client.watch(namespace, revision, include_attributes=True))
    assert page.changes[0].added == (parts[1],)


@pytest.mark.parametrize("is_embedded", [True, False])
def test_commands_print_attributes(cluster, namespace, revision, is_embedded):
    options = ("--include-attributes", *(() if is_embedded else ("--node", cluster.nodes[1].url)))
    for command in (("ls", namespace), ("watch", namespace, "--once", "--after", revision)):
        line = cluster.run_deed(*command, *options).stdout.splitlines()[1]
        assert json.loads(line.split(b"\t")[4]) == ATTRIBUTES_JSON


def test_reads_with_min_revision_see_that_commit(cluster, namespace):
    writer, reader = (create_client(node.url) for node in cluster.nodes[:2])
    expect_committed(writer.publish(namespace, "first", {"f": b"1"}))
    options = {"min_revision": writer.publish(namespace, "part", {"f": b"new"}).revision}
    part = reader.resolve(namespace, "part", **options)
    assert reader.resolve_parts(namespace, ["absent", "part"], **options) == [None, part]
    listed_parts = reader.list_parts(namespace, page_size=1, **options)
    assert [listed.name for listed in listed_parts] == ["first", "part"]
    path = format_path(namespace, "parts", "part", "files", "f")
    assert cluster.nodes[1].request("GET", path, **options).expect(200).body == b"new"
    cluster.nodes[1].request("GET", path, min_revision="invalid").expect(400)
    for node_flags in ((), ("--node", cluster.nodes[2].url)):
        flags = ("--min-revision", options["min_revision"], *node_flags)
        assert cluster.run_deed("cat", namespace, "part", "f", *flags).stdout == b"new"
        assert b"part" in cluster.run_deed("ls", namespace, *flags).stdout
        cluster.run_deed("ls", namespace, "--min-revision", "invalid", *node_flags, exit_code=2)


def test_read_by_name_starts_beside_its_proof(start_cluster):
    writer, reader = start_cluster(2, "--in-memory", "--latency", "s3").nodes
    path = format_path("table", "parts", "part", "files", "f")
    for index in range(10):
        content = b"%d" % index
        create_client(writer.url).publish("table", "part", {"f": content}, overwrite=True)
        assert reader.request("GET", path).expect(200).body == content
    assert reader.get_status()["counters"]["service.speculative_reads"] > 0
