"""Uploads that receive each file in its own request follow docs/http-api.md."""

import contextlib
import http.client
import json
import os
import subprocess
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import DEED, create_environment, format_path, run_node, wait_until

MIB = 1 << 20
# A node without a disk cache calls pwrite only for the temporary files of open uploads.
STALL_LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  while (access(getenv("STALL_FLAG_PATH"), F_OK) == 0) usleep(10000);
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}
"""


class OpenUpload:
    def __init__(self, node, namespace):
        self.node = node
        self.namespace = namespace
        response = node.request("POST", format_path(namespace, "open-uploads"))
        self.upload_id = response.expect(200).json["upload_id"]
        self.path = format_path(namespace, "uploads", self.upload_id)
        self.put_numbers = {}  # By path.

    def put_file(self, path, content, **query):
        target = f"{self.path}/files/{urllib.parse.quote(path)}"
        response = self.node.request("PUT", target, content, **query)
        if response.status == 200:
            self.put_numbers[path] = response.json["put_number"]
        return response

    def start_file(self, path):
        """Returns a connection on which the chunked body is still to be sent."""
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(self.node.url).netloc)
        connection.putrequest("PUT", f"{self.path}/files/{urllib.parse.quote(path)}")
        connection.putheader("Transfer-Encoding", "chunked")
        connection.putheader("Expect", "100-continue")
        connection.endheaders()
        assert connection.sock.recv(4096).startswith(b"HTTP/1.1 100")  # The node has the file open.
        return contextlib.closing(connection)

    def finish(self, put_numbers=None):
        numbers = list(self.put_numbers.values()) if put_numbers is None else put_numbers
        return self.node.request("POST", self.path, json.dumps({"put_numbers": numbers}))

    def commit(self, name):
        put = {"type": "put", "namespace": self.namespace, "name": name}
        return self.node.commit(put | {"upload_id": self.upload_id})


def send_chunk(connection, content):
    connection.send(b"%x\r\n%s\r\n" % (len(content), content))


def end_body(connection):
    send_chunk(connection, b"")
    response = connection.getresponse()
    return response.status, json.loads(response.read())


def test_interleaved_files_of_unknown_size_equal_an_archive(start_cluster):
    node = start_cluster(1, "--in-memory", "--buffer-limit", "64MiB").nodes[0]
    files = {f"column {index}/ü.bin": os.urandom(index * 2000) for index in range(300)}
    files["large"] = os.urandom(17 * MIB)
    upload = OpenUpload(node, "t")
    with contextlib.ExitStack() as cleanup:
        connections = {path: cleanup.enter_context(upload.start_file(path)) for path in files}
        for offset in range(0, len(files["large"]), 50_000):
            for path, content in files.items():
                if piece := content[offset : offset + 50_000]:
                    send_chunk(connections[path], piece)
        assert node.get_status()["buffered_bytes"] <= 64 * MIB
        for path, connection in reversed(connections.items()):
            status, reply = end_body(connection)
            upload.put_numbers[path] = reply.pop("put_number")
            assert (status, reply) == (200, {"path": path, "size": len(files[path])})
    upload.finish().expect(200)
    upload.commit("wide").expect(200)
    node.publish("t", "archive", files).expect(200)
    assert node.read_part("t", "wide") == files
    assert len({node.resolve("t", name).json["manifest_id"] for name in ("wide", "archive")}) == 1


def test_interrupted_file_must_be_sent_again(cluster, namespace):
    upload = OpenUpload(cluster.nodes[0], namespace)
    upload.put_file("f", b"first").expect(200)
    with upload.start_file("f") as connection:
        send_chunk(connection, os.urandom(9 * MIB))
    assert b"is incomplete" in upload.finish().expect(412).body
    assert b"still open" in upload.commit("p").expect(400).body
    with upload.start_file("f") as connection:
        upload.put_file("f", b"last").expect(200)
        assert end_body(connection)[0] == 412
    for _ in range(2):
        upload.finish().expect(200)
    upload.put_file("g", b"late").expect(412)
    upload.commit("p").expect(200)
    assert cluster.nodes[1].read_part(namespace, "p") == {"f": b"last"}
    upload.finish().expect(404)


def test_delayed_put_with_a_lower_number_has_no_effect(cluster, namespace):
    upload = OpenUpload(cluster.nodes[0], namespace)
    upload.put_file("f", b"last", put_number=3).expect(200)
    for put_number in (1, 3):
        upload.put_file("f", b"delayed", put_number=put_number).expect(412)
    assert upload.put_file("g", b"other").json["put_number"] == 4
    upload.finish().expect(200)
    upload.commit("p").expect(200)
    assert cluster.nodes[0].read_part(namespace, "p") == {"f": b"last", "g": b"other"}


def test_finishing_requires_exactly_the_puts_that_the_upload_has(cluster, namespace):
    upload = OpenUpload(cluster.nodes[0], namespace)
    for path in ("f", "g", "f"):
        upload.put_file(path, b"1").expect(200)
    for put_numbers in ([1, 2], [2], [2, 3, 4], [2, 3, 3], []):
        upload.finish(put_numbers).expect(412)
    for body in (None, "{}", '{"put_numbers": [2, null]}'):
        assert b"put_numbers" in upload.node.request("POST", upload.path, body).expect(400).body
    upload.finish([3, 2]).expect(200)
    upload.finish([2, 3]).expect(200)
    upload.finish([2, 3, 4]).expect(412)


def test_replaced_small_files_are_left_out(start_cluster):
    cluster = start_cluster(2, "--in-memory")
    cluster.nodes[0].publish("t", "first", {}).expect(200)
    for name, files in {"empty": {"a": b""}, "small": {"b": b"22", "a": b"333"}}.items():
        upload = OpenUpload(cluster.nodes[1], "t")
        for path, content in [("a", b"replaced"), *files.items()]:
            upload.put_file(path, content).expect(200)
        upload.finish().expect(200)
        upload.commit(name).expect(200)
        assert cluster.nodes[0].read_part("t", name) == files
    cluster.run_deed("fsck", "--verify-data")


def test_bad_path_loses_no_file(cluster, namespace):
    upload = OpenUpload(cluster.nodes[0], namespace)
    upload.put_file("a", b"1").expect(200)
    for path in ("a/b", "../c", "d//e", "n" * 1025):
        assert upload.put_file(path, b"2").status in (400, 413)
    upload.finish().expect(200)
    upload.commit("p").expect(200)
    assert cluster.nodes[0].read_part(namespace, "p") == {"a": b"1"}


def test_release_ends_the_requests_and_frees_the_memory(start_cluster):
    node = start_cluster(1, "--in-memory").nodes[0]
    upload = OpenUpload(node, "t")
    with upload.start_file("f") as connection:
        upload.put_file("g", os.urandom(100_000)).expect(200)
        node.request("DELETE", upload.path).expect(200)
        assert end_body(connection)[0] == 404
    wait_until(lambda: node.get_status()["buffered_bytes"] == 0)


def test_unusable_temporary_directory_fails_the_upload(start_cluster, tmp_path):
    options = ("--server-id", "no-disk", "--listen", "127.0.0.1:0", "--buffer-limit", "16MiB")
    env = start_cluster(1, "--in-memory").env | {"TMPDIR": str(tmp_path / "absent")}
    with run_node(tmp_path / "node.log", *options, env=env) as node:
        upload = OpenUpload(node, "t")
        assert b"TMPDIR" in upload.put_file("f", bytes(5 * MIB)).body
        upload.finish().expect(404)


def test_put_that_waits_for_its_client_holds_no_memory(start_cluster):
    node = start_cluster(1, "--in-memory").nodes[0]
    upload = OpenUpload(node, "t")
    with upload.start_file("f") as connection:
        assert node.get_status()["buffered_bytes"] == 0
        assert end_body(connection)[0] == 200


def test_store_outage_fails_only_the_waiting_put(start_cluster):
    cluster = start_cluster(1, "--in-memory", "--buffer-limit", "32MiB")
    node = cluster.nodes[0]
    files = {name: os.urandom(size) for name, size in (("a", 1000), ("b", 64 * MIB), ("c", 1000))}
    upload = OpenUpload(node, "t")
    upload.put_file("a", files["a"]).expect(200)
    cluster.set_faults(methods=["PUT"], key_prefix="pool/blobs/", drop_reply=1)
    with contextlib.suppress(ConnectionError):  # The response precedes the end of the body.
        upload.put_file("b", files["b"], timeout_ms=100).expect(503)
    cluster.set_faults()
    for path in ("c", "b"):
        upload.put_file(path, files[path], timeout_ms=60_000).expect(200)
    upload.finish().expect(200)
    upload.commit("p").expect(200)
    is_equal = node.read_part("t", "p") == files
    assert is_equal


@pytest.mark.parametrize("timeout_ms", [100, 300_000])
def test_smaller_upload_is_released_in_a_deadlock_on_manifest_memory(start_cluster, timeout_ms):
    node = start_cluster(1, "--in-memory", "--buffer-limit", "16MiB").nodes[0]
    # Manifests may use 5.3 MiB, which is about 4,600 of these paths.
    paths = [f"{index:01000}" for index in range(4000)]
    larger, smaller = OpenUpload(node, "t"), OpenUpload(node, "t")
    for upload, file_count in ((larger, 2800), (smaller, 1400)):
        for path in paths[:file_count]:
            upload.put_file(path, b"x").expect(200)

    def put_remaining_files(upload):
        for path in paths[len(upload.put_numbers) :]:
            deadline = time.monotonic() + 60
            while (status := upload.put_file(path, b"x", timeout_ms=timeout_ms).status) == 503:
                assert time.monotonic() < deadline
            if status != 200:
                return status
        return upload.finish().status

    # This request keeps its upload alive after the release.
    with smaller.start_file("open"), ThreadPoolExecutor(2) as executor:
        assert list(executor.map(put_remaining_files, (larger, smaller))) == [200, 404]
    larger.commit("p").expect(200)
    assert sorted(node.read_part("t", "p")) == paths


def test_stalled_temporary_files_block_no_publish(start_cluster, tmp_path):
    library_path, flag_path = tmp_path / "stall.so", tmp_path / "is_stalled"
    compiler = [os.environ.get("CC", "cc"), "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(compiler, input=STALL_LIBRARY_SOURCE.encode(), check=True, timeout=120)
    env = start_cluster(1, "--in-memory").env | {
        "LD_PRELOAD": str(library_path),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
        "STALL_FLAG_PATH": str(flag_path),
    }
    options = ("--server-id", "stalled", "--listen", "127.0.0.1:0", "--buffer-limit", "128MiB")
    with run_node(tmp_path / "node.log", *options, env=env) as node:
        # These files fill the memory for incomplete chunks, so each further one is spilled.
        filler = OpenUpload(node, "t")
        with contextlib.ExitStack() as cleanup:
            for index in range(31):
                send_chunk(cleanup.enter_context(filler.start_file(f"f{index}")), bytes(MIB))
            wait_until(lambda: node.get_status()["buffered_bytes"] >= 30 * MIB)
            flag_path.touch()
            cleanup.callback(flag_path.unlink)
            uploads = [OpenUpload(node, "t") for _ in range(10)]

            def put_file(upload):
                try:
                    return upload.put_file("f", bytes(3 * MIB), timeout_ms=1000).status
                except ConnectionError:  # The response has preceded the end of the body.
                    return 503

            with ThreadPoolExecutor(len(uploads)) as executor:
                assert set(executor.map(put_file, uploads)) == {503}
            node.publish("t", "medium", {"f": os.urandom(500_000)}).expect(200)
        uploads[0].put_file("f", b"content").expect(200)
        uploads[0].finish().expect(200)


def test_closed_standard_descriptors_are_not_reused(cluster):
    command = ["sh", "-c", 'exec "$@" <&- 2>&-', "sh", DEED, "node", "--dir", cluster.directory]
    command += ["--server-id", "daemon", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, env=create_environment(None), stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            targets = {os.readlink(f"/proc/{process.pid}/fd/{number}") for number in (0, 2)}
        finally:
            process.terminate()
    assert targets == {os.devnull}
