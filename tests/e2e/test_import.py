"""`deed import` follows docs/migration.md."""

import json
import os
import subprocess
import time

import pytest
from gateway_client import MIB, BucketClient
from harness import create_files, wait_until, write_directory
from migration import (
    SourceStore,
    create_parts,
    flatten_parts,
    kill_when,
    read_parts,
    run_json,
    run_load,
)


@pytest.fixture
def source(start_cluster):
    return SourceStore(start_cluster(1, "--in-memory"))


def get_counts(report):
    return report["copied_parts"], report["skipped_parts"], report["failed_parts"]


def test_directory_tree_is_imported_once(cluster, namespace, tmp_path):
    large = {"a/b.bin": os.urandom(9 * MIB + 1), "a-b": b"", "a.txt": b"1"}
    parts = {"2024/p": create_files(), "2024/p-1": large, "2025/ü %": create_files(1)}
    tree = write_directory(tmp_path / "tree", flatten_parts(parts) | {"2024/version.txt": b"1"})
    parts["2024/version.txt"] = {"version.txt": b"1"}
    arguments = ("import", namespace, tree, "--part-depth", 2)
    report = run_json(cluster, *arguments)
    assert get_counts(report) == (4, 0, 0)
    assert report["copied_bytes"] == sum(map(len, flatten_parts(parts).values()))
    assert read_parts(cluster.nodes[0], namespace) == parts
    assert get_counts(run_json(cluster, *arguments)) == (0, 4, 0)
    os.utime(tree / "2024/p-1/a.txt", (1, 1))
    assert get_counts(run_json(cluster, *arguments)) == (0, 4, 0)
    cluster.run_deed("drop", namespace)
    assert get_counts(run_json(cluster, *arguments, "--prefix", "2024/p", "--restart")) == (2, 0, 0)
    assert cluster.nodes[0].list_names(namespace) == ["2024/p", "2024/p-1"]


@pytest.mark.parametrize("prefix", ["", "é"])
def test_namespace_of_the_part_is_the_home_of_its_operation(cluster, namespace, tmp_path, prefix):
    namespace = prefix + namespace
    run_json(cluster, "import", namespace, write_directory(tmp_path / "tree", {"p/f": b"1"}))
    operation_id = run_json(cluster, "resolve", namespace, "p")["operation_id"]
    outcome = run_json(cluster, "operation", namespace, operation_id, "--abort")
    assert outcome["outcome"] == "committed"


def test_other_content_is_replaced_only_with_overwrite(cluster, namespace, tmp_path):
    tree = write_directory(tmp_path / "tree", {"p/f": b"new", "q/f": b"same", "r/f": b"1"})
    node = cluster.nodes[0]
    node.publish(namespace, "p", {"f": b"old"}).expect(200)
    node.publish(namespace, "q", {"f": b"same"}).expect(200)
    result = cluster.run_deed("import", namespace, tree, "--first-import", "--json", exit_code=1)
    assert get_counts(json.loads(result.stdout)) == (1, 1, 1)
    assert b'part "p": the namespace has it with other content' in result.stderr
    assert node.read_part(namespace, "p") == {"f": b"old"}
    assert get_counts(run_json(cluster, "import", namespace, tree, "--overwrite")) == (1, 2, 0)
    assert node.read_part(namespace, "p") == {"f": b"new"}


def test_change_with_the_same_size_and_modification_time_needs_overwrite(
    cluster, namespace, tmp_path
):
    tree = write_directory(tmp_path / "tree", {"p/f": b"old"})
    arguments = ("import", namespace, tree)
    run_json(cluster, *arguments, "--verify")
    time_ns = (tree / "p/f").stat().st_mtime_ns
    (tree / "p/f").write_bytes(b"new")
    os.utime(tree / "p/f", ns=(time_ns, time_ns))
    for options in ((), ("--verify",)):
        assert get_counts(run_json(cluster, *arguments, *options, exit_code=1)) == (0, 0, 1)
        assert cluster.nodes[0].read_part(namespace, "p") == {"f": b"old"}
    assert get_counts(run_json(cluster, *arguments, "--overwrite")) == (1, 0, 0)
    assert cluster.nodes[0].read_part(namespace, "p") == {"f": b"new"}


