"""Every endpoint of the HTTP API on a healthy cluster."""

import os
import re
import subprocess
import tarfile
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import create_files, create_operation_id, create_tar, format_path, wait_until

MIB = 2**20


@pytest.fixture
def node(cluster):
    return cluster.nodes[0]


@pytest.fixture
def other_node(cluster):
    return cluster.nodes[1]


def read_file(node, namespace, path, headers=None, method="GET", **query):
    target = format_path(namespace, "parts", "part", "files", path)
    return node.request(method, target, None, headers, **query)


def test_publish_then_resolve_on_another_node(node, other_node, namespace):
    response = node.publish(namespace, "part", {"b": b"22", "a/x": b"1", "empty": b""})
    outcome, version = response.json, response.get_version()
    assert outcome["outcome"] == "committed"
    assert outcome["namespace"] == namespace
    bound_name = {"namespace": namespace, "name": "part", "version": version, "sequence": 1}
    assert outcome["parts"] == [bound_name]
    assert outcome["evidence"]["segment_key"].startswith("logs/")
    assert response.headers["Idempotency-Key"] == outcome["operation_id"]

    resolved = other_node.resolve(namespace, "part").expect(200)
    assert resolved.headers["ETag"] == f'"{version}"'
    assert resolved.json["owner"] == node.server_id
    assert resolved.json["operation_id"] == outcome["operation_id"]
    assert re.fullmatch("[0-9a-f]{64}", resolved.json["manifest_id"])
    assert resolved.json["files"] == [
        {"path": "a/x", "size": 1},
        {"path": "b", "size": 2},
        {"path": "empty", "size": 0},
    ]
    assert other_node.resolve(namespace, "absent").expect(404).json["error"] == "not_found"


def test_conditions_of_publish_and_remove(node, other_node, namespace):
    first = node.publish(namespace, "part", {"f": b"1"}).get_version()
    refusal = other_node.publish(namespace, "part", {"f": b"1"}).expect(412).json
    assert (refusal["outcome"], refusal["reason"]) == ("refused", "already_exists")
    assert "parts" not in refusal

    stale = {"If-Match": f'"{first}"'}
    second = other_node.publish(namespace, "part", {"f": b"2"}, stale).get_version()
    assert node.publish(namespace, "part", {"f": b"x"}, stale).json["reason"] == "version_mismatch"
    third = node.publish(namespace, "part", {"f": b"3"}, overwrite="true").get_version()
    assert len({first, second, third}) == 3

    path = format_path(namespace, "parts", "part")
    assert (
        node.request("DELETE", path, None, stale).expect(412).json["reason"] == "version_mismatch"
    )
    assert other_node.read_part(namespace, "part") == {"f": b"3"}
    node.request("DELETE", path, None, {"If-Match": f'"{third}"'}).expect(200)
    assert node.request("DELETE", path).expect(412).json["reason"] == "not_found"


def test_idempotency_key_returns_the_first_outcome(node, other_node, namespace):
    headers = {"Idempotency-Key": create_operation_id()}
    first = node.publish(namespace, "part", {"f": b"1"}, headers).expect(200).json
    assert other_node.publish(namespace, "part", {"f": b"1"}, headers).json == first
    error = other_node.publish(namespace, "part", {"f": b"2"}, headers).expect(422).json
    assert error["error"] == "operation_id_reused"


def test_wait_for_and_abort_an_operation(node, other_node, namespace):
    outcome = node.publish(namespace, "part", {"f": b"1"}).json
    path = format_path(namespace, "operations", outcome["operation_id"])
    assert other_node.request("GET", path).expect(200).json == outcome
    assert other_node.request("DELETE", path).expect(200).json == outcome

    operation_id = create_operation_id()
    path = format_path(namespace, "operations", operation_id)
    assert node.request("GET", path, timeout_ms=100).expect(504).json["outcome"] == "unresolved"
    assert other_node.request("DELETE", path).expect(412).json["reason"] == "aborted"
    late = node.publish(namespace, "late", {"f": b"1"}, {"Idempotency-Key": operation_id})
    assert late.expect(412).json["reason"] == "aborted"


@pytest.mark.parametrize(
    ("header", "expected_slice"),
    [
        ("bytes=0-0", slice(0, 1)),
        ("bytes=10-99", slice(10, 100)),
        ("bytes=990-", slice(990, 1000)),
        ("bytes=990-18446744073709551615", slice(990, 1000)),
        ("bytes=-7", slice(993, 1000)),
        ("bytes=-5000", slice(0, 1000)),
    ],
)
def test_range(node, namespace, header, expected_slice):
    content = os.urandom(1000)
    node.publish(namespace, "part", {"f": content}).expect(200)
    response = read_file(node, namespace, "f", {"Range": header}).expect(206)
    assert response.body == content[expected_slice]
    first, last = expected_slice.start, expected_slice.stop - 1
    assert response.headers["Content-Range"] == f"bytes {first}-{last}/1000"


