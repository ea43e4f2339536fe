"""`deed node --cache-directory`, on a real file system."""

import contextlib
import os
import resource
import shutil

import pytest
from harness import create_files, run_deed, run_node, wait_until
from pool_objects import PoolObjects

SECRET_CONTENT = b"content-of-an-erased-part"


@pytest.fixture
def cache_directory(tmp_path):
    return tmp_path / "cache" / "blocks"


@pytest.fixture
def start_node(tmp_path, cache_directory):
    def start(cluster, server_id="cached", directory=cache_directory):
        arguments = ("--dir", cluster.directory, "--server-id", server_id, "--cache-limit", "0")
        arguments += ("--listen", "127.0.0.1:0", "--cache-directory", directory)
        arguments += ("--gc-interval", "0.2")
        return run_node(tmp_path / f"{server_id}.log", *arguments)

    return start


def get_counter(node, name):
    return node.get_status()["counters"][name]


def publish_part(node, name):
    files = create_files() | {"large.bin": os.urandom(3 << 20)}
    node.publish("table", name, files).expect(200)
    return files


def count_store_reads(node, name, expected_files):
    count = get_counter(node, "data.client_read_requests")
    assert node.read_part("table", name) == expected_files
    return get_counter(node, "data.client_read_requests") - count


def read_cache_bytes(directory):
    contents = []
    for path in directory.iterdir():
        with contextlib.suppress(FileNotFoundError):
            contents.append(path.read_bytes())
    return b"".join(contents)


def test_reads_and_writes_are_served_after_a_restart(start_cluster, start_node, cache_directory):
    cluster = start_cluster(1, "--in-memory")
    parts = {"read": publish_part(cluster.nodes[0], "read")}
    with start_node(cluster) as node:
        assert count_store_reads(node, "read", parts["read"]) > 0
        parts |= {"written": publish_part(node, "written"), "inline": create_files()}
        node.publish("table", "inline", parts["inline"]).expect(200)
    with start_node(cluster) as node:
        assert [count_store_reads(node, *part) for part in parts.items()] == [0, 0, 0]
    assert {path.stat().st_mode & 0o777 for path in cache_directory.iterdir()} == {0o600}


@pytest.mark.parametrize("is_running", [True, False])
def test_erasure_empties_the_directory(start_cluster, start_node, cache_directory, is_running):
    cluster = start_cluster(1, "--in-memory", "--gc-interval", "0.2")
    with contextlib.ExitStack() as stack:
        node = stack.enter_context(start_node(cluster))
        node.publish("table", "secret", {"f": SECRET_CONTENT}).expect(200)
        wait_until(lambda: SECRET_CONTENT in read_cache_bytes(cache_directory))
        node.commit({"type": "remove", "namespace": "table", "name": "secret"}).expect(200)
        if not is_running:
            stack.close()
        cluster.run_deed("gc", "erase", "--retention", "0")
        if is_running:
            wait_until(lambda: not any(cache_directory.iterdir()))
        else:
            assert SECRET_CONTENT in read_cache_bytes(cache_directory)
            stack.enter_context(start_node(cluster))
            wait_until(lambda: not any(cache_directory.iterdir()))


def test_repair_of_the_collector_state_revives_no_file(start_cluster, start_node, cache_directory):
    cluster = start_cluster(1, "--in-memory", "--gc-interval", "0.2")
    with start_node(cluster) as node:
        node.publish("table", "secret", {"f": SECRET_CONTENT}).expect(200)
        wait_until(lambda: SECRET_CONTENT in read_cache_bytes(cache_directory))
        node.commit({"type": "remove", "namespace": "table", "name": "secret"}).expect(200)
    cluster.run_deed("gc", "erase", "--retention", "0")
    PoolObjects(cluster).write("gc/state", b"damaged")
    cluster.run_deed("repair")
    with start_node(cluster):
        wait_until(lambda: not any(cache_directory.iterdir()))


def test_inline_part_with_many_files_is_cached(start_cluster, start_node):
    cluster = start_cluster(1, "--in-memory")
    files = {f"column_{index}.bin": os.urandom(50) for index in range(40)}
    with start_node(cluster) as node:
        node.publish("table", "wide", files).expect(200)
    with start_node(cluster) as node:
        assert count_store_reads(node, "wide", files) == 0


def test_second_node_waits_for_the_directory(start_cluster, start_node, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    with contextlib.ExitStack() as stack:
        files = publish_part(stack.enter_context(start_node(cluster, "first")), "part")
        with start_node(cluster, "second") as node:
            assert "another node uses" in (tmp_path / "second.log").read_text()
            assert count_store_reads(node, "part", files) > 0
            stack.close()
            wait_until(lambda: count_store_reads(node, "part", files) == 0)


def test_blocks_of_another_pool_are_removed(start_cluster, start_node, cache_directory, tmp_path):
    with start_node(start_cluster(1, "--in-memory")) as node:
        node.publish("table", "secret", {"f": SECRET_CONTENT}).expect(200)
    assert SECRET_CONTENT in read_cache_bytes(cache_directory)
    (cache_directory / "notes.txt").write_text("not a file of the cache")
    with start_node(start_cluster(1, "--in-memory", directory=tmp_path / "other")):
        wait_until(lambda: os.listdir(cache_directory) == ["notes.txt"])


@pytest.mark.parametrize("fault", ["corrupt", "truncated", "removed", "file_size_limit"])
def test_faults_of_the_disk_cost_only_reads(start_cluster, start_node, cache_directory, fault):
    cluster = start_cluster(1, "--in-memory")
    with start_node(cluster) as node:
        files = publish_part(node, "first")
        wait_until(lambda: get_counter(node, "disk_cache.written_bytes") > 3 << 20)
        (path,) = cache_directory.iterdir()
        if fault == "corrupt":
            with open(path, "r+b") as file:
                file.seek(1 << 20)
                file.write(os.urandom(1 << 20))
        elif fault == "truncated":
            os.truncate(path, 1 << 20)
        elif fault == "removed":
            shutil.rmtree(cache_directory)
            wait_until(cache_directory.exists)
        else:
            pid = node.description["pid"]
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (1 << 20, resource.RLIM_INFINITY))
            count_store_reads(node, "second", publish_part(node, "second"))
            wait_until(lambda: get_counter(node, "disk_cache.write_errors") > 0)
        count_store_reads(node, "first", files)
        wait_until(lambda: count_store_reads(node, "first", files) == 0)


def test_node_starts_without_a_usable_directory(start_cluster, start_node, tmp_path):
    (tmp_path / "file").touch()
    with start_node(start_cluster(1, "--in-memory"), directory=tmp_path / "file/cache") as node:
        assert count_store_reads(node, "part", publish_part(node, "part")) > 0
    assert "the disk cache fails" in (tmp_path / "cached.log").read_text()


def test_limit_requires_a_directory():
    result = run_deed("node", "--cache-directory-limit", "1GiB", exit_code=2)
    assert b"requires --cache-directory" in result.stderr