def test_verify_neither_commits_nor_replaces_after_a_damaged_read(cluster, namespace, source):
    content = os.urandom(100_000)
    source.put_object("p/f", content)
    arguments = ("import", namespace, *source.arguments, "--verify", "--skip-md5")
    fault = {"corrupt_read": 1, "methods": ["GET"], "key_prefix": "source/p"}
    source.cluster.set_faults(**fault)
    assert b"second read" in cluster.run_deed(*arguments, env=source.env, exit_code=1).stderr
    assert cluster.nodes[0].list_names(namespace) == []
    source.cluster.set_faults()
    run_json(cluster, *arguments, env=source.env)
    version = cluster.nodes[0].resolve(namespace, "p").json["version"]
    source.cluster.set_faults(**fault)
    assert b"--overwrite" in cluster.run_deed(*arguments, env=source.env, exit_code=1).stderr
    assert cluster.nodes[0].resolve(namespace, "p").json["version"] == version


def test_merged_parts_return_only_on_request(cluster, namespace, tmp_path):
    tree = write_directory(tmp_path / "tree", {"p1/f": b"1", "p2/f": b"2"})
    node, arguments = cluster.nodes[0], ("import", namespace, tree, "--overwrite")
    node.publish(namespace, "p2", {"f": b"2"}).expect(200)
    assert get_counts(run_json(cluster, *arguments, "--first-import")) == (1, 1, 0)
    merge = {"type": "concatenate", "namespace": namespace, "to_name": "merged"}
    node.commit(merge | {"sources": [{"name": "p1"}, {"name": "p2"}]}).expect(200)
    write_directory(tree / "p3", {"f": b"3"})
    assert get_counts(run_json(cluster, *arguments, exit_code=1)) == (1, 0, 2)
    assert get_counts(run_json(cluster, *arguments, "--if-removed", "skip")) == (0, 3, 0)
    assert node.list_names(namespace) == ["merged", "p3"]
    assert get_counts(run_json(cluster, *arguments, "--if-removed", "import")) == (2, 1, 0)
    assert node.list_names(namespace) == ["merged", "p1", "p2", "p3"]


def test_namespace_without_markers_gets_no_absent_part(start_cluster, tmp_path):
    """An import of version 0.3 leaves this state, and so does the recovery of a backup of 0.4."""
    cluster = start_cluster(1, "--in-memory")
    tree = write_directory(tmp_path / "tree", {f"p{index}/f": b"1" for index in range(3)})
    node, arguments = cluster.nodes[0], ("import", "t", tree)
    run_json(cluster, *arguments)
    cluster.run_deed("drop", "~deed-import", "--permanent")
    merge = {"type": "concatenate", "namespace": "t", "to_name": "merged"}
    node.commit(merge | {"sources": [{"name": "p0"}, {"name": "p1"}]}).expect(200)
    write_directory(tree / "q", {"f": b"2"})
    assert b"--first-import" in cluster.run_deed(*arguments, exit_code=1).stderr
    report = run_json(cluster, *arguments, "--prefix", "q", "--if-removed", "import")
    assert get_counts(report) == (1, 0, 0)
    # Neither run has left a marker that makes the record look complete.
    report = run_json(cluster, *arguments, "--if-removed", "skip", exit_code=1)
    assert get_counts(report) == (0, 2, 2)
    assert node.list_names("t") == ["merged", "p2", "q"]


def test_first_import_into_a_used_namespace_is_safe_to_repeat(cluster, namespace, tmp_path):
    node = cluster.nodes[0]
    arguments = ("import", namespace, write_directory(tmp_path / "tree", {"p/f": b"1"}))
    node.publish(namespace, "other", {}).expect(200)
    assert get_counts(run_json(cluster, *arguments, "--first-import")) == (1, 0, 0)
    cluster.run_deed("rm", namespace, "p")
    assert get_counts(run_json(cluster, *arguments, "--first-import", exit_code=1)) == (0, 0, 1)


@pytest.mark.parametrize("override", [("--restart",), ("--if-removed", "import")])
def test_emptied_namespace_keeps_its_record(cluster, namespace, tmp_path, override):
    node = cluster.nodes[0]
    arguments = ("import", namespace, write_directory(tmp_path / "tree", {"p/f": b"1"}))
    run_json(cluster, *arguments)
    rename = {"type": "rename", "namespace": namespace, "name": "p", "to_name": "p"}
    node.commit(rename | {"to_namespace": f"{namespace}.other"}).expect(200)
    for options in ((), ("--if-removed", "skip"), ("--first-import",)):
        error_output = cluster.run_deed(*arguments, *options, exit_code=1).stderr
        assert " ".join(override).encode() in error_output
        assert node.list_names(namespace) == []
    assert get_counts(run_json(cluster, *arguments, *override)) == (1, 0, 0)


