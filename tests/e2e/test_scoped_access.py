"""Tokens and gateway keys that are limited to namespaces or their prefixes."""

import json
import re

import pytest
from access_fixtures import TokenClient, run_extra_node, write_access_file
from gateway_client import BucketClient, find_texts, get_error
from harness import REPOSITORY_ROOT, Cluster, create_tar, format_path, run_deed

FILES = {"f": b"1"}
SCOPES = {
    "admin": {"write": [""]},
    "writer": {"write": ["own"], "read": ["shared"]},
    "reader": {"read": ["own", "own-2", "shared"]},
    "below": {"read": ["own/"]},
    "exact": {"write-names": ["own"], "read-names": ["own", "priv", "shared"], "read": ["sh"]},
    "monitor": {"monitor": True},
}
NAMESPACES = ["hidden", "own", "own-2", "private", "shared"]


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    """Yields the cluster, the node with SCOPES, and the path of its log."""
    directory = tmp_path_factory.mktemp("access")
    cluster = Cluster(directory / "cluster", 1, "--in-memory")
    try:
        for name in NAMESPACES:
            cluster.nodes[0].publish(name, "part", FILES).expect(200)
        path = write_access_file(directory / "access.toml", SCOPES, SCOPES)
        arguments = ("--access-file", path, "--s3-listen", "127.0.0.1:0")
        with run_extra_node(cluster, directory, "scoped", *arguments) as node:
            yield cluster, node, directory / "scoped.log"
    finally:
        cluster.stop()


def get_client(pool, name):
    return TokenClient(pool[1], name)


def get_bucket(pool, key_id, bucket, secret=None):
    client = BucketClient(pool[0], pool[1], bucket)
    client.env["AWS_ACCESS_KEY_ID"] = key_id
    client.env["AWS_SECRET_ACCESS_KEY"] = secret or f"secret-of-{key_id}"
    return client


def list_namespace_routes():
    """Returns the method and the path suffix of each route of a namespace in the route table."""
    text = (REPOSITORY_ROOT / "src/server/router.cc").read_text()
    text = text.replace(".pattern = ", "")
    text = re.sub(r'(?<=",)\s+(part|operation),', r' InNamespace({"\1s", "{name}"}),', text)
    routes = re.findall(r'"([A-Z]+)",\s+InNamespace\(\{(.*?)\}\)', text)
    assert len(routes) >= 18
    return [(method, re.findall(r'"\{?([\w-]+)\}?"', suffix)) for method, suffix in routes]


def test_every_route_of_a_namespace_refuses_another_scope(pool):
    for method, suffix in list_namespace_routes():
        body = {"to_namespace": "own-copy"} if suffix in (["snapshots"], ["restores"]) else None
        response = get_client(pool, "writer").request(method, format_path("hidden", *suffix), body)
        assert response.status == 403, (method, suffix, response.body)
        assert 'namespace "hidden"' in response.json["message"]
        if method != "GET" and suffix[:1] not in (["reads"], ["resolves"], ["views"]):
            get_client(pool, "reader").request(method, format_path("own", *suffix), body).expect(
                403
            )
    assert get_client(pool, "admin").list_names("hidden") == ["part"]


def test_an_exact_name_grants_no_longer_name(pool):
    client = get_client(pool, "exact")
    for namespace, status in [("own", 200), ("own-2", 403), ("shared", 403)]:
        client.request("POST", format_path(namespace, "uploads"), create_tar(FILES)).expect(status)
        get_bucket(pool, "exact", namespace).request("POST", "key", uploads="").expect(status)
    for namespace, status in [("own", 200), ("own-2", 403), ("private", 403)]:
        client.request("GET", format_path(namespace, "parts")).expect(status)
    for query, expected_names in [
        ({}, ["own", "shared"]),
        ({"limit": 1}, ["own"]),
        ({"limit": 1, "start_after": "own"}, ["shared"]),
        ({"prefix": "own"}, ["own"]),
        ({"prefix": "own-"}, []),
    ]:
        page = client.request("GET", "/v1/namespaces", **query).expect(200).json
        assert page["namespaces"] == expected_names


def test_a_reader_holds_views_and_learns_no_other_id(pool):
    writer, reader = get_client(pool, "writer"), get_client(pool, "reader")
    reader.request("POST", format_path("own-absent", "views")).expect(404)
    path = format_path("own", "views")
    view_id = reader.request("POST", path).expect(200).json["view_id"]
    for client, expected_id in ((writer, view_id), (reader, "")):
        views = client.request("GET", path).expect(200).json["views"]
        assert [view["view_id"] for view in views] == [expected_id]
    reader.request("POST", f"{path}/{view_id}").expect(200)
    assert reader.request("DELETE", f"{path}/{view_id}").expect(200).json["was_open"]