def test_head_conditions_and_versions_of_a_read(node, namespace):
    old = node.publish(namespace, "part", {"d/f": b"old", "empty": b""}).get_version()
    head = read_file(node, namespace, "d/f", method="HEAD").expect(200)
    assert (head.headers["Content-Length"], head.headers["ETag"]) == ("3", f'"{old}"')
    assert (
        node.request("GET", format_path(namespace, "parts", "part", "files", "d", "f")).body
        == b"old"
    )
    assert read_file(node, namespace, "empty").expect(200).body == b""
    read_file(node, namespace, "absent").expect(404)
    read_file(node, namespace, "d/f", {"Range": "bytes=2-1"}).expect(400)
    unsatisfiable = read_file(node, namespace, "d/f", {"Range": "bytes=3-"}).expect(416)
    assert unsatisfiable.headers["Content-Range"] == "bytes */3"

    new = node.publish(namespace, "part", {"d/f": b"new"}, overwrite="true").get_version()
    read_file(node, namespace, "d/f", {"If-Match": f'"{old}"'}).expect(412)
    assert read_file(node, namespace, "d/f", {"If-Match": f'"{old}", "{new}"'}).body == b"new"
    resumed = read_file(node, namespace, "d/f", {"Range": "bytes=1-", "If-Range": f'"{old}"'})
    assert resumed.expect(200).body == b"new"
    assert read_file(node, namespace, "d/f", version=old).body == b"old"
    assert node.read_part(namespace, "part", version=old) == {"d/f": b"old", "empty": b""}


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize("size", [100, 4 * MIB - 1536, 21 * MIB + 3])
def test_body_of_any_size_and_framing(node, other_node, namespace, size, is_chunked):
    content = os.urandom(size)
    body = create_tar({"f": content})
    if is_chunked:
        body = iter([body[offset : offset + 70_001] for offset in range(0, len(body), 70_001)])
    node.request("PUT", format_path(namespace, "parts", "part"), body).expect(200)
    assert other_node.read_part(namespace, "part") == {"f": content}
    assert read_file(other_node, namespace, "f").body == content
    middle = read_file(node, namespace, "f", {"Range": f"bytes={size // 5}-{size - 2}"})
    assert middle.body == content[size // 5 : -1]


@pytest.mark.parametrize("tar_format", ["gnu", "pax"])
def test_small_archive_of_a_large_sparse_file(node, namespace, tmp_path, tar_format):
    with open(tmp_path / "f", "wb") as file:
        file.seek(6 * MIB)
        file.write(b"x")
        file.truncate(9 * MIB)
    command = ["tar", "--sparse", "--hole-detection=raw", f"--format={tar_format}", "-c", "."]
    body = subprocess.run(command, cwd=tmp_path, capture_output=True, check=True).stdout
    node.request("PUT", format_path(namespace, "parts", "part"), body).expect(200)
    assert node.read_part(namespace, "part") == {"f": (tmp_path / "f").read_bytes()}


def test_version_expires_after_the_retention_period(start_cluster, namespace):
    node = start_cluster(1, "--gc-retention", "0.1", "--gc-interval", "0.2").nodes[0]
    old = node.publish(namespace, "part", {"f": b"old"}).get_version()
    node.publish(namespace, "part", {"f": b"new"}, overwrite="true").expect(200)
    wait_until(lambda: read_file(node, namespace, "f", version=old).body != b"old", timeout_s=20)
    assert read_file(node, namespace, "f", version=old).expect(410).json["error"] == "expired"


def test_archive_of_many_files_shares_store_requests(node, namespace):
    files = create_files(file_count=3000, file_bytes=2000)
    node.publish(namespace, "part", files).expect(200)
    count_before = node.get_status()["counters"]["store.get_requests"]
    assert node.read_part(namespace, "part") == files
    assert node.get_status()["counters"]["store.get_requests"] - count_before < 300


@pytest.mark.parametrize(
    "tar_format", [tarfile.USTAR_FORMAT, tarfile.GNU_FORMAT, tarfile.PAX_FORMAT]
)
def test_names_and_paths_stay_text(node, other_node, namespace, tar_format):
    namespace += "/日本 +%2F?"
    name = '../a b+c%"\n/é'
    files = {"données/列.bin": b"1", "e\u0301": b"2", "\u00e9": b"3", "d" * 120 + "/a b+%?": b"4"}
    body = create_tar({f"./{path}": content for path, content in files.items()}, tar_format)
    node.request("PUT", format_path(namespace, "parts", name), body).expect(200)
    assert other_node.list_names(namespace) == [name]
    assert other_node.read_part(namespace, name) == files
    listing = other_node.request("GET", "/v1/namespaces", prefix=namespace).json
    assert listing == {"namespaces": [namespace], "truncated": False}


def test_listing_pages(node, other_node, namespace):
    for name in ["b1", "a", "b3", "b2", "c"]:
        node.publish(namespace, name, {"f": b""}).expect(200)

    def list_page(**query):
        page = other_node.request("GET", format_path(namespace, "parts"), **query).json
        assert all(part["owner"] == node.server_id and part["version"] for part in page["parts"])
        return [part["name"] for part in page["parts"]], page["truncated"]

    assert list_page(prefix="b", limit=2) == (["b1", "b2"], True)
    assert list_page(prefix="b", start_after="b2") == (["b3"], False)
    assert node.list_names(namespace + ".unused") == []


def test_upload_is_released_by_its_outcome_or_a_delete(node, other_node, namespace):
    def create_put(name, upload_id):
        return {"type": "put", "namespace": namespace, "name": name, "upload_id": upload_id}

    committed_id, refused_id, deleted_id = (node.stage(namespace, {"f": b"1"}) for _ in range(3))
    assert node.list_names(namespace) == []
    headers = {"Idempotency-Key": create_operation_id()}
    outcome = node.commit(create_put("part", committed_id), headers=headers).expect(200).json
    assert node.commit(create_put("part", refused_id)).json["reason"] == "already_exists"
    node.request("DELETE", format_path(namespace, "uploads", deleted_id)).expect(200)

    for upload_id in (committed_id, refused_id, deleted_id):
        assert (
            node.commit(create_put("other", upload_id)).expect(412).json["reason"] == "upload_lost"
        )
        node.request("DELETE", format_path(namespace, "uploads", upload_id)).expect(404)
    assert other_node.commit(create_put("part", committed_id), headers=headers).json == outcome


def test_transaction_applies_all_mutations_or_none(node, other_node, namespace):
    version = node.publish(namespace, "a", {"f": b"1"}).get_version()
    other_namespace = namespace + ".moved"
    source = {"namespace": namespace, "name": "a"}
    clone = source | {"type": "clone", "to_name": "b"}
    rename = source | {"type": "rename", "to_namespace": other_namespace, "to_name": "c"}
    remove = {"type": "remove", "namespace": namespace, "name": "absent"}
    assert other_node.commit(clone, rename, remove).expect(412).json["reason"] == "not_found"
    assert node.list_names(namespace) == ["a"]

    outcome = other_node.commit(clone, rename | {"if_version": version}).expect(200).json
    assert [part["name"] for part in outcome["parts"]] == ["b", "c"]
    assert (node.list_names(namespace), node.list_names(other_namespace)) == (["b"], ["c"])
    assert node.read_part(other_namespace, "c") == {"f": b"1"}


def test_derive_adds_replaces_and_removes_files(node, other_node, namespace):
    node.publish(namespace, "base", {"kept": b"1", "replaced": b"2", "removed": b"3"}).expect(200)
    upload_id = other_node.stage(namespace, {"replaced": b"new", "added": b"4"})
    clone = {"type": "clone", "namespace": namespace, "name": "base", "to_name": "derived"}
    other_node.commit(clone | {"upload_id": upload_id, "remove_paths": ["removed"]}).expect(200)
    assert node.read_part(namespace, "derived") == {"added": b"4", "kept": b"1", "replaced": b"new"}
    lost = node.commit(clone | {"to_name": "lost", "upload_id": "unknown"})
    assert lost.expect(412).json["reason"] == "upload_lost"


def test_snapshot_survives_a_drop(node, other_node, namespace):
    parts = {name: create_files() for name in ("a", "b")}
    for name, files in parts.items():
        node.publish(namespace, name, files).expect(200)
    body = {"to_namespace": namespace + ".backup"}
    other_node.request("POST", format_path(namespace, "snapshots"), body).expect(200)
    other_node.request("POST", format_path(namespace, "snapshots"), body).expect(412)
    other_node.request("DELETE", format_path(namespace)).expect(200)
    assert node.list_names(namespace) == []
    assert {name: node.read_part(body["to_namespace"], name) for name in parts} == parts


def test_concurrent_small_and_large_publishes(cluster, namespace):
    parts = {f"part_{index:03}": create_files() for index in range(200)}
    parts |= {f"wide_{index:03}": create_files(1, 5 * MIB) for index in range(20)}

    def publish_and_read(index, name):
        cluster.nodes[index % 2].publish(namespace, name, parts[name]).expect(200)
        return cluster.nodes[2].read_part(namespace, name)

    with ThreadPoolExecutor(64) as executor:
        assert list(executor.map(publish_and_read, range(len(parts)), parts)) == list(
            parts.values()
        )


def test_status_health_and_metrics(node, namespace):
    node.publish(namespace, "part", {"f": b"1"}).expect(200)
    node.resolve(namespace, "part").expect(200)
    status = node.get_status()
    assert status["server_id"] == node.server_id
    assert namespace in status["led_namespaces"]
    node.request("GET", "/healthz").expect(200)

    lines = node.request("GET", "/metrics").expect(200).body.decode().splitlines()
    samples = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    assert all(re.fullmatch(r"deed_\w+(\{.*\})?", name) for name in samples)
    for name in [
        'deed_write_attempts_total{proof="success_reply"}',
        "deed_led_namespaces",
        "deed_publish_duration_seconds_count",
        'deed_resolve_duration_seconds_bucket{le="+Inf"}',
    ]:
        assert float(samples[name]) >= 1
