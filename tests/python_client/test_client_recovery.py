"""The Python client with forks, scoped tokens, large calls, slow links and local changes."""

import contextlib
import copy
import itertools
import json
import multiprocessing
import os
import socket
import threading
import time

import deedstore as deed
import pytest
from access_fixtures import run_extra_node, write_access_file
from client_fixtures import create_client, expect_committed, run_altering_proxy, run_proxy
from deedstore import _connection, _view_calls
from deedstore._archive import Archive
from deedstore._directory import create_file
from harness import TIMEOUT_S, wait_until

FILES = {"a": b"content"}


def run_in_child(function):
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    child.join(TIMEOUT_S)
    child.kill()
    assert child.exitcode == 0


def get_staged_upload_count(node):
    lines = node.request("GET", "/metrics").body.decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith("deed_http_staged_up"))


def limit_batches(max_part_count, status, code):
    """Returns the functions of a proxy that fails each request for more parts."""

    def alter_response(response):
        if response.status == 200:
            index = json.loads(response.body.partition(b"\n")[0])
            if len(index["parts"]) > max_part_count:
                response.status = status
                response.body = json.dumps({"error": code, "message": "too many"}).encode()

    return {"alter_response": alter_response}


@pytest.fixture
def parts(cluster, namespace):
    client = create_client(cluster.nodes[0].url)
    expect_committed(client.commit([deed.Put(namespace, f"p{i:02}", FILES) for i in range(20)]))
    return list(client.list_parts(namespace))


def test_fetch_rejects_the_working_directory(cluster, parts, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(OSError, match="working directory"):
        create_client(cluster.nodes[0].url).fetch(parts[0], ".")
    assert os.getcwd() == str(tmp_path.resolve())


def test_fetch_replaces_no_file_that_it_has_written(tmp_path):
    create_file(tmp_path, "UserID.bin").close()
    (tmp_path / "userid.bin").symlink_to("UserID.bin")  # As on a case-insensitive disk.
    with pytest.raises(FileExistsError):
        create_file(tmp_path, "userid.bin")


def test_write_that_keeps_the_modification_time_fails_the_upload(tmp_path):
    path = tmp_path / "large"
    path.write_bytes(bytes(3 << 20))
    status = path.stat()
    pieces = iter(Archive(tmp_path))
    next(pieces)
    with path.open("r+b") as file:
        file.seek(-3, os.SEEK_END)
        file.write(b"new")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))  # As through a memory map.
    with pytest.raises(deed.InvalidRequestError, match="changed during the upload"):
        list(pieces)