def test_restart_forgets_only_the_names_of_its_source(cluster, namespace, tmp_path):
    original = write_directory(tmp_path / "original", {f"p{index}/f": b"1" for index in range(4)})
    later = write_directory(tmp_path / "later", {"p0_1/f": b"11", "p2/f": b"1", "p3/f": b"1"})
    run_json(cluster, "import", namespace, original)
    cluster.run_deed("drop", namespace)
    restart = ("import", namespace, later, "--restart")
    assert get_counts(run_json(cluster, *restart, "--prefix", "p2")) == (1, 0, 0)
    assert get_counts(run_json(cluster, *restart)) == (2, 1, 0)
    for options in ((), ("--restart",)):
        report = run_json(cluster, "import", namespace, original, "--if-removed", "skip", *options)
        assert get_counts(report) == (0, 4, 0)
    assert cluster.nodes[0].list_names(namespace) == ["p0_1", "p2", "p3"]


def test_unreadable_object_fails_alone(cluster, namespace, source):
    source.put_objects({"a/f": b"1", "b/f": b"2", "c/f": b"3"})
    source.cluster.set_faults(read_error=1, methods=["GET"], key_prefix="source/a/f")
    arguments = ("import", namespace, *source.arguments, "--concurrency", 1, "--timeout", 2)
    assert get_counts(run_json(cluster, *arguments, env=source.env, exit_code=1)) == (2, 0, 1)
    assert cluster.nodes[0].list_names(namespace) == ["b", "c"]


def test_path_that_cannot_be_opened_fails_alone(cluster, namespace, tmp_path):
    """It exceeds PATH_MAX, since file modes do not apply to root."""
    tree = write_directory(tmp_path / "tree", {"a/f": b"1", "b/f": b"2"})
    subprocess.run(["mkdir", "-p", "/".join(["d" * 255] * 17)], cwd=tree / "a", check=True)
    assert get_counts(run_json(cluster, "import", namespace, tree, exit_code=1)) == (1, 0, 1)
    assert cluster.nodes[0].list_names(namespace) == ["b"]


def test_prefix_that_selects_no_part_is_rejected(cluster, namespace, tmp_path):
    tree = write_directory(tmp_path / "tree", {"p/f": b"1"})
    result = cluster.run_deed("import", namespace, tree, "--prefix", "p/", exit_code=2)
    assert b"no part whose name" in result.stderr and b"--allow-empty" in result.stderr
    report = run_json(cluster, "import", namespace, tree, "--prefix", "p/", "--allow-empty")
    assert get_counts(report) == (0, 0, 0)


def test_a_bad_part_fails_alone(cluster, namespace, tmp_path):
    tree = write_directory(tmp_path / "tree", {"link/f": b"1", "good/f": b"2", "name/f": b"3"})
    (tree / "link/g").symlink_to(tree / "good/f")
    (tree / os.fsdecode(b"name/\xff")).write_bytes(b"")
    os.mkfifo(tree / "pipe")
    result = cluster.run_deed("import", namespace, tree, "--json", exit_code=1)
    assert get_counts(json.loads(result.stdout)) == (1, 0, 3)
    for text in (b"is a link", b"must be UTF-8", b"special file"):
        assert text in result.stderr
    assert cluster.nodes[0].list_names(namespace) == ["good"]


def test_bad_arguments_are_rejected(cluster, namespace, tmp_path):
    for arguments, text in [
        ((tmp_path / "absent",), "No such file"),
        ((tmp_path,), "has no file"),
        (("s3://deed/absent",), "has no file"),
        (("s3://deed",), "overlaps the pool"),
        (("s3://deed/pool/logs",), "overlaps the pool"),
        *(((tmp_path, "--share", share), "must be I/N") for share in ("0/2", "3/2", "2", "")),
        ((tmp_path, "--concurrency", "0"), "must be"),
    ]:
        result = cluster.run_deed("import", namespace, *arguments, exit_code=2)
        assert text.encode() in result.stderr, result


