"""`deed export` follows docs/migration.md."""

import hashlib
import json
import os
import shutil
import time

from gateway_client import MIB, BucketClient
from harness import create_files, read_directory, wait_until, write_directory
from migration import (
    SourceStore,
    create_parts,
    flatten_parts,
    kill_when,
    publish_parts,
    read_parts,
    run_json,
    run_load,
)
from pool_objects import PoolObjects


def read_plain_files(directory):
    files = read_directory(directory)
    return {path: content for path, content in files.items() if not path.startswith(".deed/")}


def list_views(cluster, namespace):
    return run_json(cluster, "view", "ls", namespace)["views"]


def test_export_is_the_inverse_of_import(cluster, namespace, tmp_path):
    files = {"p/a/b": os.urandom(3 * MIB), "p/empty": b"", "q/f": b"1", "version.txt": b"2"}
    run_json(cluster, "import", namespace, write_directory(tmp_path / "tree", files))
    output = tmp_path / "output"
    assert run_json(cluster, "export", namespace, output)["copied_parts"] == 3
    assert read_plain_files(output) == files
    assert sorted(os.listdir(output / ".deed")) == ["export.json", "parts-1-of-1.jsonl"]
    lines = (output / ".deed/parts-1-of-1.jsonl").read_text().splitlines()
    chunk = {"size": 1, "sha256": hashlib.sha256(b"1").hexdigest()}
    assert json.loads(lines[1])["files"] == [{"path": "f", "chunks": [chunk]}]
    assert list_views(cluster, namespace) == []
    assert run_json(cluster, "export", namespace, output)["skipped_parts"] == 3


def test_any_name_and_attribute_survives_a_round_trip(cluster, namespace, tmp_path):
    names = [
        "../up",
        "/root",
        ".",
        ".deed/export.json",
        "a",
        "a-",
        "a/f",
        "b/",
        "n" * 300,
        "x/y\nü",
    ]
    parts = {name: create_files(2) | {"f": b"1"} for name in names} | {"no_files": {}}
    node = cluster.nodes[0]
    publish_parts(node, namespace, parts)
    metadata = {"x-amz-meta-text": "text", "Content-Type": "text/csv"}
    BucketClient(cluster, node, namespace).put("object", b"body", metadata)
    output = tmp_path / "parent/output"
    run_json(cluster, "export", namespace, output, "--objects")
    assert os.listdir(output.parent) == ["output"]
    assert sorted(os.listdir(output)) == [".deed", "a", "a-", "no_files", "object", "x"]
    assert (output / "object").read_bytes() == b"body"

    store = SourceStore(cluster, f"export-{namespace}")
    store.put_objects(read_directory(output))
    for copy, source in ((f"{namespace}.disk", [output]), (f"{namespace}.s3", store.arguments)):
        run_json(cluster, "import", copy, *source)
        assert read_parts(node, copy, parts) == parts
        assert node.list_names(copy) == node.list_names(namespace)
        response = BucketClient(cluster, node, copy).request("GET", "object").expect(200)
        assert {name: response.headers[name] for name in metadata} == metadata


def test_import_rejects_a_damaged_export(cluster, namespace, tmp_path):
    publish_parts(cluster.nodes[0], namespace, {"p": {"f": b"1"}, "q": {"f": b"2"}})
    output = tmp_path / "output"
    run_json(cluster, "export", namespace, output)
    arguments = ("import", f"{namespace}.copy", output)
    (output / "p/f").write_bytes(b"3")
    assert b'file "f" differs' in cluster.run_deed(*arguments, exit_code=1).stderr
    assert cluster.nodes[0].list_names(f"{namespace}.copy") == ["q"]
    index = output / ".deed/parts-1-of-1.jsonl"
    lines = index.read_text().splitlines(keepends=True)
    for text, message in [
        ("".join(lines[:-1]), b"truncated"),
        ("".join(lines[1:]), b"malformed"),
        ("".join(lines).replace('"location":"p"', '"location":"../p"'), b"must be relative"),
        ("".join(lines).replace('"name":"q"', '"name":"r"'), b"differs from its checksum"),
    ]:
        index.write_text(text)
        assert message in cluster.run_deed(*arguments, exit_code=1).stderr
    index.unlink()
    assert b"unfinished" in cluster.run_deed(*arguments, exit_code=2).stderr


