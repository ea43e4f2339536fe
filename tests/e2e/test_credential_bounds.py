"""A credential does only what its scope and its rate limits permit, until its revocation."""

import base64
import hashlib
import http.client
import os
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from access_fixtures import TokenClient, reload_node, run_extra_node, write_access_file
from gateway_client import MIB, BucketClient, get_error
from harness import TIMEOUT_S, format_path
from signed_request import sign_request

ADMIN = {"admin": {"write": [""]}}
WRITER = {"write": [""]}
READER = {"read": [""]}


class ScopedNode:
    """A node whose access file and read token file a test replaces."""

    def __init__(self, cluster, node, directory):
        self.cluster = cluster
        self.node = node
        self.access_path = directory / "access.toml"
        self.read_token_path = directory / "read-token"
        self.admin = TokenClient(node, "admin")

    def write_entries(self, entries):
        write_access_file(self.access_path, ADMIN | entries, ADMIN | entries)

    def load_entries(self, entries):
        self.write_entries(entries)
        reload_node(self.admin)

    def create_bucket_client(self, key_id, bucket_name):
        bucket = BucketClient(self.cluster, self.node, bucket_name)
        bucket.env |= {"AWS_ACCESS_KEY_ID": key_id, "AWS_SECRET_ACCESS_KEY": f"secret-of-{key_id}"}
        return bucket


