"""Behaviors of Ceph RGW, SeaweedFS and MinIO that differ from S3, as the emulator imitates them."""

import contextlib
import json
import os
import socket

import pytest
from fault_proxy import ProxyHandler, start_fault_proxy
from harness import run_deed, run_node, wait_until, write_directory
from signed_request import list_objects, request_object
from test_probe import POOL, start_emulator

NODE_ARGUMENTS = ("--server-id=first", "--listen=127.0.0.1:0")


class DamagingHandler(ProxyHandler):
    """Damages the first PUT whose body contains the server's `marker`."""

    def forward_request(self, body):
        if self.command == "PUT" and "/probe/" not in self.path:
            self.server.md5_headers.append(self.headers.get("Content-MD5"))
            if (marker := self.server.marker) and marker in body:
                self.server.marker = None
                return self.forward_damaged_request(body, body.index(marker))
        return super().forward_request(body)


class BitFlippingHandler(DamagingHandler):
    def forward_damaged_request(self, body, index):
        return super().forward_request(body[:index] + bytes([body[index] ^ 1]) + body[index + 1 :])


class BodyDroppingHandler(DamagingHandler):
    def forward_damaged_request(self, body, index):
        host, port = self.server.upstream_address.split(":")
        headers = "".join(f"{name}: {value}\r\n" for name, value in self.headers.items())
        with socket.create_connection((host, int(port))) as connection:
            connection.sendall(f"PUT {self.path} HTTP/1.1\r\n{headers}\r\n".encode())
            connection.shutdown(socket.SHUT_WR)
            with contextlib.suppress(ConnectionResetError):
                connection.recv(1)  # Returns once the store has handled the request.
        raise ConnectionResetError("injected fault")


@pytest.mark.parametrize("content_bytes", [2000, 3 * 2**20])
@pytest.mark.parametrize("handler", [BitFlippingHandler, BodyDroppingHandler])
@pytest.mark.parametrize("defects", [[], ["--ignore-amz-checksums", "--accept-missing-body"]])
def test_damaged_upload_is_retransmitted(tmp_path, defects, handler, content_bytes):
    files = {"data.bin": os.urandom(content_bytes)}
    with (
        start_emulator("--latency=none", *defects) as store,
        start_fault_proxy(store.endpoint, 0) as proxy,
    ):
        proxy.RequestHandlerClass = handler
        proxy.marker, proxy.md5_headers = files["data.bin"][:32], []
        env = store.env | POOL
        directory = write_directory(tmp_path / "part", files)
        run_deed("publish", "events", "part", directory, "--endpoint", proxy.endpoint, env=env)
        assert proxy.marker is None
        assert run_deed("cat", "events", "part", "data.bin", env=env).stdout == files["data.bin"]
        # A store that verifies the CRC32C costs no MD5.
        assert {header is not None for header in proxy.md5_headers} == {bool(defects)}


def test_store_without_checksums_is_refused():
    defects = ("--ignore-amz-checksums", "--ignore-content-md5")
    with start_emulator("--latency=none", *defects) as store:
        for arguments in (["probe"], ["node", *NODE_ARGUMENTS]):
            result = run_deed(*arguments, "--json", env=store.env | POOL, exit_code=1)
            error = json.loads(result.stdout)
            assert error["error"] == "misconfigured"
            assert "a write with a wrong checksum is rejected" in error["message"]


class ConditionIgnoringHandler(ProxyHandler):
    """Reports success for every rejected write, and records the keys of all writes."""

    def forward_request(self, body):
        reply = super().forward_request(body)
        if self.command == "PUT":
            self.server.written_keys.append(self.path.removeprefix("/deed/pool/"))
        return (200, [("ETag", '"tag"')], b"") if reply[0] == 412 else reply


@pytest.mark.parametrize(
    ("arguments", "exit_code"),
    [
        (["fsck"], 0),
        (["repair", "--dry-run"], 0),
        (["fsck", "--rebuild-index"], 1),
        (["gc", "pause"], 1),
    ],
)
def test_operator_command_writes_nothing_through_an_unsafe_proxy(tmp_path, arguments, exit_code):
    with start_emulator("--latency=none") as store, start_fault_proxy(store.endpoint, 0) as proxy:
        proxy.RequestHandlerClass = ConditionIgnoringHandler
        proxy.written_keys = []
        env = store.env | POOL
        directory = write_directory(tmp_path / "part", {"data.bin": b"content"})
        run_deed("publish", "events", "part", directory, env=env)
        result = run_deed(*arguments, "--endpoint", proxy.endpoint, env=env, exit_code=exit_code)
        assert [key for key in proxy.written_keys if not key.startswith("probe/")] == []
        assert exit_code == 0 or b"the store is unsafe" in result.stderr


def test_pool_is_created_if_the_losers_of_a_race_get_500(tmp_path):
    with (
        start_emulator("--latency=none", "--racing-overwrites-fail") as store,
        run_node(tmp_path / "node.log", *NODE_ARGUMENTS, env=store.env | POOL) as node,
    ):
        node.publish("events", "part", {"data.bin": b"content"}).expect(200)


def test_node_stops_after_its_pool_is_deleted_although_overwrites_create_keys(tmp_path):
    with (
        start_emulator("--latency=none", "--overwrites-create") as store,
        run_node(tmp_path / "node.log", *NODE_ARGUMENTS, env=store.env | POOL) as node,
    ):
        env = store.env | POOL
        node.publish("events", "first", {"data.bin": b"content"}).expect(200)
        head_key = f"logs/{node.get_status()['log_id']}/head"
        for key in sorted(list_objects(env), key=lambda key: key == head_key):
            request_object(env, "DELETE", key)
        wait_until(lambda: node.request("GET", "/healthz").status != 200)
        assert node.publish("events", "second", {"data.bin": b"content"}).status != 200
