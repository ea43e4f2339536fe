"""Bad requests get a clear error and commit nothing."""

import contextlib
import gzip
import http.client
import io
import json
import socket
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import TIMEOUT_S, create_tar, format_path


def get_peak_memory_mib(node):
    status = Path(f"/proc/{node.description['pid']}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) >> 10


def create_tar_with_entry(prefix_bytes, name, entry_type=tarfile.REGTYPE):
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w", errors="surrogateescape") as archive:
        first = tarfile.TarInfo("first")
        first.size = prefix_bytes
        archive.addfile(first, io.BytesIO(bytes(prefix_bytes)))
        entry = tarfile.TarInfo(name)
        entry.type = entry_type
        entry.linkname = "first" if entry.issym() or entry.islnk() else ""
        archive.addfile(entry)
    return output.getvalue()


def cut_tar(prefix_bytes, end_offset):
    """Returns an archive that stops `end_offset` bytes after the end of its first entry."""
    return create_tar_with_entry(prefix_bytes, "second")[: 512 + prefix_bytes + end_offset]


BAD_ARCHIVES = {
    "cut_in_content": (lambda n: cut_tar(n, -100), 400, "truncated"),
    "cut_between_entries": (lambda n: cut_tar(n, 0), 400, "end-of-archive marker"),
    "cut_in_header": (lambda n: cut_tar(n, 100), 400, "truncated"),
    "cut_before_marker": (lambda n: cut_tar(n, 512), 400, "end-of-archive marker"),
    "concatenated": (lambda n: create_tar_with_entry(n, "b") * 2, 400, "data after"),
    "parent_path": (lambda n: create_tar_with_entry(n, "a/../../b"), 400, "'..'"),
    "parent_directory": (lambda n: create_tar_with_entry(n, "..", tarfile.DIRTYPE), 400, "'..'"),
    "absolute_path": (lambda n: create_tar_with_entry(n, "/b"), 400, "relative"),
    "symbolic_link": (lambda n: create_tar_with_entry(n, "b", tarfile.SYMTYPE), 400, "link"),
    "hard_link": (lambda n: create_tar_with_entry(n, "b", tarfile.LNKTYPE), 400, "link"),
    "device": (lambda n: create_tar_with_entry(n, "b", tarfile.CHRTYPE), 400, "device"),
    "duplicate": (lambda n: create_tar_with_entry(n, "./first"), 400, '"first"'),
    "file_as_directory": (lambda n: create_tar_with_entry(n, "first/b"), 400, '"first'),
    "long_path": (lambda n: create_tar_with_entry(n, "p" * 1025), 413, "limit is 1024"),
    "invalid_utf8": (lambda n: create_tar_with_entry(n, "\udcff"), 400, "UTF-8"),
    "compressed": (lambda n: gzip.compress(create_tar_with_entry(n, "b")), 400, "compressed"),
    "empty_body": (lambda n: b"", 400, "truncated"),
}


@pytest.fixture
def node(cluster, namespace):
    """A node whose `namespace` must still be empty after the test."""
    yield cluster.nodes[0]
    assert cluster.nodes[1].list_names(namespace) == []


@pytest.mark.parametrize("prefix_bytes", [1024, 5 * 2**20])
@pytest.mark.parametrize("case", BAD_ARCHIVES)
def test_bad_archive(node, namespace, case, prefix_bytes):
    create_body, status, expected_text = BAD_ARCHIVES[case]
    response = node.request("PUT", format_path(namespace, "parts", "p"), create_body(prefix_bytes))
    assert expected_text in response.expect(status).json["message"]


@pytest.mark.parametrize("file_bytes", [10, 5 * 2**20])
def test_body_that_ends_after_a_complete_archive_but_before_its_length(node, namespace, file_bytes):
    body = create_tar({"f": bytes(file_bytes)})
    head = f"PUT {format_path(namespace, 'parts', 'p')} HTTP/1.1\r\nHost: localhost\r\n"
    head += f"Content-Length: {len(body) + 1}\r\n\r\n"
    port = int(node.url.rpartition(":")[2])
    with socket.create_connection(("127.0.0.1", port), TIMEOUT_S) as connection:
        connection.sendall(head.encode() + body)
        connection.shutdown(socket.SHUT_WR)
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert response.status == 400
        assert "incomplete" in json.load(response)["message"]


@pytest.mark.parametrize(
    ("suffix", "headers", "status", "expected_text"),
    [
        ("n" * 1025, {}, 413, "limit is 1024"),
        ("", {}, 400, "empty"),
        ("%FF", {}, 400, "UTF-8"),
        ("a%00b", {}, 400, "NUL"),
        ("a%2", {}, 400, "%"),
        ("a/b", {}, 400, "%2F"),
        ("p?if_version=1", {}, 400, '"if_version"'),
        ("p?timeout_ms=-1", {}, 400, "timeout_ms"),
        ("p?timeout_ms=1&timeout_ms=2", {}, 400, "duplicate"),
        ("p?overwrite=yes", {}, 400, "overwrite"),
        ("p?overwrite=true", {"If-Match": '"1"'}, 400, "exclude"),
        ("p", {"If-Match": "*"}, 400, "If-Match"),
        ("p", {"If-Match": ""}, 400, "If-Match"),
        ("p", {"If-Unmodified-Since": "x"}, 400, "If-Unmodified-Since"),
        ("p?timeout_ms=%2B5", {}, 400, "timeout_ms"),
        ("p?timeout_ms=", {}, 400, "timeout_ms"),
        ("p", {"If-Version": "1"}, 400, "If-Version"),
        ("p", {"content-range": "bytes 0-9/20"}, 400, "ange"),
        ("p", {"Content-Encoding": "gzip"}, 400, "Content-Encoding"),
        ("p", {"Content-MD5": "AAAA"}, 400, "Content-MD5"),
        ("p", {"X-HTTP-Method-Override": "GET"}, 400, "Override"),
        ("p", {"Idempotency-Key": "123"}, 400, "UUIDv7"),
        ("p", {"Origin": "http://localhost"}, 403, "Origin"),
        ("p", {"Host": "rebound.invalid"}, 403, "Host"),
        ("p", {"Host": "127.0.0.1.invalid"}, 403, "Host"),
    ],
)
def test_bad_publish_request(node, namespace, suffix, headers, status, expected_text):
    path = f"{format_path(namespace, 'parts')}/{suffix}"
    response = node.request("PUT", path, create_tar({"f": b"1"}), headers)
    assert expected_text in response.expect(status).json["message"]


def test_removal_with_an_undeclared_input_removes_nothing(cluster, namespace):
    node = cluster.nodes[0]
    version = node.publish(namespace, "p", {"f": b"1"}).get_version()
    part_path, body = format_path(namespace, "parts", "p"), b'{"prefix": "other"}'
    for path in (format_path(namespace), part_path):
        assert "no body" in node.request("DELETE", path, body).expect(400).json["message"]
        node.request("DELETE", path, iter([body])).expect(400)  # Chunked.
        node.request("DELETE", path, None, {"Range": "bytes=0-0"}).expect(400)
        node.request("DELETE", path, prefix="other").expect(400)
    repeated = {"If-Match": f'"{version}"', "if-match": '"9-9"'}
    assert b"duplicate" in node.request("DELETE", part_path, None, repeated).expect(400).body
    node.request("GET", f"{part_path}/archive", None, {"Range": "bytes=1-"}).expect(400)

    harmless = {"If-None-Match": '"9-9"', "X-Forwarded-For": "127.0.0.1"}
    node.request("GET", part_path, None, harmless).expect(200)
    node.request("DELETE", part_path, iter([])).expect(200)


def test_other_bad_requests(node, namespace):
    assert "limit is 255" in node.publish("n" * 256, "p", {"f": b""}).expect(413).json["message"]
    response = node.request("GET", format_path(namespace, "parts"), limit=10_001)
    assert "10000" in response.expect(400).json["message"]
    assert node.request("POST", "/healthz").expect(405).headers["Allow"] == "GET"
    node.request("DELETE", format_path(namespace), None, {"If-Match": '"1"'}).expect(400)
    node.request("GET", format_path(namespace, "operations", "1")).expect(400)
    node.request("POST", format_path(namespace, "snapshots"), {"to": "x"}).expect(400)


@pytest.mark.parametrize(
    ("template", "status", "expected_text"),
    [
        ("", 400, "malformed JSON"),
        ('{"mutations": [{PUT}', 400, "line 1, column"),
        ('{"mutations": [{PUT}]} x', 400, "malformed JSON"),
        ("[{PUT}]", 400, "object"),
        ('{"mutations": []}', 400, "at least one"),
        ('{"mutations": [{PUT}], "timeout": 1}', 400, '"timeout"'),
        ('{"mutations": [{PUT, "if_verison": "1"}]}', 400, '"if_verison"'),
        ('{"mutations": [{PUT, "if_version": 1}]}', 400, "string"),
        ('{"mutations": [{PUT, "if_version": ""}]}', 400, "empty"),
        ('{"mutations": [{PUT, "if_version": "1", "if_version": null}]}', 400, "duplicate"),
        ('{"mutations": [{PUT, "if_version": "1", "overwrite": true}]}', 400, "excludes"),
        ('{"mutations": [{PUT}, {"type": "merge"}]}', 400, "mutations[1]"),
        ('{"mutations": [{PUT}, {"type": "drop"}]}', 400, '"namespace" is required'),
        pytest.param('{"mutations": ' + "[" * 10**5, 413, "nesting", id="deep"),
        pytest.param('{"mutations": [' + "{PUT}," * 20_000 + "{PUT}]}", 413, "20000", id="many"),
        pytest.param('{"mutations": [{PUT}]}' + " " * 2**24, 413, "16777216", id="large"),
    ],
)
def test_bad_transaction(node, namespace, template, status, expected_text):
    upload_id = node.stage(namespace, {"f": b"1"})
    put = {"type": "put", "namespace": namespace, "name": "p", "upload_id": upload_id}
    body = template.replace("PUT", json.dumps(put)[1:-1]).encode()
    response = node.request("POST", "/v1/transactions", body)
    assert expected_text in response.expect(status).json["message"]
    node.request("DELETE", format_path(namespace, "uploads", upload_id)).expect(200)


@pytest.mark.parametrize("target_node_index", [0, 1])
def test_clones_of_a_large_manifest_are_bounded(start_cluster, target_node_index):
    nodes = start_cluster(2, "--in-memory").nodes
    nodes[0].publish("source", "large", {f"{i:01000}": b"" for i in range(1000)}).expect(200)
    clone = {"type": "clone", "namespace": "source", "name": "large", "to_namespace": "target"}
    clones = [clone | {"to_name": str(index)} for index in range(500)]
    node = nodes[target_node_index]

    outcome = node.commit(*clones).expect(412).json
    assert outcome["reason"] == "invalid_manifest" and "134217728" in outcome["message"]
    node.commit(*clones[: outcome["mutation_index"]]).expect(200)
    assert 120 < len(node.list_names("target")) < 135


def test_repeated_upload_is_rejected_before_it_is_copied(start_cluster):
    (node,) = start_cluster(1, "--in-memory").nodes
    upload_id = node.stage("table", {f"{i:01000}": b"" for i in range(1000)})
    put = {"type": "put", "namespace": "table", "upload_id": upload_id}
    error = node.commit(*(put | {"name": str(index)} for index in range(2000))).expect(413).json
    assert "134217728" in error["message"]
    assert get_peak_memory_mib(node) < 1500  # All 2,000 copies would take 2 GB.


def test_repeated_work_on_existing_parts_is_bounded(cluster, namespace):
    node = cluster.nodes[0]
    node.publish(namespace, "large", {f"{i:01000}": b"" for i in range(1000)}).expect(200)
    join = {"type": "concatenate", "namespace": namespace, "to_name": "large"}
    outcome = node.commit(*[join | {"sources": [{"name": "large"}]}] * 200).expect(412).json
    assert outcome["reason"] == "invalid_manifest"

    drop = {"type": "drop", "namespace": namespace}
    assert "limit is 100" in node.commit(*[drop] * 101).expect(413).json["message"]
    node.commit(*[drop] * 100).expect(200)


def test_concurrent_resolves_of_a_large_manifest_are_bounded(start_cluster):
    leader, peer = start_cluster(2, "--in-memory", "--latency", "s3").nodes
    leader.publish("table", "large", {f"{i:01000}": b"" for i in range(20_000)}).expect(200)
    path = format_path("table", "parts", "large", "files", f"{0:01000}")
    with ThreadPoolExecutor(100) as executor:
        responses = executor.map(lambda _: peer.request("GET", path), range(100))
        assert {response.status for response in responses} == {200}
    # One copy of the manifest for each request would take 2 GB.
    assert max(get_peak_memory_mib(leader), get_peak_memory_mib(peer)) < 1500


def test_file_lists_that_clients_do_not_read_are_bounded_and_block_nobody(start_cluster):
    (node,) = start_cluster(1, "--in-memory").nodes
    node.publish("table", "large", {f"{i:01000}": b"" for i in range(20_000)}).expect(200)
    path = format_path("table", "parts", "large")
    with contextlib.ExitStack() as connections:
        for _ in range(9):  # Each list has 20 MiB, and a third of 448 MiB admits seven.
            connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
            connections.callback(connection.close)
            connection.request("GET", path)
            response = connections.enter_context(connection.getresponse())
            assert response.status == 200
            assert node.get_status()["buffered_bytes"] < 448 * 2**20 / 3
        assert node.get_status()["counters"]["net.clients_closed_for_memory"] > 0
        assert len(node.resolve("table", "large").expect(200).json["files"]) == 20_000