def test_a_scope_permits_its_own_namespaces(pool):
    writer, reader = get_client(pool, "writer"), get_client(pool, "reader")
    revision = reader.request("GET", format_path("own-2", "parts")).expect(200).json["revision"]
    writer.publish("own-2", "new", FILES).expect(200)
    assert reader.read_part("own-2", "new") == writer.read_part("shared", "part") == FILES
    changes = reader.request("GET", format_path("own-2", "changes"), after=revision).expect(200)
    assert changes.json["changes"][0]["added"][0]["name"] == "new"
    writer.request("POST", format_path("own", "uploads"), create_tar(FILES)).expect(200)
    writer.publish("shared", "new", FILES).expect(403)
    pool[1].request("GET", format_path("own", "parts")).expect(401)
    pool[1].request("GET", "/healthz").expect(200)


@pytest.mark.parametrize(
    ("kind", "source", "target", "expected_status"),
    [
        ("clone", "shared", "own", 200),
        ("clone", "hidden", "own", 403),
        ("clone", "own", "shared", 403),
        ("rename", "shared", "own", 403),
        ("rename", "own", "shared", 403),
    ],
)
def test_sources_and_targets_are_checked(pool, kind, source, target, expected_status):
    mutation = {"type": kind, "namespace": source, "name": "part"}
    mutation |= {"to_namespace": target, "to_name": "copy"}
    get_client(pool, "writer").commit(mutation).expect(expected_status)


def test_one_forbidden_mutation_refuses_the_transaction(pool):
    writer = get_client(pool, "writer")
    removals = [{"type": "remove", "namespace": name, "name": "part"} for name in ("own", "shared")]
    writer.commit(*removals).expect(403)
    writer.resolve("own", "part").expect(200)


def test_snapshots_and_restores_need_their_target(pool):
    writer = get_client(pool, "writer")
    revision = writer.request("GET", format_path("shared", "parts")).json["revision"]
    for route, fields in [("snapshots", {}), ("restores", {"revision": revision})]:
        path = format_path("shared", route)
        writer.request("POST", path, fields | {"to_namespace": "other"}).expect(403)
        writer.request("POST", path, fields | {"to_namespace": f"own/{route}"}).expect(200)


def test_an_outcome_hides_other_namespaces(pool):
    clone = {"type": "clone", "namespace": "shared", "name": "part", "to_name": "both"}
    mutations = [clone | {"to_namespace": name} for name in ("own", "private")]
    admin, reader = get_client(pool, "admin"), get_client(pool, "reader")
    path = format_path("own", "operations", admin.commit(*mutations).json["operation_id"])
    assert len(admin.request("GET", path).expect(200).json["parts"]) == 2
    assert [part["namespace"] for part in reader.request("GET", path).json["parts"]] == ["own"]
    refusal = admin.commit(mutations[0] | {"to_name": "other"}, mutations[1]).expect(412).json
    assert "both" in refusal["message"]
    path = format_path("own", "operations", refusal["operation_id"])
    assert b"both" not in reader.request("GET", path).expect(412).body


@pytest.mark.parametrize("method", ["GET", "DELETE"])
def test_an_outcome_hides_an_unreadable_home(pool, method):
    clone = {"type": "clone", "namespace": "shared", "name": "part", "to_name": f"home_{method}"}
    mutations = [clone | {"to_namespace": name} for name in ("own", "hidden")]
    admin = get_client(pool, "admin")
    for status in (200, 412):
        operation_id = admin.commit(*mutations).expect(status).json["operation_id"]
        path = format_path("own", "operations", operation_id)
        assert admin.request(method, path).expect(status).json["namespace"] == "hidden"
        assert b"hidden" not in get_client(pool, "writer").request(method, path).expect(status).body


@pytest.mark.parametrize("limit", [1, 2, 3, 10])
def test_namespaces_are_listed_in_full_pages(pool, limit):
    names, is_truncated = [], True
    while is_truncated:
        query = {"limit": limit} | ({"start_after": names[-1]} if names else {})
        page = get_client(pool, "reader").request("GET", "/v1/namespaces", **query).json
        is_truncated = page["truncated"]
        assert len(page["namespaces"]) == limit or not is_truncated
        names += page["namespaces"]
    assert [name for name in names if "/" not in name] == ["own", "own-2", "shared"]


def test_reports_need_the_monitor_permission(pool):
    for path in ["/metrics", "/v1/status", "/v1/fleet", "/v1/top"]:
        get_client(pool, "writer").request("GET", path).expect(403)
        get_client(pool, "monitor").request("GET", path).expect(200)
    assert get_client(pool, "monitor").request("GET", "/v1/namespaces").json["namespaces"] == []
    for name in ["reader", "monitor"]:
        env = {"DEED_TOKEN": f"secret-of-{name}"}
        usage = json.loads(run_deed("du", "--json", "--node", pool[1].url, env=env).stdout)
        assert "pool" not in usage
        assert "hidden" not in [entry["namespace"] for entry in usage["namespaces"]]


