"""The principal of a transaction, `deed log`, and the permission for permanent drops."""

import contextlib
import http.server
import json
import threading
import time
import urllib.parse

import pytest
from access_fixtures import TokenClient, run_extra_node, write_access_file
from gateway_client import BucketClient
from harness import create_operation_id, format_path, run_deed, wait_until

SCOPES = {
    "ingest": {"write": [""]},
    "cleaner": {"write": [""]},
    "eraser": {"write": ["db."], "erase": True},
}
FILES = {"f": b"1"}


@pytest.fixture
def start_scoped_node(tmp_path):
    with contextlib.ExitStack() as cleanup:

        def start(cluster):
            path = write_access_file(tmp_path / "access.toml", SCOPES, {"engine": {"write": [""]}})
            arguments = ("--access-file", path, "--s3-listen", "127.0.0.1:0")
            return cleanup.enter_context(run_extra_node(cluster, tmp_path, "scoped", *arguments))

        yield start


def read_log(cluster, namespace, *arguments):
    lines = cluster.run_deed("log", namespace, "--json", *arguments).stdout.splitlines()
    return [json.loads(line) for line in lines]


def summarize_entries(entries):
    return [
        (entry["principal"], kind, part["name"])
        for entry in entries
        for kind in ("removed", "added")
        for part in entry[kind]
    ]


def create_empty_puts(namespace, names):
    return [{"type": "put", "namespace": namespace, "name": name, "empty": True} for name in names]


def test_every_interface_shows_who_has_removed_a_part(start_cluster, start_scoped_node):
    cluster = start_cluster(1, "--in-memory")
    leader = cluster.nodes[0]
    leader.publish("events", "first", FILES).expect(200)
    revision = leader.request("GET", format_path("events", "parts")).json["revision"]
    node = start_scoped_node(cluster)
    start_time_ms = time.time() * 1000
    TokenClient(node, "ingest").publish("events", "part", FILES).expect(200)
    bucket = BucketClient(cluster, node, "events")
    bucket.env |= {"AWS_ACCESS_KEY_ID": "engine", "AWS_SECRET_ACCESS_KEY": "secret-of-engine"}
    bucket.request("PUT", "object", b"1").expect(200)
    headers = {"Idempotency-Key": create_operation_id()}
    for name in ("cleaner", "ingest"):  # A retry with another token changes no record.
        path = format_path("events", "parts", "part")
        removal = TokenClient(node, name).request("DELETE", path, headers=headers).expect(200)
        assert removal.json["principal"] == "token:cleaner"
    expected = [
        ("token:ingest", "added", "part"),
        ("s3-key:engine", "added", "object"),
        ("token:cleaner", "removed", "part"),
    ]
    changes = []
    while len(changes) < len(expected):
        page = leader.request("GET", format_path("events", "changes"), after=revision).json
        changes, revision = changes + page["changes"], page["revision"]
    assert summarize_entries(changes) == expected
    assert all(abs(change["commit_time_ms"] - start_time_ms) < 120_000 for change in changes)

    leader.kill()  # What follows is read from the store.
    operation = cluster.run_deed("operation", "events", headers["Idempotency-Key"])
    assert b"principal: token:cleaner\n" in operation.stdout
    first_entry = (f"node:{leader.server_id}", "added", "first")
    assert summarize_entries(read_log(cluster, "events")) == [first_entry, *expected]
    assert summarize_entries(read_log(cluster, "events", "--principal", "s3-key:engine")) == [
        expected[1]
    ]
    env = {"DEED_TOKEN": "secret-of-ingest"}
    text = run_deed("log", "events", "--name", "part", "--node", node.url, env=env).stdout.decode()
    rows = [line.split("\t") for line in text.splitlines()]
    assert [(row[1], row[3], row[4]) for row in rows] == [expected[0], expected[2]]
    assert rows[1][2] == headers["Idempotency-Key"]


def test_log_has_both_namespaces_of_a_rename_and_expired_parts(start_cluster, start_scoped_node):
    cluster = start_cluster(2, "--in-memory")
    cluster.nodes[0].publish("a", "moved", FILES).expect(200)
    cluster.nodes[1].commit(create_empty_puts("b", ["marker"])[0] | {"ttl_ms": 1}).expect(200)
    wait_until(lambda: cluster.nodes[1].list_names("b") == [])
    rename = {
        "type": "rename",
        "namespace": "a",
        "name": "moved",
        "to_namespace": "b",
        "to_name": "x",
    }
    TokenClient(start_scoped_node(cluster), "cleaner").commit(rename).expect(200)
    assert summarize_entries(read_log(cluster, "a"))[1:] == [("token:cleaner", "removed", "moved")]
    assert summarize_entries(read_log(cluster, "b"))[1:] == [
        ("ttl", "removed", "marker"),
        ("token:cleaner", "added", "x"),
    ]
    assert read_log(cluster, "never-written") == []


