"""Reads of many parts through HTTP, the Python client and `deed scan`, and their cache."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import deedstore as deed
import pytest
from client_fixtures import create_client, expect_committed, run_altering_proxy, run_proxy
from deedstore import _batch_read
from gateway_client import BucketClient
from harness import format_path, run_deed

MIB = 1 << 20


def publish_table(client, namespace, part_count):
    """Returns the files of each part, by name. The parts share one segment."""
    table = {
        f'part "é"/{index:04}': {"a": os.urandom(index), "b": os.urandom(50), "c": b"unread"}
        for index in range(part_count)
    }
    expect_committed(client.commit(deed.Put(namespace, *entry) for entry in table.items()))
    return table


def get_counter(node, name):
    return node.get_status()["counters"][name]


def test_parts_share_requests_and_a_repetition_sends_none(start_cluster):
    nodes = start_cluster(2, "--in-memory").nodes
    table = publish_table(create_client(nodes[0].url), "t", 300)
    client = create_client(nodes[1].url)
    parts = list(client.list_parts("t"))
    expect_committed(client.publish("t", parts[0].name, {"a": b"new"}, overwrite=True))
    for _ in range(2):
        contents = client.read_parts(parts, ["a", deed.FileRange("b", 45, 10)])
        assert contents == [[files["a"], files["b"][45:]] for files in table.values()]
        assert get_counter(nodes[1], "data.client_read_requests") == 1
    assert nodes[1].get_status()["cached_bytes"] > 0


def test_client_splits_reads_at_its_limits_and_namespaces(cluster, namespace, monkeypatch):
    client = create_client(cluster.nodes[0].url)
    table = publish_table(client, namespace, 5)
    expect_committed(client.publish(namespace + "2", "p", {"x": b"other"}))
    parts = [*client.list_parts(namespace), client.resolve(namespace + "2", "p")]
    paths = [["a"], ["b", "a"], [], ["a"], ["c"], ["x"]]
    expected = [
        [files[path] for path in part_paths]
        for files, part_paths in zip([*table.values(), {"x": b"other"}], paths, strict=True)
    ]
    monkeypatch.setattr(_batch_read, "_MAX_PART_COUNT", 3)
    with run_proxy(cluster.nodes[0]) as proxy:
        assert create_client(proxy.url).read_ranges(zip(parts, paths, strict=True)) == expected
        assert len(proxy.requests) == 3
    assert client.read_parts([], ["a"]) == []
    with pytest.raises(deed.NotFoundError, match="0000.*has no file"):
        client.read_parts(parts, ["x"])
    with pytest.raises(TypeError, match="list of paths"):
        client.read_parts(parts, "a")


def test_response_names_the_current_version(cluster, namespace):
    node = cluster.nodes[0]
    version = node.publish(namespace, "p", {"f": b"line\nbytes"}).get_version()
    body = {"parts": [{"name": "p", "ranges": [{"path": "f", "offset": 2}, {"path": "f"}]}]}
    response = node.request("POST", format_path(namespace, "reads"), body).expect(200)
    index, _, content = response.body.partition(b"\n")
    assert json.loads(index) == {"parts": [{"name": "p", "version": version, "sizes": [8, 10]}]}
    assert content == b"ne\nbytesline\nbytes"


@pytest.mark.parametrize(
    ("body", "status", "text"),
    [
        ({}, 400, "parts"),
        ({"parts": ["p"], "ranges": []}, 400, "array of objects"),
        ({"parts": [{"name": "p"}]}, 400, "ranges"),
        ({"parts": [{"name": "p", "if_version": "1"}], "ranges": []}, 400, "if_version"),
        ({"parts": [{"name": "p"}], "ranges": [{"path": "f", "offset": -1}]}, 400, "offset"),
        ({"parts": [{"name": "p"}], "ranges": [{"path": "f", "length": 1.5}]}, 400, "length"),
        ({"parts": [{"name": "p"}, {"name": "absent"}], "ranges": []}, 404, "absent"),
        ({"parts": [{"name": "p"}], "ranges": [{"path": "absent"}]}, 404, "absent"),
        ({"parts": [{"name": "p"}], "ranges": [{"path": "f"}] * 257}, 413, "bytes per read"),
        ({"parts": [{"name": "p"}] * 1001, "ranges": [{"path": "f"}] * 1000}, 413, "ranges"),
    ],
)
def test_bad_request_names_its_cause(cluster, namespace, body, status, text):
    node = cluster.nodes[0]
    node.publish(namespace, "p", {"f": bytes(MIB)}).expect(200)
    response = node.request("POST", format_path(namespace, "reads"), body).expect(status)
    assert text in response.json["message"]


@pytest.mark.parametrize(
    "alter_body",
    [
        lambda body: body[:-1],
        lambda body: body + b"x",
        lambda body: body.replace(b"0001", b"0002", 1),
        lambda body: body.replace(b'"version":"', b'"version":"9', 1),
        lambda body: body.replace(b'"sizes":[', b'"sizes":[0,', 1),
        lambda _: b"{}",
    ],
)
def test_altered_response_is_no_result(cluster, namespace, alter_body):
    node = cluster.nodes[0]
    publish_table(create_client(node.url), namespace, 2)
    parts = list(create_client(node.url).list_parts(namespace))

    def alter_response(response):
        if response.headers["Content-Type"] == "application/octet-stream":
            response.body = alter_body(response.body)

    with run_altering_proxy(node, alter_response=alter_response) as proxy:
        with pytest.raises(deed.UnavailableError):
            create_client(proxy.url, timeout_s=0.2).read_parts(parts, ["b"])
        result = run_deed("scan", namespace, "b", "--node", proxy.url, exit_code=1)
    assert result.stdout == b"" and b"does not answer" in result.stderr


@pytest.mark.parametrize("is_remote", [True, False])
def test_scan_writes_the_files_in_order(cluster, namespace, is_remote):
    client = create_client(cluster.nodes[0].url)
    table = publish_table(client, namespace, 20)
    # The command streams a part of this size.
    large = {'part "é"/0010_large': {"a": os.urandom(1000) * 35_000, "b": b"tail"}}
    expect_committed(client.commit(deed.Put(namespace, *entry) for entry in large.items()))
    parts = [files for _, files in sorted((table | large).items())]
    options = ["--node", cluster.nodes[1].url] if is_remote else []
    result = cluster.run_deed("scan", namespace, "b", "a", *options)
    assert result.stdout == b"".join(files["b"] + files["a"] for files in parts)
    options += ["--prefix", 'part "é"/000', "--offset", 3, "--length", 2]
    result = cluster.run_deed("scan", namespace, "a", *options)
    assert result.stdout == b"".join(files["a"][3:5] for files in parts[:10])
    assert b"has no file" in cluster.run_deed("scan", namespace, "x", *options, exit_code=1).stderr


def test_concurrent_archive_reads_of_a_version_share_one_resolve_and_one_request(start_cluster):
    node = start_cluster(1, "--in-memory", "--latency", "s3").nodes[0]
    files = {"a": os.urandom(1000), "b": os.urandom(1000)}
    node.publish("t", "p", files).expect(200)
    version = node.resolve("t", "p").expect(200).json["version"]
    with ThreadPoolExecutor(8) as executor:
        parts = executor.map(lambda _: node.read_part("t", "p", version=version), range(8))
        assert list(parts) == [files] * 8
    assert get_counter(node, "data.client_read_requests") == 1
    assert b"\ndeed_resolve_duration_seconds_count 1\n" in node.request("GET", "/metrics").body


def test_gateway_returns_the_current_version_after_a_wrong_guess(cluster):
    reader, writer = (BucketClient(cluster, node, "guessed") for node in cluster.nodes[:2])
    headers = {"Range": "bytes=1-3"}
    writer.put("key", b"first")
    for _ in range(3):
        assert reader.request("GET", "key", headers=headers).expect(206).body == b"irs"
    assert get_counter(cluster.nodes[0], "gateway.speculative_reads") > 0
    writer.put("key", b"second")
    assert reader.request("GET", "key", headers=headers).expect(206).body == b"eco"
    writer.put("other", b"bytes")
    reader.request("GET", "other", headers=headers).expect(206)
    writer.request("DELETE", "other").expect(204)
    reader.request("GET", "other", headers=headers).expect(404)
