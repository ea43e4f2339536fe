"""`memory-limit`, the budgets that follow from it, and the resident set under hostile requests."""

import collections
import contextlib
import http.client
import itertools
import json
import os
import re
import resource
import socket
import subprocess
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from access_fixtures import run_extra_node
from harness import DEED, Node, create_environment, create_files, create_tar, format_path, run_deed

MIB = 1 << 20
LOAD_DURATION_S = 15
PART_COUNT = 8000


def read_peak_resident_bytes(node):
    status = Path(f"/proc/{node.description['pid']}/status").read_text()
    return 1024 * int(re.search(r"VmHWM:\s+(\d+) kB", status)[1])


def create_tables(node):
    """Makes `node` the leader of a table with many parts, a wide part and a large part."""
    for start in range(0, PART_COUNT, 500):
        put = {"type": "put", "namespace": "many", "empty": True, "attributes": {"a": "x" * 400}}
        node.commit(
            *(put | {"name": f"{index:0200}"} for index in range(start, start + 500))
        ).expect(200)
    node.publish("data", "wide", create_files(10_000, 10)).expect(200)
    node.publish("data", "large", {"f": os.urandom(48 * MIB)}).expect(200)


def create_request_mix(node, peer):
    """Returns the functions that send one request each, with the number of their threads."""
    numbers = itertools.count()
    large_archive = create_tar({"f": os.urandom(24 * MIB)})
    medium_archive = create_tar(create_files(6, MIB // 2))
    wide_archive = create_tar(create_files(5000, 10))
    many_values = json.dumps({"mutations": [[""]] * 490_000}, separators=(",", ":")).encode()
    long_text = json.dumps({"mutations": "x" * (15 * MIB)}).encode()
    names = {"parts": [{"name": f"{index:0200}"} for index in range(PART_COUNT)]}

    def send(method, path, body=None, target=node, **query):
        return target.request(method, path, body, timeout_ms=2000, **query)

    def publish(archive, target=node):
        path = format_path("data", "parts", f"p{next(numbers) % 50}")
        return send("PUT", path, archive, target, overwrite="true")

    def read_ranges(count):
        body = {"parts": [{"name": "large"}] * count, "ranges": [{"path": "f"}]}
        return send("POST", format_path("data", "reads"), body)

    return {
        "large publish": (8, lambda: publish(large_archive)),
        "medium publish": (16, lambda: publish(medium_archive)),
        "forwarded publish": (16, lambda: publish(create_tar(create_files(4, 200_000)), peer)),
        "wide publish": (4, lambda: publish(wide_archive)),
        "abandoned upload": (
            2,
            lambda: send("POST", format_path("data", "uploads"), medium_archive),
        ),
        "many JSON values": (4, lambda: send("POST", "/v1/transactions", many_values)),
        "long JSON text": (4, lambda: send("POST", "/v1/transactions", long_text)),
        "listing": (
            8,
            lambda: send(
                "GET", format_path("many", "parts"), limit=10_000, include_attributes="true"
            ),
        ),
        "batch resolve": (4, lambda: send("POST", format_path("many", "resolves"), names)),
        "log": (4, lambda: send("GET", format_path("many", "log"))),
        "wide archive": (8, lambda: send("GET", format_path("data", "parts", "wide", "archive"))),
        "download": (8, lambda: send("GET", format_path("data", "parts", "large", "files", "f"))),
        "batch read": (2, lambda: read_ranges(1)),
        "largest batch read": (2, lambda: read_ranges(5)),
    }


@contextlib.contextmanager
def hold_stalled_connections(node):
    """Leaves large request heads unfinished, and downloads unread."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    address = urllib.parse.urlsplit(node.url)
    download = f"GET {format_path('data', 'parts', 'large', 'files', 'f')} HTTP/1.1\r\n"
    heads = [download + "Host: localhost\r\n\r\n"] * 100 + [download + "X: " + "x" * 60_000] * 1000
    with contextlib.ExitStack() as cleanup:
        for head in heads:
            connection = socket.create_connection((address.hostname, address.port))
            with contextlib.suppress(ConnectionError):
                cleanup.enter_context(connection).sendall(head.encode())
        yield


def run_request_mix(mix):
    """Returns how often each request got each status, or 0 for a closed connection."""
    statuses = collections.defaultdict(collections.Counter)
    lock = threading.Lock()
    end_time = time.monotonic() + LOAD_DURATION_S

    def repeat_request(name):
        while time.monotonic() < end_time:
            try:
                status = mix[name][1]().status
            except (OSError, http.client.HTTPException):
                status = 0
            with lock:
                statuses[name][status] += 1
            time.sleep(0 if status == 200 else 0.2)

    names = [name for name, (thread_count, _) in mix.items() for _ in range(thread_count)]
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(repeat_request, names))
    return statuses


@pytest.mark.parametrize("limit_mib", [256, 1024])
def test_resident_set_stays_within_the_limit(start_cluster, tmp_path, limit_mib):
    cluster = start_cluster(1, "--in-memory", "--no-gc")
    with run_extra_node(cluster, tmp_path, "limited", "--memory-limit", f"{limit_mib}MiB") as node:
        create_tables(node)
        mix = create_request_mix(node, cluster.nodes[0])
        with hold_stalled_connections(node):
            statuses = run_request_mix(mix)
        peak_bytes = read_peak_resident_bytes(node)
        print(f"peak: {peak_bytes // MIB} MiB; statuses: {json.dumps(statuses)}")
        assert peak_bytes <= limit_mib * MIB
        for name in ("large publish", "medium publish", "forwarded publish"):
            assert statuses[name][200] > 0, name
        assert len(node.read_part("data", "large")["f"]) == 48 * MIB
        assert node.request("GET", format_path("many", "log")).expect(200).json["changes"]


def test_request_that_cannot_fit_is_refused_at_once(cluster, namespace, tmp_path):
    with run_extra_node(cluster, tmp_path, "limited", "--memory-limit", "256MiB") as node:
        node.publish(namespace, "part", {"f": bytes(MIB)}).expect(200)
        read = {"parts": [{"name": "part"}] * 250, "ranges": [{"path": "f"}]}
        refusal = node.request("POST", format_path(namespace, "reads"), read).expect(413)
        assert "memory limit" in refusal.json["message"]
    cluster.nodes[0].request("POST", format_path(namespace, "reads"), read).expect(200)


def test_concurrent_batch_reads_wait_for_their_memory(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    client_count = 200
    read = {"ranges": [{"path": "f"}], "parts": [{"name": "part"}] * 1000}
    with run_extra_node(cluster, tmp_path, "limited", "--memory-limit", "256MiB") as node:
        node.publish("t", "part", {"f": b"content"}).expect(200)
        barrier = threading.Barrier(client_count, timeout=60)

        def read_parts(_index):
            barrier.wait()
            return node.request("POST", format_path("t", "reads"), read, timeout_ms=600_000).status

        with ThreadPoolExecutor(client_count) as executor:
            assert set(executor.map(read_parts, range(client_count))) == {200}
        assert read_peak_resident_bytes(node) <= 256 * MIB


@pytest.mark.parametrize(("part_count", "range_count"), [(60_000, 1), (10_000, 10)])
def test_batch_read_does_not_wait_for_its_own_memory(
    start_cluster, tmp_path, part_count, range_count
):
    cluster = start_cluster(1, "--in-memory")
    read = {"ranges": [{"path": "f"}] * range_count, "parts": [{"name": "part"}] * part_count}
    with run_extra_node(cluster, tmp_path, "limited", "--memory-limit", "256MiB") as node:
        node.publish("t", "part", {"f": os.urandom(400)}).expect(200)
        node.request("POST", format_path("t", "reads"), read, timeout_ms=100_000).expect(413)


def test_batch_reads_with_more_extents_than_expected_succeed(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    read = {"ranges": [{"path": "f", "length": 1}], "parts": [{"name": "part"}] * 1000}
    with run_extra_node(cluster, tmp_path, "limited", "--memory-limit", "256MiB") as node:
        node.publish("t", "part", {"f": os.urandom(64 * MIB)}).expect(200)

        def read_parts(_index):
            return node.request("POST", format_path("t", "reads"), read, timeout_ms=600_000).status

        with ThreadPoolExecutor(16) as executor:
            assert set(executor.map(read_parts, range(16))) == {200}


def test_scan_divides_a_batch_that_cannot_fit(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    contents = [os.urandom(size_mib * MIB) for size_mib in (1, 60, 1)]
    with run_extra_node(cluster, tmp_path, "limited", "--memory-limit", "256MiB") as node:
        for index, content in enumerate(contents):
            node.publish("t", f"part{index}", {"f": content}).expect(200)
        is_equal = run_deed("scan", "t", "f", "--node", node.url).stdout == b"".join(contents)
    assert is_equal


def test_cache_limit_above_the_buffer_limit_is_honored(cluster, namespace, tmp_path):
    limits = ("--buffer-limit", "16MiB", "--cache-limit", "256MiB")
    with run_extra_node(cluster, tmp_path, "cached", *limits) as node:
        node.publish(namespace, "part", {"f": os.urandom(24 * MIB)}).expect(200)
        node.read_part(namespace, "part")
        status = node.get_status()
    assert (status["buffer_limit_bytes"], status["cache_limit_bytes"]) == (16 * MIB, 256 * MIB)
    assert status["cached_bytes"] >= 24 * MIB


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("--memory-limit", "100MiB"), "must be at least"),
        (("--memory-limit", "1GiB", "--cache-limit", "1GiB"), "does not cover"),
    ],
)
def test_limits_that_cannot_hold_are_refused(cluster, arguments, expected_message):
    result = cluster.run_deed(
        "node", "--server-id=x", "--listen=127.0.0.1:0", *arguments, exit_code=2
    )
    assert expected_message in result.stderr.decode()


def test_default_limit_is_that_of_the_cgroup(cluster):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("mount namespaces are not permitted")
    # Only the node sees these files, which are those of a container in either version of cgroups.
    setup = f"""mount -t tmpfs none /sys/fs/cgroup && cd /sys/fs/cgroup && mkdir memory &&
        echo {300 * MIB} | tee memory.max > memory/memory.limit_in_bytes && exec "$@" """
    command = [*unshare, "sh", "-c", setup, "sh", DEED, "node", "--server-id=contained"]
    command += ["--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--endpoint", cluster.endpoint]
    with subprocess.Popen(
        command, env=create_environment(cluster.env), stdout=subprocess.PIPE
    ) as process:
        try:
            status = Node(json.loads(process.stdout.readline())).get_status()
        finally:
            process.terminate()
    assert status["memory_limit_bytes"] == 300 * MIB
    assert status["cache_limit_bytes"] < status["buffer_limit_bytes"] < 64 * MIB


def test_pages_of_the_log_fit_in_the_limit(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    put = {"type": "put", "namespace": "t", "empty": True, "attributes": {"a": "x" * 2000}}
    names = [f"{index:05}" for index in range(5000)]
    with run_extra_node(cluster, tmp_path, "limited", "--memory-limit", "256MiB") as node:
        for start in range(0, len(names), 500):
            node.commit(*(put | {"name": name} for name in names[start : start + 500])).expect(200)
        lines = run_deed("log", "t", "--node", node.url).stdout.decode().splitlines()
    assert [line.split("\t")[4] for line in lines] == names
