"""A client can neither hold a node's resources after it has left, nor outlast its token."""

import contextlib
import json
import socket
import urllib.parse

import pytest
from access_fixtures import TokenClient, reload_node, run_extra_node, write_access_file
from harness import TIMEOUT_S, create_operation_id, format_path, wait_until

TOKENS = {"monitor": {"monitor": True}, "admin": {"write": [""]}}


def connect(node):
    address = urllib.parse.urlsplit(node.url)
    return socket.create_connection((address.hostname, address.port), TIMEOUT_S)


def get_metric(node, name):
    lines = node.request("GET", "/metrics").body.decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"{name} "))


@pytest.fixture
def guarded(start_cluster, tmp_path):
    """Yields a node with the token "old", and a function that revokes it."""
    cluster = start_cluster(1, "--in-memory")
    cluster.nodes[0].publish("t", "part", {"f": b"1"}).expect(200)
    path = write_access_file(tmp_path / "access.toml", TOKENS | {"old": {"write": [""]}})
    (tmp_path / "read-token").write_text("read-token")
    arguments = ("--access-file", path, "--read-token-file", tmp_path / "read-token")
    with run_extra_node(cluster, tmp_path, "guarded", *arguments) as node:

        def revoke(counter="api.reloads"):
            write_access_file(path, TOKENS)
            reload_node(TokenClient(node, "monitor"), counter)

        yield node, revoke


def test_abandoned_wait_for_an_operation_ends(start_cluster):
    (node,) = start_cluster(1, "--in-memory").nodes
    target = format_path("t", "operations", create_operation_id()) + "?timeout_ms=3600000"
    with connect(node) as connection:
        connection.sendall(f"GET {target} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        wait_until(lambda: get_metric(node, "deed_http_active_requests") == 2)
    wait_until(lambda: get_metric(node, "deed_http_active_requests") == 1, timeout_s=30)


def test_invalid_file_prevents_no_revocation_in_another(guarded, tmp_path):
    node, revoke = guarded
    (tmp_path / "read-token").write_text("")
    revoke("api.failed_reloads")
    TokenClient(node, "old").request("DELETE", format_path("t")).expect(401)
    headers = {"Authorization": "Bearer read-token"}
    node.request("GET", format_path("t", "parts"), headers=headers).expect(200)


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/transactions", {"mutations": [{"type": "drop", "namespace": "t"}]}),
        (format_path("t", "resolves"), {"parts": [{"name": "part"}]}),
        (format_path("t", "reads"), {"parts": [{"name": "part"}], "ranges": [{"path": "f"}]}),
        (format_path("t", "restores"), {"to_namespace": "u", "time_ms": 1}),
    ],
)
def test_body_that_follows_a_revocation_is_denied(guarded, path, body):
    node, revoke = guarded
    content = json.dumps(body).encode()
    head = (
        f"POST {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer secret-of-old\r\n"
        f"Expect: 100-continue\r\nContent-Length: {len(content)}\r\n\r\n"
    )
    with connect(node) as connection, contextlib.closing(connection.makefile("rb")) as response:
        connection.sendall(head.encode())
        assert b" 100 " in response.readline() and response.readline() == b"\r\n"
        revoke()
        connection.sendall(content)
        assert b" 403 " in response.readline()
    assert TokenClient(node, "admin").list_names("t") == ["part"]


def test_abandoned_mutation_gets_no_response(start_cluster):
    cluster = start_cluster(1, "--in-memory")
    cluster.nodes[0].publish("t", "part", {"f": b"1"}).expect(200)
    cluster.set_faults(error_before_apply=1)
    target = format_path("t", "parts", "part") + "?timeout_ms=3600000"
    with connect(cluster.nodes[0]) as connection:
        connection.sendall(f"DELETE {target} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        connection.shutdown(socket.SHUT_WR)
        received = b""
        with contextlib.suppress(ConnectionResetError):
            while piece := connection.recv(1000):
                received += piece
        # The node may have tested whether the client still reads, with one byte each time.
        assert b"HTTP/1.1 ".startswith(received)
    cluster.set_faults()