def test_objects_keep_their_metadata(cluster, source):
    objects = {"a": b"1", "a/b c+d": os.urandom(5 * MIB), "empty": b""}
    metadata = {"Content-Type": "text/csv", "x-amz-meta-owner": "me"}
    source.put_objects(objects | {"directory/": b""}, metadata)
    report = run_json(cluster, "import", "imported", *source.arguments, "--objects", env=source.env)
    assert get_counts(report) == (3, 0, 0)
    bucket = BucketClient(cluster, cluster.nodes[1], "imported")
    assert bucket.list_keys() == list(objects)
    for key, content in objects.items():
        response = bucket.request("GET", key).expect(200)
        assert response.body == content
        assert {name: response.headers[name] for name in metadata} == metadata
    result = cluster.run_deed("import", "clash", *source.arguments, env=source.env, exit_code=1)
    assert b"an object has the name of its directory" in result.stderr


def test_change_of_only_the_metadata_is_imported(cluster, namespace, source):
    arguments = ("import", namespace, *source.arguments, "--objects", "--overwrite")
    for owner in ("first", "second"):
        source.put_object("a", b"1", {"x-amz-meta-owner": owner})
        assert get_counts(run_json(cluster, *arguments, env=source.env)) == (1, 0, 0)
        next_second = int(time.time()) + 1  # The resolution of LastModified.
        wait_until(lambda limit=next_second: time.time() > limit)


def test_damaged_reads_of_the_source_are_never_committed(cluster, namespace, source):
    parts = create_parts(10, file_count=2)
    source.put_objects(flatten_parts(parts))
    arguments = ("import", namespace, *source.arguments)
    source.cluster.set_faults(corrupt_read=1, methods=["GET"], key_prefix="source/")
    assert b"MD5" in cluster.run_deed(*arguments, env=source.env, exit_code=1).stderr
    assert cluster.nodes[0].list_names(namespace) == []
    source.cluster.set_faults(
        corrupt_read=1, methods=["GET"], key_prefix="source/", max_fault_count=3
    )
    assert get_counts(run_json(cluster, *arguments, env=source.env)) == (10, 0, 0)
    assert read_parts(cluster.nodes[0], namespace) == parts


def test_shares_continue_after_a_kill_under_load(start_cluster, source):
    cluster = start_cluster(3, "--in-memory", "--latency", "express", "--gc-interval", "1")
    parts = create_parts(150, file_count=3) | {"large": {"f": os.urandom(20 * MIB)}}
    source.put_objects(flatten_parts(parts))
    source.cluster.set_faults(read_error=0.05)
    arguments = ("import", "table", *source.arguments, "--first-import", "--share")
    node = cluster.nodes[1]
    with run_load(node, "table"):
        cluster.set_faults(error_before_apply=0.02, error_after_apply=0.02)

        def count_imported():
            return len(set(node.list_names("table")) & set(parts))

        kill_when(
            lambda: count_imported() >= 5,
            cluster,
            *arguments,
            "1/2",
            "--concurrency",
            1,
            env=source.env,
        )
        cluster.nodes[0].kill()
        first, second = (run_json(cluster, *arguments, f"{n}/2", env=source.env) for n in (1, 2))
        cluster.set_faults()
    assert first["skipped_parts"] >= 5 and first["copied_parts"] > 0 and second["copied_parts"] > 0
    assert sum(get_counts(first)) + sum(get_counts(second)) == len(parts)
    assert read_parts(node, "table", parts) == parts
    initial_count = source.count_gets()
    assert get_counts(run_json(cluster, *arguments, "1/1", env=source.env)) == (0, len(parts), 0)
    assert source.count_gets() == initial_count
    cluster.run_deed("fsck", "--verify-data")


def test_import_replaces_a_part_whose_export_has_lost_its_ttl(start_cluster, tmp_path):
    source = start_cluster(1, "--in-memory")
    node = source.nodes[0]
    for name, fields in {"first": {"ttl_ms": 3_600_000}, "second": {"overwrite": True}}.items():
        put = {"type": "put", "namespace": "t", "name": "p"} | fields
        node.commit(put | {"upload_id": node.stage("t", {"f": b"rows"})}).expect(200)
        source.run_deed("export", "t", write_directory(tmp_path / name, {}))
    source.run_deed("import", "copy", tmp_path / "first")
    result = source.run_deed("import", "copy", tmp_path / "second", exit_code=1)
    assert b"ttl_ms 3600000 instead of 0" in result.stderr
    source.run_deed("import", "copy", tmp_path / "second", "--overwrite")
    original, copy = (node.resolve(name, "p").expect(200).json for name in ("t", "copy"))
    assert not copy.get("ttl_ms") and copy["sequence"] == original["sequence"]