def test_scoped_token_stages_commits_and_releases(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    path = write_access_file(tmp_path / "access.toml", {"ingest": {"write": ["db1."]}})
    with run_extra_node(cluster, tmp_path, "scoped", "--access-file", path) as node:
        client = create_client(node.url, token="secret-of-ingest")
        staged, released = (client.stage(FILES, namespace="db1.t") for _ in range(2))
        client.release(released)
        expect_committed(
            client.commit([deed.Put("db1.t", "a", FILES), deed.Put("db1.t", "b", staged)])
        )


@pytest.mark.parametrize("damaged_text", ["/uploads", "/transactions"])
def test_failed_try_leaves_no_known_upload_staged(start_cluster, damaged_text):
    first, second = start_cluster(2, "--in-memory").nodes

    def alter_request(handler):
        if damaged_text in handler.path and handler.command == "POST" and staged:
            handler.path = "/unknown"

    def alter_response(response):
        response.status = 502 if response.status == 400 else response.status

    staged = None
    with run_altering_proxy(first, alter_request, alter_response) as proxy:
        client = create_client(proxy.url, second.url)
        staged = client.stage(FILES)
        assert get_staged_upload_count(first) == 1
        expect_committed(client.commit([deed.Put("t", "a", staged), deed.Put("t", "b", FILES)]))
        wait_until(lambda: get_staged_upload_count(first) == 0)


def test_unresolved_call_leaves_no_upload_staged(start_cluster):
    [node] = start_cluster(1, "--in-memory").nodes

    def alter_request(handler):
        if "/transactions" in handler.path:
            handler.path = "/unknown"

    def alter_response(response):
        response.status = 502 if response.status == 400 else response.status

    with run_altering_proxy(node, alter_request, alter_response) as proxy:
        client = create_client(proxy.url)
        staged = client.stage(FILES)
        assert get_staged_upload_count(node) == 1
        tries = client._failover._iterate_tries(None)
        client._failover._iterate_tries = lambda _first_url: itertools.islice(tries, 2)
        assert isinstance(client.commit([deed.Put("t", "a", staged)]), deed.Unresolved)
        wait_until(lambda: get_staged_upload_count(node) == 0)


def test_child_closes_a_client_whose_lock_was_held_at_the_fork(cluster):
    client = create_client(cluster.nodes[0].url)
    with client._failover.nodes[cluster.nodes[0].url]._lock:
        run_in_child(client.close)


def test_child_that_leaves_the_block_keeps_the_view_of_its_parent(cluster, namespace):
    client = create_client(cluster.nodes[0].url)
    expect_committed(client.publish(namespace, "a", FILES))
    with contextlib.ExitStack() as stack:
        view = stack.enter_context(client.hold_view(namespace))
        run_in_child(stack.close)
        assert [each.view_id for each in client.list_views(namespace).views] == [view.view_id]
    assert not client.list_views(namespace).views


def test_children_and_copies_do_not_use_the_staged_upload(cluster, namespace):
    client = create_client(cluster.nodes[0].url)
    upload = client.stage(FILES)
    run_in_child(lambda: expect_committed(client.commit([deed.Put(namespace, "child", upload)])))
    expect_committed(client.commit([deed.Put(namespace, "copy", copy.deepcopy(upload))]))
    expect_committed(client.commit([deed.Put(namespace, "parent", upload)]))


def test_resolves_are_divided_until_the_node_accepts_them(cluster, namespace, parts):
    with run_altering_proxy(cluster.nodes[0], **limit_batches(6, 413, "too_large")) as proxy:
        resolved = create_client(proxy.url).resolve_parts(namespace, parts)
    assert [part.version for part in resolved] == [part.version for part in parts]


@pytest.mark.parametrize(("status", "code"), [(413, "too_large"), (503, "unavailable")])
def test_reads_are_divided_until_the_node_answers_them(cluster, parts, status, code):
    with run_altering_proxy(cluster.nodes[0], **limit_batches(6, status, code)) as proxy:
        contents = create_client(proxy.url, timeout_s=10).read_parts(parts, ["a"])
    assert contents == [[FILES["a"]]] * len(parts)


def test_upload_that_progresses_has_no_timeout(monkeypatch):
    """The receiver takes 64 KiB every 50 ms, so a buffer of 4 MiB would drain for 3 s."""
    monkeypatch.setattr(_connection, "_RESPONSE_MARGIN_S", 0)
    body = bytes(6 << 20)

    def receive_slowly(listener):
        with listener.accept()[0] as connection, connection.makefile("rb") as stream:
            while stream.readline().strip():
                pass
            for _ in range(len(body) >> 16):
                stream.read(1 << 16)
                time.sleep(0.05)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        threading.Thread(target=receive_slowly, args=(listener,), daemon=True).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with (
            contextlib.closing(_connection.NodeConnections(url, None, None)) as node,
            node.send(_connection.Request("PUT", "/", body=body), timeout_s=2) as response,
        ):
            assert response.status == 200


def test_timeout_closes_the_idle_connections(cluster, monkeypatch):
    monkeypatch.setattr(_connection, "_RESPONSE_MARGIN_S", 0)
    request = _connection.Request("GET", "/healthz")
    is_released = threading.Event()
    with run_proxy(cluster.nodes[0], on_damage=is_released.wait) as proxy:
        node = _connection.NodeConnections(proxy.url, None, None)
        with contextlib.ExitStack() as responses:
            for _ in range(3):
                responses.enter_context(node.send(request, TIMEOUT_S)).read_all()
        old_addresses = {address for address, _, _ in proxy.requests}
        proxy.damaged_text = "/healthz"
        with pytest.raises(_connection.NodeError), node.send(request, 0.1):
            pass
        wait_until(lambda: len(proxy.requests) == 4)
        proxy.damaged_text = None
        is_released.set()
        with node.send(request, TIMEOUT_S) as response:
            response.read_all()
        node.close()
    assert len(old_addresses) == 3 and proxy.requests[-1][0] not in old_addresses


def test_held_view_is_renewed_at_once_after_a_failure(cluster, namespace, parts, monkeypatch):
    waits_s, is_renewed = [], threading.Event()

    class ImmediateEvent(threading.Event):
        def wait(self, timeout=None):
            if timeout is None:
                return super().wait()
            waits_s.append(timeout)
            return super().wait(TIMEOUT_S if is_renewed.is_set() else 0)

    def renew_view(self, view):
        if len(waits_s) == 1:
            raise deed.UnavailableError("unavailable", "outage")
        is_renewed.set()

    monkeypatch.setattr(_view_calls.ViewCalls, "renew_view", renew_view)
    monkeypatch.setattr(_view_calls.threading, "Event", ImmediateEvent)
    with create_client(cluster.nodes[0].url).hold_view(namespace, lease_s=3000):
        wait_until(lambda: len(waits_s) == 3)
    assert waits_s[0] > 900 and waits_s[1] <= 0 and waits_s[2] > 900


def test_upload_reads_nothing_after_its_last_file(tmp_path, monkeypatch):
    (tmp_path / "file").write_bytes(bytes(1 << 20))
    archive = Archive(tmp_path)
    pieces = iter(archive)
    next(pieces), next(pieces)  # The header and the content.
    monkeypatch.setattr("deedstore._archive._read_file", None)
    assert list(pieces) == [bytes(1024)]


def test_batches_grow_again_after_failures(cluster, parts):
    statuses = []

    def alter_response(response):
        if len(statuses) < 2:
            response.status = 502
        statuses.append(response.status)

    with run_altering_proxy(cluster.nodes[0], alter_response=alter_response) as proxy:
        assert len(create_client(proxy.url).read_parts(parts, ["a"])) == len(parts)
    assert statuses == [502] * 2 + [200] * 5  # Of 1, 2, 4, 8 and 5 parts.