def test_index_survives_an_editor(cluster, namespace, tmp_path):
    publish_parts(cluster.nodes[0], namespace, {"p": {"f": b"1"}, "q": {"f": b"2"}})
    output = tmp_path / "output"
    run_json(cluster, "export", namespace, output)
    index = output / ".deed/parts-1-of-1.jsonl"
    content = index.read_bytes()
    variants = [b"\xef\xbb\xbf" + content.replace(b"\n", b"\r\n"), content[:-1], content + b"\n"]
    for variant_index, variant in enumerate(variants):
        index.write_bytes(variant)
        run_json(cluster, "import", f"{namespace}.{variant_index}", output)
        assert cluster.nodes[0].list_names(f"{namespace}.{variant_index}") == ["p", "q"]


def test_output_must_be_empty_or_the_same_export(cluster, namespace, tmp_path):
    publish_parts(cluster.nodes[0], namespace, {"p": {"f": b"1"}})
    foreign = write_directory(tmp_path / "foreign", {"p": b"mine"})
    assert b"must be absent" in cluster.run_deed("export", namespace, foreign, exit_code=2).stderr
    assert read_directory(foreign) == {"p": b"mine"}
    output = tmp_path / "output"
    run_json(cluster, "export", namespace, output)
    for arguments in (("other", output), (namespace, output, "--prefix", "p")):
        assert b"other settings" in cluster.run_deed("export", *arguments, exit_code=2).stderr
    result = cluster.run_deed("export", namespace, output, "--share", "1/2", exit_code=2)
    assert b"needs --view" in result.stderr


def test_earlier_export_is_no_success(cluster, namespace, tmp_path):
    node, output = cluster.nodes[0], tmp_path / "output"
    publish_parts(node, namespace, {"p": {"f": b"1"}})
    arguments = ("export", namespace, output)
    run_json(cluster, *arguments)
    publish_parts(node, namespace, {"p": {"f": b"2"}})
    assert b"an earlier instant" in cluster.run_deed(*arguments, exit_code=2).stderr
    shutil.rmtree(output / "p")
    assert b"missing or changed" in cluster.run_deed(*arguments, exit_code=2).stderr
    (output / ".deed/export.json").unlink()
    (output / "p").write_bytes(b"mine")
    assert b"must be absent" in cluster.run_deed(*arguments, exit_code=2).stderr


def test_occupied_location_is_never_replaced(cluster, namespace, tmp_path):
    """A case-insensitive file system shows another part's files at a location in the same way."""
    node, output = cluster.nodes[0], tmp_path / "output"
    parts = {"directory": {"f": b"1"}, "file": {"file": b"2"}, "same": {"f": b"3"}, "x/y": {}}
    publish_parts(node, namespace, parts)
    view_id = run_json(cluster, "view", "open", namespace, "--lease", 600)["view_id"]
    arguments = ("export", namespace, output, "--view", view_id)
    run_json(cluster, *arguments)
    (output / ".deed/parts-1-of-1.jsonl").unlink()
    shutil.rmtree(output / "x")
    other_files = {"directory/f": b"a", "file": b"b", "x": b"c"}
    for path, content in other_files.items():
        (output / path).write_bytes(content)
    assert run_json(cluster, *arguments)["copied_parts"] == 3
    assert read_plain_files(output) == other_files | {"same/f": b"3"}
    run_json(cluster, "import", f"{namespace}.copy", output)
    assert read_parts(node, f"{namespace}.copy") == parts


def test_file_name_above_255_bytes_survives_a_round_trip(cluster, namespace, tmp_path):
    node, parts = cluster.nodes[0], {"p": {"f": b"1", "d/" + "n" * 300: b"2"}}
    publish_parts(node, namespace, parts)
    run_json(cluster, "export", namespace, tmp_path / "output")
    run_json(cluster, "import", f"{namespace}.copy", tmp_path / "output")
    assert read_parts(node, f"{namespace}.copy") == parts


def test_import_uses_only_the_indexes_of_the_newest_export(cluster, namespace, tmp_path):
    node, copy = cluster.nodes[0], tmp_path / "copy"

    def export_shares(name, share_count):
        view_id = run_json(cluster, "view", "open", namespace, "--lease", 600)["view_id"]
        for number in range(1, share_count + 1):
            share = ("--view", view_id, "--share", f"{number}/{share_count}")
            run_json(cluster, "export", namespace, tmp_path / name, *share)
        shutil.copytree(tmp_path / name, copy, dirs_exist_ok=True)

    node.publish(namespace, "old", {"f": b"1"}).expect(200)
    export_shares("first", 2)
    rename = {"type": "rename", "namespace": namespace, "name": "old", "to_name": "new"}
    node.commit(rename).expect(200)
    export_shares("second", 1)
    run_json(cluster, "import", f"{namespace}.copy", copy)
    assert node.list_names(f"{namespace}.copy") == ["new"]
    for key in (".deed/parts-1-of-2.jsonl", ".deed/parts-2-of-2.jsonl"):  # One of them is empty.
        export_shares(f"third{key}", 2)
        shutil.copy(tmp_path / "first" / key, copy / key)
        result = cluster.run_deed("import", f"{namespace}.copy", copy, exit_code=1)
        assert b"another export" in result.stderr


