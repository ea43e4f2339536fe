"""A transfer that makes progress outlasts the timeout of its command or request."""

import contextlib
import os
import socket
import socketserver
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from gateway_client import BucketClient, find_texts
from harness import create_tar, run_deed, run_node, write_directory
from migration import SourceStore, create_parts, publish_parts, read_parts, run_json

TIMEOUT_S = 3
# The link needs twice the timeout for the file, which is one blob and one batch of a read.
FILE_BYTES = 4 << 20
LINK_BYTES_PER_S = FILE_BYTES // (2 * TIMEOUT_S)
PACKET_BYTES = 16 << 10
GATEWAY_TIMEOUT_S = 25


class SlowLink(socketserver.ThreadingTCPServer):
    """A proxy whose connections share `bytes_per_s`, in both directions."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, endpoint):
        super().__init__(("127.0.0.1", 0), None)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * PACKET_BYTES)
        self.store_address = urlsplit(endpoint).hostname, urlsplit(endpoint).port
        self.endpoint = f"http://127.0.0.1:{self.server_address[1]}"
        self.lock = threading.Lock()
        self.bytes_per_s = LINK_BYTES_PER_S
        self.idle_time = 0

    def finish_request(self, request, _):
        with socket.create_connection(self.store_address) as store:
            threading.Thread(target=self.forward_bytes, args=(request, store), daemon=True).start()
            self.forward_bytes(store, request)

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while packet := source.recv(PACKET_BYTES):
                with self.lock:
                    now = time.monotonic()
                    self.idle_time = max(self.idle_time, now) + len(packet) / self.bytes_per_s
                    delay_s = self.idle_time - now
                time.sleep(delay_s)
                target.sendall(packet)
            target.shutdown(socket.SHUT_WR)


@pytest.fixture
def pool(start_cluster):
    return start_cluster(1, "--in-memory")


@pytest.fixture
def link(pool):
    with SlowLink(pool.endpoint) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def files():
    return {"f": os.urandom(FILE_BYTES)}


@pytest.mark.parametrize(
    ("part_count", "part_bytes", "bytes_per_s"),
    # The bytes of the small parts travel with their commits.
    [(1, FILE_BYTES, LINK_BYTES_PER_S), (50, 900_000, 6_000_000)],
)
def test_backup_writes_and_verifies_its_copies(pool, link, part_count, part_bytes, bytes_per_s):
    run_json(pool, "backup", "--to", "s3://deed/backup")  # It probes the store.
    publish_parts(pool.nodes[0], "t", create_parts(part_count, 1, part_bytes))
    link.bytes_per_s = bytes_per_s
    options = ("--to", "s3://deed/backup", "--to-endpoint", link.endpoint, "--timeout", TIMEOUT_S)
    assert run_json(pool, "backup", *options)["bytes"] == part_count * part_bytes


def test_backup_creates_its_destination(pool, link):
    link.bytes_per_s = 2 * LINK_BYTES_PER_S  # A chunk of 8 MiB takes twice the timeout.
    publish_parts(pool.nodes[0], "t", create_parts(1, 1, 1000))
    options = ("--to", "s3://deed/backup", "--to-endpoint", link.endpoint, "--timeout", TIMEOUT_S)
    assert run_json(pool, "backup", *options)["parts"] == 1


@pytest.mark.parametrize("command", ["backup", "import"])
def test_commits_of_many_small_parts_finish(pool, link, command):
    parts = create_parts(100, 1, 32_000)
    link.bytes_per_s = 300_000  # All parts together take over three times the timeout.
    if command == "backup":
        run_json(pool, "backup", "--to", "s3://deed/backup")  # It probes the store.
        publish_parts(pool.nodes[0], "t", parts)
        arguments = ("--to", "s3://deed/backup", "--to-endpoint", link.endpoint)
        assert run_json(pool, "backup", *arguments, "--timeout", TIMEOUT_S)["parts"] == len(parts)
    else:
        for name, files in parts.items():
            for path, content in files.items():
                SourceStore(pool).put_object(f"{name}/{path}", content)
        arguments = ("t", "s3://deed/source", "--source-endpoint", pool.endpoint)
        run_json(pool, "import", *arguments, "--endpoint", link.endpoint, "--timeout", TIMEOUT_S)
        assert read_parts(pool.nodes[0], "t") == parts


def test_import_finishes_with_a_slow_source(pool, link, files):
    SourceStore(pool).put_object("p/f", files["f"])
    options = ("--source-endpoint", link.endpoint, "--timeout", TIMEOUT_S)
    run_json(pool, "import", "t", "s3://deed/source", *options)
    assert read_parts(pool.nodes[0], "t") == {"p": files}


@pytest.mark.parametrize("interface", ["command", "http", "transaction", "clone"])
def test_upload_finishes(pool, link, files, tmp_path, interface):
    if interface != "command":
        options = ("--server-id", "slow", "--listen", "127.0.0.1:0", "--endpoint", link.endpoint)
        with run_node(tmp_path / "node.log", *options, env=pool.env) as node:
            if interface == "http":
                node.publish("t", "p", files, timeout_ms=1000 * TIMEOUT_S).expect(200)
            else:
                mutation = {"type": "put", "namespace": "t", "name": "p"}
                if interface == "clone":
                    node.publish("source", "p", dict.fromkeys(files, b"replaced")).expect(200)
                    mutation |= {"type": "clone", "namespace": "source"}
                    mutation |= {"to_namespace": "t", "to_name": "p"}
                upload = node.request("POST", "/v1/namespaces/t/uploads", create_tar(files))
                mutation |= upload.expect(200).json
                node.commit(mutation, timeout_ms=1000 * TIMEOUT_S).expect(200)
    else:
        directory = write_directory(tmp_path / "part", files)
        options = ("--endpoint", link.endpoint, "--timeout", TIMEOUT_S)
        run_deed("publish", "t", "p", directory, *options, env=pool.env)
    assert read_parts(pool.nodes[0], "t") == {"p": files}


def test_gateway_finishes_an_object_and_a_part(pool, link, tmp_path):
    options = ("--server-id", "slow", "--listen", "127.0.0.1:0", "--s3-listen", "127.0.0.1:0")
    size = (GATEWAY_TIMEOUT_S + 3) * LINK_BYTES_PER_S // 2
    with (
        run_node(
            tmp_path / "node.log", *options, "--endpoint", link.endpoint, env=pool.env
        ) as node,
        ThreadPoolExecutor(2) as executor,
    ):
        bucket = BucketClient(pool, node, "bucket")
        (upload_id,) = find_texts(bucket.request("POST", "b", uploads="").expect(200), "UploadId")
        results = [
            executor.submit(bucket.put, "a", os.urandom(size)),
            executor.submit(bucket.put, "b", os.urandom(size), partNumber=1, uploadId=upload_id),
        ]
        assert all(result.result() for result in results)