def test_log_spans_many_pages_and_a_split(start_cluster):
    cluster = start_cluster(3, "--in-memory", "--split-load", "2")
    names = []

    def publish_next_part():
        names.append(f"part-{len(names)}")
        cluster.nodes[len(names) % 3].publish("t", names[-1], FILES).expect(200)

    def is_split():
        publish_next_part()
        changes = cluster.nodes[0].request("GET", "/v1/fleet").json["placement_changes"]
        return any(change["kind"] == "split" for change in changes)

    wait_until(is_split)
    for _ in range(200):
        publish_next_part()
    removes = [{"type": "remove", "namespace": "t", "name": name} for name in names[:50]]
    cluster.nodes[1].commit(*removes).expect(200)
    summary = summarize_entries(read_log(cluster, "t"))
    assert sorted(name for _, kind, name in summary[:-50] if kind == "added") == sorted(names)
    principal = f"node:{cluster.nodes[1].server_id}"
    assert sorted(summary[-50:]) == sorted((principal, "removed", name) for name in names[:50])


def test_log_keeps_a_drop_after_the_retention_period(start_cluster):
    cluster = start_cluster(1, "--in-memory", "--gc-retention", "1", "--gc-interval", "0.2")
    node = cluster.nodes[0]
    node.commit(*create_empty_puts("t", [f"2025/{index}" for index in range(1500)])).expect(200)
    drop = node.commit({"type": "drop", "namespace": "t", "prefix": "2025/"}).expect(200).json

    def assert_drop_is_logged():
        (entry,) = (
            each for each in read_log(cluster, "t", "--name", "2025/7") if not each["added"]
        )
        assert (entry["operation_id"], entry["dropped_prefix"]) == (drop["operation_id"], "2025/")
        assert entry["principal"] == f"node:{node.server_id}"

    assert_drop_is_logged()
    wait_until(lambda: not node.request("GET", format_path("t", "log")).json["changes"])
    assert_drop_is_logged()


def test_log_fills_its_gaps_with_undoable_drops():
    """A mock node has lost the entries at the times 2, 4 and 7, and kept the drop at time 5."""
    ids = {time_ms: create_operation_id() for time_ms in range(1, 8)}

    def create_page(revision, *times_ms):
        entries = [
            {"operation_id": ids[time_ms], "commit_time_ms": time_ms, "added": [], "removed": []}
            for time_ms in times_ms
        ]
        return {"changes": entries, "revision": revision}

    pages = {"": create_page("a", 1, 3), "a": create_page("b", 5, 6), "b": create_page("b")}
    drops = [
        {"operation_id": ids[time_ms], "time_ms": time_ms, "prefixes": [""]}
        for time_ms in (7, 5, 4, 2)
    ]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            url = urllib.parse.urlsplit(self.path)
            after = dict(urllib.parse.parse_qsl(url.query)).get("after", "")
            replies = {"log": pages[after], "views": {"views": [], "drops": drops}}
            name = url.path.rpartition("/")[2]
            reply = replies.get(name, {"outcome": "committed", "operation_id": name, "parts": []})
            body = json.dumps(reply).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Deed-After", after)
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            result = run_deed(
                "log", "t", "--json", "--node", f"http://127.0.0.1:{server.server_port}"
            )
        finally:
            server.shutdown()
    entries = [json.loads(line) for line in result.stdout.splitlines()]
    assert [entry["operation_id"] for entry in entries] == list(ids.values())


@pytest.mark.parametrize("kind", ["drop", "delete_namespace"])
def test_permanent_drop_needs_the_erase_permission(cluster, namespace, start_scoped_node, kind):
    node = start_scoped_node(cluster)
    writer, eraser = TokenClient(node, "ingest"), TokenClient(node, "eraser")
    writer.publish(namespace, "part", FILES).expect(200)
    drop = {"type": kind, "namespace": namespace, "permanent": True}
    assert "erase = true" in writer.commit(drop).expect(403).json["message"]
    assert writer.list_names(namespace) == ["part"]
    eraser.commit(drop | {"namespace": "other"}).expect(403)
    eraser.commit(drop).expect(200)
    writer.commit(drop | {"permanent": False}).expect(200)