def test_selection_that_matches_no_part_needs_a_flag(cluster, namespace, tmp_path):
    def expect_flag_is_required(*arguments):
        assert b"--allow-empty" in cluster.run_deed(*arguments, exit_code=2).stderr
        assert run_json(cluster, *arguments, "--allow-empty")["copied_parts"] == 0

    cluster.nodes[0].publish(namespace, "p", {"f": b"1"}).expect(200)
    cluster.run_deed("export", f"{namespace}.typo", tmp_path / "output", exit_code=2)
    assert f"{namespace}.typo".encode() not in cluster.run_deed("ls").stdout
    assert run_json(cluster, "export", namespace, tmp_path / "output")["copied_parts"] == 1
    expect_flag_is_required("export", f"{namespace}.typo", tmp_path / "first")
    expect_flag_is_required("export", namespace, tmp_path / "second", "--prefix", "q")
    expect_flag_is_required("import", f"{namespace}.copy", tmp_path / "output", "--prefix", "q")


def test_first_failure_ends_the_queued_jobs_at_once(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    publish_parts(cluster.nodes[0], "t", {"a": {"f": os.urandom(2 * MIB)}, "b": {}})
    clone = {"type": "clone", "namespace": "t", "name": "b"}
    cluster.nodes[0].commit(*(clone | {"to_name": f"b{n}"} for n in range(4000))).expect(200)
    objects = PoolObjects(cluster)
    objects.delete(*objects.list_keys("blobs/"))
    start_time = time.monotonic()
    arguments = ("export", "t", tmp_path / "output", "--concurrency", 1, "--timeout", 2)
    assert b'part "a"' in cluster.run_deed(*arguments, exit_code=1).stderr
    assert time.monotonic() - start_time < 60  # A retry delay for each job adds up to 560 s.


def test_shares_export_one_view(cluster, namespace, tmp_path):
    parts, node = create_parts(20), cluster.nodes[0]
    publish_parts(node, namespace, parts)
    view_id = run_json(cluster, "view", "open", namespace, "--lease", 600)["view_id"]
    arguments = ("export", namespace, tmp_path / "output", "--view", view_id, "--share")
    first_count = run_json(cluster, *arguments, "1/2")["copied_parts"]
    import_arguments = ("import", f"{namespace}.copy", tmp_path / "output")
    assert b"lacks .deed/parts-2-of-2" in cluster.run_deed(*import_arguments, exit_code=2).stderr
    assert run_json(cluster, *import_arguments, "--share", "1/2")["copied_parts"] == first_count
    node.publish(namespace, "late", create_files()).expect(200)
    assert 0 < run_json(cluster, *arguments, "2/2")["copied_parts"] == len(parts) - first_count
    assert read_plain_files(tmp_path / "output") == flatten_parts(parts)
    assert len(list_views(cluster, namespace)) == 1


def test_export_keeps_its_instant_across_a_kill_under_load(start_cluster, tmp_path):
    options = ("--latency", "express", "--gc-interval", "0.5", "--gc-retention", "1")
    cluster = start_cluster(3, "--in-memory", *options)
    parts = create_parts(60, file_count=3) | {"z_large": {"f": os.urandom(20 * MIB)}}
    publish_parts(cluster.nodes[0], "table", parts)
    output = tmp_path / "output"
    index = output / ".deed/parts-1-of-1.incomplete/index"
    cluster.set_faults(latency_multiplier=20, methods=["GET"])
    arguments = ("export", "table", output)
    kill_when(
        lambda: index.exists() and index.stat().st_size, cluster, *arguments, "--concurrency", 1
    )
    with index.open("ab") as file:
        file.write(b'{"name":"torn')
    cluster.set_faults(read_error=0.02)
    cluster.nodes[0].kill()
    node = cluster.nodes[1]
    with run_load(node, "table", list(reversed(parts))):
        wait_until(lambda: "f" not in node.read_part("table", "z_large"))
        cluster.run_deed("gc", "run", "--retention", "0")
        report = run_json(cluster, *arguments)
    assert report["skipped_parts"] > 0 and report["copied_parts"] > 0
    assert report["skipped_parts"] + report["copied_parts"] == len(parts)
    assert read_plain_files(output) == flatten_parts(parts)
    assert list_views(cluster, "table") == []
    run_json(cluster, "import", "copy", output)
    assert read_parts(node, "copy") == parts