def test_gateway_keys_are_limited_to_their_buckets(pool):
    own = get_bucket(pool, "writer", "own")
    own.put("object", b"1")
    own.copy("shared/part", "copied").expect(200)
    upload = {"uploadId": own.create_upload("large"), "partNumber": 1}
    source = {"x-amz-copy-source": "hidden/part"}
    own.request("PUT", "large", headers={"x-amz-copy-source": "shared/part"}, **upload).expect(200)
    for response in [
        own.copy("hidden/part", "leaked"),
        own.request("PUT", "large", headers=source, **upload),
        get_bucket(pool, "writer", "hidden").request("GET", "part"),
        get_bucket(pool, "writer", "hidden").request("GET", list_type=2),
        get_bucket(pool, "writer", "shared").delete_keys(["part"]),
        get_bucket(pool, "reader", "own").request("DELETE", "object"),
    ]:
        assert get_error(response) == "403 AccessDenied"
    assert get_bucket(pool, "reader", "own").get("object") == b"1"
    buckets = get_bucket(pool, "reader", "").request("GET").expect(200)
    assert find_texts(buckets, "Buckets/Bucket/Name") == ["own", "own-2", "shared"]
    below = get_client(pool, "below")
    below.request("GET", format_path("own/s3-uploads", "parts")).expect(403)
    assert "own/s3-uploads" not in below.request("GET", "/v1/namespaces").json["namespaces"]


def test_gateway_requests_are_measured_and_rejections_logged(start_cluster):
    cluster = start_cluster(1, "--in-memory")
    node = cluster.nodes[0]
    bucket = BucketClient(cluster, node, "bucket")
    bucket.put("key", b"1")
    bucket.request("GET", "missing").expect(404)
    bucket.env["AWS_SECRET_ACCESS_KEY"] = "mistyped"
    assert get_error(bucket.request("GET", "key")) == "403 SignatureDoesNotMatch"
    lines = node.request("GET", "/metrics").body.decode().splitlines()
    assert {
        "deed_gateway_requests_total 3",
        "deed_gateway_client_errors_total 1",
        "deed_gateway_denied_requests_total 1",
        "deed_publish_duration_seconds_count 1",
        "deed_resolve_duration_seconds_count 1",
        'deed_stage_duration_seconds_count{stage="gateway.write"} 1',
    } <= set(lines)
    assert "SignatureDoesNotMatch" in cluster.read_log(node)
    assert bucket.env["AWS_ACCESS_KEY_ID"] in cluster.read_log(node)


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ('[tokens.a]\nsecret = "hunter2', "line 2: invalid TOML"),
        ('[tokens.a]\nsecret "hunter2"', "line 2: invalid TOML at column 8"),
        ("[tokens.a]\nsecret: hunter2", "expected '='"),
        ("[tokens.a]\nsecret = hunter2", "could not determine value type"),
        ('[tokens.a]\nsecret = "\\hunter2"', "unknown escape sequence"),
        ("[tokens.hunter2]\n[tokens.hunter2]\n", "cannot redefine existing table"),
        ('[tokens.a]\nsecret = "hunter2"\nread-names = [""]', "line 3: a name is"),
        ('[token.a]\nsecret = "hunter2"', "line 1: expected a table"),
        ('[tokens.a]\nsecret = "hunter2"\nwrites = []', "line 3: expected secret"),
        ('[tokens.a]\nsecret = "hunter2"\nread = "db"', "line 3: expected an array"),
        ('[tokens.a]\nsecret = "hunter2"\nread = ["db*"]', "line 3: a prefix is"),
        ('[tokens.a]\nsecret = "hunter2"\nerase = "yes"', "line 3: erase must be true or false"),
        ('[tokens.a]\nsecret = "hunter2"\nbytes-per-second = 0', "must be a positive integer"),
        ("[tokens.a]\nsecret = 2", "line 2: secret must be a string"),
        ("[tokens.a]\nread = []", 'the secret of token "a"'),
        ('[tokens.a]\nsecret = "hunter2"\n[tokens.b]\nsecret = "hunter2"', "must differ"),
    ],
)
def test_invalid_access_file_is_refused(pool, tmp_path, text, expected_message):
    (tmp_path / "access").write_text(text)
    arguments = ("node", "--server-id=x", "--listen=127.0.0.1:0", "--access-file")
    error = pool[0].run_deed(*arguments, tmp_path / "access", exit_code=2).stderr.decode()
    assert expected_message in error
    assert "hunter2" not in error