@pytest.fixture
def scoped(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    write_access_file(tmp_path / "access.toml", ADMIN, ADMIN)
    (tmp_path / "read-token").write_text("read-token")
    arguments = ("--access-file", tmp_path / "access.toml", "--s3-listen", "127.0.0.1:0")
    arguments += ("--read-token-file", tmp_path / "read-token")
    with run_extra_node(cluster, tmp_path, "scoped", *arguments) as node:
        yield ScopedNode(cluster, node, tmp_path)


def send_head(bucket, method, target, body):
    """Returns the connection once the gateway has authenticated the request and reads its body."""
    digest = base64.b64encode(hashlib.md5(body).digest()).decode()
    headers = sign_request(bucket.env, method, target, body, {"Content-MD5": digest})
    address = urllib.parse.urlsplit(bucket.env["AWS_ENDPOINT_URL"]).netloc
    connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
    connection.putrequest(method, target, skip_host="host" in map(str.lower, headers))
    for name, value in (headers | {"Content-Length": len(body), "Expect": "100-continue"}).items():
        connection.putheader(name, value)
    connection.endheaders()
    interim_response = b""
    while not interim_response.endswith(b"\r\n\r\n"):
        interim_response += connection.sock.recv(1) or pytest.fail("the connection was closed")
    assert interim_response.startswith(b"HTTP/1.1 100")
    return connection


@pytest.mark.parametrize("change", ["removal", "new secret", "read scope"])
def test_gateway_body_that_follows_a_revocation_is_denied(scoped, change):
    scoped.load_entries({"old": WRITER})
    bucket = scoped.create_bucket_client("old", "events")
    bucket.put("key", b"old")
    upload_id = bucket.create_upload("key")
    etag = bucket.put("key", b"part", partNumber=1, uploadId=upload_id)
    completion = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    requests = [
        ("PUT", "/events/key", b"new"),
        ("POST", "/events?delete=", b"<Delete><Object><Key>key</Key></Object></Delete>"),
        ("PUT", f"/events/key?partNumber=2&uploadId={upload_id}", b"part"),
        (
            "POST",
            f"/events/key?uploadId={upload_id}",
            f"<CompleteMultipartUpload>{completion}</CompleteMultipartUpload>".encode(),
        ),
    ]
    connections = [send_head(bucket, *request) for request in requests]
    if change == "new secret":
        scoped.access_path.write_text(scoped.access_path.read_text().replace("of-old", "of-new"))
        reload_node(scoped.admin)
    else:
        scoped.load_entries({} if change == "removal" else {"old": READER})
    for connection, (_, _, body) in zip(connections, requests, strict=True):
        connection.send(body)
        assert connection.getresponse().status == 403
        connection.close()
    assert scoped.create_bucket_client("admin", "events").get("key") == b"old"


@pytest.mark.parametrize(
    "error", ["syntax", "unknown key", "secret of another entry", "secret of another file"]
)
def test_failed_reload_still_revokes(scoped, error):
    scoped.load_entries({"removed": WRITER, "narrowed": WRITER, "commented": WRITER})
    scoped.write_entries({"narrowed": READER, "added": WRITER})
    invalid_text = {
        "syntax": "[tokens.other",
        "unknown key": '[tokens.other]\nsecret = "other"\nwrit = [""]',
        "secret of another entry": '[tokens.copy]\nsecret = "secret-of-narrowed"\nwrite = [""]',
        "secret of another file": '[tokens.copy]\nsecret = "read-token"\nwrite = [""]',
    }[error]
    with scoped.access_path.open("a") as file:
        file.write(f'\n# [tokens.commented]\n# secret = "secret-of-commented"\n{invalid_text}')
    reload_node(scoped.admin, "api.failed_reloads")
    for name in ("removed", "commented", "added"):
        TokenClient(scoped.node, name).request("GET", format_path("t", "parts")).expect(401)
        response = scoped.create_bucket_client(name, "t").request("GET")
        assert get_error(response) == "403 InvalidAccessKeyId"
    narrowed = TokenClient(scoped.node, "narrowed")
    narrowed.request("GET", format_path("t", "parts")).expect(200)
    if error != "syntax":
        narrowed.publish("t", "part", {"f": b"1"}).expect(403)
        scoped.create_bucket_client("narrowed", "t").request("PUT", "key").expect(403)
    scoped.node.publish("t", "part", {"f": b"1"}, {"Authorization": "Bearer read-token"}).expect(
        403
    )


@pytest.mark.parametrize("rotated_entries", [{}, {"old": WRITER}])
def test_failed_reload_revokes_a_renamed_entry(scoped, rotated_entries):
    scoped.load_entries({"old": WRITER, "kept": WRITER})
    scoped.write_entries({"new": READER, "kept": WRITER} | rotated_entries)
    text = scoped.access_path.read_text().replace("secret-of-old", "rotated-secret")
    text = text.replace("secret-of-new", "secret-of-old")
    scoped.access_path.write_text(text + '\n[tokens.other]\nsecret = "other"\nwrit = [""]')
    reload_node(scoped.admin, "api.failed_reloads")
    TokenClient(scoped.node, "old").publish("t", "part", {"f": b"1"}).expect(401)
    scoped.create_bucket_client("old", "t").request("PUT", "key").expect(403)
    TokenClient(scoped.node, "kept").publish("t", "part", {"f": b"1"}).expect(200)


def test_view_id_creates_no_namespace_and_no_shard(scoped):
    scoped.load_entries({"reader": READER})
    scoped.admin.publish("events", "part", {"f": b"1"}).expect(200)
    reader = TokenClient(scoped.node, "reader")
    for namespace in ("absent", "events"):
        for shard_range in ("00000000", "00010100"):
            path = format_path(namespace, "views", "00" * 12 + shard_range)
            assert reader.request("POST", path).json["error"] == "expired"
            assert not reader.request("DELETE", path).expect(200).json["was_open"]
    nodes = (scoped.admin, scoped.cluster.nodes[0])
    assert sum(len(node.get_status()["led_namespaces"]) for node in nodes) == 1


def test_byte_limit_applies_only_to_transfers_of_content(scoped):
    scoped.load_entries({"limited": WRITER | {"bytes-per-second": 10_000}})
    scoped.create_bucket_client("admin", "events").put("source", os.urandom(6 * MIB))
    bucket = scoped.create_bucket_client("limited", "events")
    upload_id = bucket.create_upload("copy")

    def copy_part(number):
        headers = {"x-amz-copy-source": "/events/source"}
        return bucket.request("PUT", "copy", headers=headers, partNumber=number, uploadId=upload_id)

    copy_part(1).expect(200)
    copy_part(2).expect(503)
    bucket.request("GET", "source").expect(503)
    bucket.request("PUT", "other", b"1").expect(503)
    bucket.copy("/events/source", "other").expect(200)
    bucket.request("GET", "copy", uploadId=upload_id).expect(200)
    bucket.request("GET", "source", tagging="").expect(200)


def test_reloaded_byte_limit_applies_to_earlier_transfers(scoped):
    def read_part(bytes_per_second):
        scoped.load_entries({"limited": WRITER | {"bytes-per-second": bytes_per_second}})
        return client.request("GET", format_path("events", "parts", "part", "files", "f"))

    scoped.load_entries({"limited": WRITER | {"bytes-per-second": 1000}})
    client = TokenClient(scoped.node, "limited")
    client.publish("events", "part", {"f": bytes(3_000_000)}).expect(200)
    read_part(2000).expect(503)
    read_part(1_000_000_000).expect(200)


def test_views_of_a_reader_count_only_toward_its_own_limit(scoped):
    scoped.load_entries({"reader": READER})
    scoped.admin.publish("events", "part", {"f": b"1"}).expect(200)
    reader = TokenClient(scoped.node, "reader")

    def open_view(client):
        return client.request("POST", format_path("events", "views"), lease_ms=86_400_000).status

    with ThreadPoolExecutor(32) as executor:
        assert set(executor.map(open_view, [reader] * 10_000)) == {200}
    assert open_view(reader) == 413
    assert open_view(scoped.admin) == 200
