"""An import binds a part only in the table, and under the schema, that it has checked."""

import hashlib
import json
import mmap
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from backups import Backup, list_manifest_ids
from harness import TIMEOUT_S, format_path, read_directory, wait_until, write_directory
from migration import SourceStore, publish_parts, run_json


def create_source(directory, *names):
    return write_directory(directory, {f"{name}/f": b"1" for name in names})


def merge_parts(node, namespace, *names):
    merge = {"type": "concatenate", "namespace": namespace, "to_name": "merged"}
    node.commit(merge | {"sources": [{"name": name} for name in names]}).expect(200)


def set_schema(node, namespace, schema):
    change = {"type": "set_properties", "namespace": namespace, "overwrite": True}
    node.commit(change | {"attributes": {"schema": schema}}).expect(200)


def export_table(cluster, namespace, directory, schema):
    set_schema(cluster.nodes[0], namespace, schema)
    publish_parts(cluster.nodes[0], namespace, {schema: {"f": b"1"}})
    run_json(cluster, "export", namespace, directory)
    return directory


def exchange_with_merged_import(cluster, namespace, tmp_path):
    """Returns the source whose merged parts `namespace` has, beside the markers of another."""
    run_json(cluster, "import", namespace, create_source(tmp_path / "old", "o"))
    source = create_source(tmp_path / "new", "p1", "p2")
    run_json(cluster, "import", f"{namespace}.new", source)
    run_json(cluster, "exchange-namespaces", namespace, f"{namespace}.new")
    merge_parts(cluster.nodes[0], namespace, "p1", "p2")
    return source


def test_markers_of_an_exchanged_table_prove_nothing(cluster, namespace, tmp_path):
    node, source = cluster.nodes[0], exchange_with_merged_import(cluster, namespace, tmp_path)
    assert b"--first-import" in cluster.run_deed("import", namespace, source, exit_code=1).stderr
    assert node.list_names(namespace) == ["merged"]
    run_json(cluster, "import", namespace, create_source(tmp_path / "q", "q"), "--first-import")
    run_json(cluster, "import", namespace, create_source(tmp_path / "r", "r"))
    assert node.list_names(namespace) == ["merged", "q", "r"]


def test_recovered_backup_trusts_only_the_markers_of_its_tables(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    backup = Backup(start_cluster(1, "--in-memory"), tmp_path / "node.log")
    source = exchange_with_merged_import(cluster, "t", tmp_path)
    run_json(cluster, "import", "t.new", create_source(tmp_path / "q", "q"), "--first-import")
    run_json(cluster, *backup.command)
    # An update may use a transfer too.
    backup.run_deed("rename-namespace", "t.new", "assembly")
    backup.run_deed("rename-namespace", "assembly", "t.new")
    backup.run_deed("recover")
    assert b"--first-import" in backup.run_deed("import", "t", source, exit_code=1).stderr
    run_json(backup, "import", "t.new", create_source(tmp_path / "r", "r"))
    assert list(list_manifest_ids(backup, "t")) == ["merged"]
    assert list(list_manifest_ids(backup, "t.new")) == ["o", "q", "r"]


@pytest.mark.parametrize("copy_kind", ["snapshot", "restore"])
def test_markers_from_before_a_copy_prove_nothing(cluster, namespace, tmp_path, copy_kind):
    node, loaded = cluster.nodes[0], f"{namespace}.loaded"
    run_json(cluster, "import", namespace, create_source(tmp_path / "old", "o"))
    source = create_source(tmp_path / "new", "p1", "p2")
    run_json(cluster, "import", loaded, source)
    cluster.run_deed("drop", namespace)
    if copy_kind == "snapshot":
        snapshot = {"type": "snapshot", "namespace": loaded, "to_namespace": namespace}
        node.commit(snapshot).expect(200)
    else:
        revision = run_json(cluster, "view", "open", loaded)["revision"]
        cluster.run_deed("restore", loaded, "--revision", revision, "--to", namespace)
    merge_parts(node, namespace, "p1", "p2")
    result = cluster.run_deed("import", namespace, source, "--if-removed", "skip", exit_code=1)
    assert b"--first-import" in result.stderr
    assert node.list_names(namespace) == ["merged"]


def test_record_outlasts_the_import_of_an_export(cluster, namespace, tmp_path):
    target = f"{namespace}.copy"
    run_json(cluster, "import", target, export_table(cluster, namespace, tmp_path / "x", "s"))
    run_json(cluster, "import", target, create_source(tmp_path / "q", "q"))
    assert cluster.nodes[0].list_names(target) == ["q", "s"]


def test_undo_after_a_restart_ends_the_record(cluster, namespace, tmp_path):
    arguments = ("import", namespace, create_source(tmp_path / "source", "p1", "p2"))
    run_json(cluster, *arguments)
    merge_parts(cluster.nodes[0], namespace, "p1", "p2")
    operation_id = run_json(cluster, "drop", namespace)["operation_id"]
    cluster.run_deed(*arguments, "--restart", "--prefix", "misspelled", exit_code=2)
    cluster.run_deed("restore", namespace, "--before", operation_id, "--to", namespace)
    result = cluster.run_deed(*arguments, "--if-removed", "skip", exit_code=1)
    assert b"--first-import" in result.stderr
    assert cluster.nodes[0].list_names(namespace) == ["merged"]


@pytest.mark.parametrize("change", ["exchange", "undo"])
@pytest.mark.parametrize("restarted_name", ["p0", "other"])
def test_restart_does_not_apply_to_returned_parts(
    cluster, namespace, tmp_path, change, restarted_name
):
    node, saved = cluster.nodes[0], f"{namespace}.saved"
    source = create_source(tmp_path / "source", "p0", "p1", "p2")
    run_json(cluster, "import", namespace, source)
    merge_parts(node, namespace, "p1", "p2")
    if change == "exchange":
        cluster.run_deed("rename-namespace", namespace, saved)
    else:
        operation_id = run_json(cluster, "drop", namespace)["operation_id"]
    restarted = source if restarted_name == "p0" else create_source(tmp_path / "other", "other")
    run_json(cluster, "import", namespace, restarted, "--restart", "--prefix", restarted_name)
    cluster.run_deed("rm", namespace, restarted_name)
    if change == "exchange":
        cluster.run_deed("exchange-namespaces", namespace, saved)
    else:
        cluster.run_deed("restore", namespace, "--before", operation_id, "--to", namespace)
    write_directory(source / "q", {"f": b"1"})
    arguments = ("import", namespace, source)
    for policy in ("fail", "skip", "import-once"):
        options = ("--if-removed", policy, *["--first-import"] * (policy == "fail"))
        assert b"may have returned" in cluster.run_deed(*arguments, *options, exit_code=1).stderr
        assert node.list_names(namespace) == ["merged", "p0", "q"]
    run_json(cluster, *arguments, "--prefix", "p1", "--if-removed", "import")
    assert node.list_names(namespace) == ["merged", "p0", "p1", "q"]
    cluster.run_deed("drop", namespace)
    run_json(cluster, *arguments, "--restart", "--prefix", "q")
    run_json(cluster, *arguments, "--first-import")
    assert node.list_names(namespace) == ["p0", "p1", "p2", "q"]


@pytest.mark.parametrize("prefix", ["p1", "p"])
def test_restart_of_another_source_retires_forgotten_markers(cluster, namespace, tmp_path, prefix):
    arguments = ("import", namespace, create_source(tmp_path / "source", "p1", "p2"))
    merged_source = create_source(tmp_path / "merged", "merged")
    run_json(cluster, *arguments)
    for _ in range(2):
        cluster.run_deed("drop", namespace)
        run_json(cluster, *arguments, "--restart", "--prefix", prefix)
        cluster.run_deed("drop", namespace)
        run_json(cluster, "import", namespace, merged_source, "--restart")
        run_json(cluster, *arguments, "--if-removed", "skip")
        assert cluster.nodes[0].list_names(namespace) == ["merged"]
        run_json(cluster, *arguments, "--if-removed", "import-once", "--prefix", prefix)
    cluster.run_deed("drop", namespace)
    assert run_json(cluster, *arguments, "--restart")["copied_parts"] == 2


def test_import_into_an_empty_table_retires_forgotten_markers(cluster, namespace, tmp_path):
    arguments = ("import", namespace, create_source(tmp_path / "source", "p1", "p2"))
    run_json(cluster, *arguments)
    cluster.run_deed("drop", namespace)
    run_json(cluster, *arguments, "--restart", "--prefix", "absent", "--allow-empty")
    run_json(cluster, "import", namespace, create_source(tmp_path / "merged", "merged"))
    run_json(cluster, *arguments, "--if-removed", "skip")
    assert cluster.nodes[0].list_names(namespace) == ["merged"]


def test_forced_import_marks_its_parts(cluster, namespace, tmp_path):
    publish_parts(cluster.nodes[0], namespace, {"own": {}})
    arguments = ("import", namespace, create_source(tmp_path / "source", "p1", "p2"))
    run_json(cluster, *arguments, "--if-removed", "import")
    merge_parts(cluster.nodes[0], namespace, "p1", "p2")
    run_json(cluster, *arguments, "--if-removed", "skip", "--first-import")
    assert cluster.nodes[0].list_names(namespace) == ["merged", "own"]


def test_first_import_keeps_the_markers_of_merged_parts(cluster, namespace, tmp_path):
    run_json(cluster, "import", namespace, create_source(tmp_path / "old", "p1", "p2"))
    merge_parts(cluster.nodes[0], namespace, "p1", "p2")
    cluster.run_deed("rename-namespace", namespace, f"{namespace}.other")
    cluster.run_deed("rename-namespace", f"{namespace}.other", namespace)
    source = create_source(tmp_path / "new", "p1", "p2", "q")
    run_json(cluster, "import", namespace, source, "--if-removed", "import-once", "--first-import")
    assert cluster.nodes[0].list_names(namespace) == ["merged", "q"]


def test_history_of_the_marker_namespace_ends_the_record(start_cluster, tmp_path):
    """A stated sequence makes the same entry in the restore history as a discarding repair."""
    cluster = start_cluster(1, "--in-memory")
    run_json(cluster, "import", "t", create_source(tmp_path / "old", "p"))
    put = {"type": "put", "namespace": "~deed-import", "name": "x", "empty": True, "sequence": 99}
    cluster.nodes[0].commit(put).expect(200)
    result = cluster.run_deed("import", "t", create_source(tmp_path / "new", "q"), exit_code=1)
    assert b"--first-import" in result.stderr


def remove_table_markers(pool):
    """Leaves the markers that version 0.5 writes."""
    names = [name for name in list_manifest_ids(pool, "~deed-import") if "/table-" in name]
    assert names
    for name in names:
        pool.run_deed("rm", "~deed-import", name)


def test_recovery_does_not_trust_the_markers_of_an_older_run(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    backup = Backup(start_cluster(1, "--in-memory"), tmp_path / "node.log")
    run_json(cluster, "import", "t", create_source(tmp_path / "old", "o1", "o2"))
    merge_parts(cluster.nodes[0], "t", "o1", "o2")
    run_json(cluster, *backup.command)
    remove_table_markers(backup)
    backup.run_deed("recover")
    source = create_source(tmp_path / "later", "o1", "o2", "p")
    arguments = ("import", "t", source, "--if-removed", "skip")
    assert b"--first-import" in backup.run_deed(*arguments, exit_code=1).stderr
    run_json(backup, *arguments, "--first-import")
    assert list(list_manifest_ids(backup, "t")) == ["merged", "p"]


def test_backup_of_a_backup_keeps_the_record(start_cluster, tmp_path):
    cluster, store = start_cluster(1, "--in-memory"), start_cluster(1, "--in-memory")
    first, second = (Backup(store, tmp_path / "node.log", name) for name in ("first", "second"))
    run_json(cluster, "import", "t", create_source(tmp_path / "source", "p1", "p2"))
    merge_parts(cluster.nodes[0], "t", "p1", "p2")
    run_json(cluster, *first.command)
    first.run_deed("rename-namespace", "t", "assembly")  # As an update may.
    first.run_deed("rename-namespace", "assembly", "t")
    first.run_deed("recover", "--keep-backup")
    run_json(first, *second.command)
    second.run_deed("recover")
    source = create_source(tmp_path / "later", "p1", "p2", "q")
    run_json(second, "import", "t", source, "--if-removed", "skip")
    assert list(list_manifest_ids(second, "t")) == ["merged", "q"]


def test_markers_of_an_empty_table_stay_its_own_in_backups(start_cluster, tmp_path):
    cluster, store = start_cluster(1, "--in-memory"), start_cluster(1, "--in-memory")
    first, second = (Backup(store, tmp_path / "node.log", name) for name in ("first", "second"))
    old, new = create_source(tmp_path / "old", "o"), create_source(tmp_path / "new", "p1", "p2")
    run_json(cluster, "import", "t", old)
    cluster.run_deed("drop", "t")
    publish_parts(cluster.nodes[0], "other", {"p": {}})
    run_json(cluster, *first.command)
    run_json(first, *second.command)
    second.run_deed("recover")
    assert b"--restart" in second.run_deed("import", "t", old, exit_code=1).stderr
    run_json(second, "import", "t.new", new, "--concurrency", 1)
    second.run_deed("rm", "t.new", "p2")
    second.run_deed("rename-namespace", "t.new", "t")
    assert b"--first-import" in second.run_deed("import", "t", new, exit_code=1).stderr
    assert list(list_manifest_ids(second, "t")) == ["p1"]


@pytest.mark.parametrize("change", ["schema", "exchange"])
def test_import_without_properties_notices_a_change(start_cluster, tmp_path, change):
    cluster = start_cluster(1, "--in-memory", "--latency", "s3")
    node, part_count = cluster.nodes[0], 200
    puts = [
        {"type": "put", "namespace": "s", "name": f"p{index:03}"} for index in range(part_count)
    ]
    node.commit(*(put | {"empty": True} for put in puts)).expect(200)
    run_json(cluster, "export", "s", tmp_path / "export")
    publish_parts(node, "other", {"o": {}})
    with ThreadPoolExecutor(1) as executor:
        arguments = ("import", "t", tmp_path / "export", "--concurrency", 8)
        result = executor.submit(cluster.run_deed, *arguments, exit_code=1)
        wait_until(lambda: node.list_names("t"), "the first part")
        if change == "schema":
            set_schema(node, "t", "new")
        else:
            exchange = {"type": "exchange_namespaces", "namespace": "t", "to_namespace": "other"}
            node.commit(exchange).expect(200)
        names = node.list_names("t")
        expected_text = b"other attributes" if change == "schema" else b"during the import"
        assert expected_text in result.result(TIMEOUT_S).stderr
    assert node.list_names("t") == names


def test_running_import_notices_the_undo_of_a_drop(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory", "--latency", "s3")
    node = cluster.nodes[0]
    publish_parts(node, "t", {"merged": {}})
    operation_id = run_json(cluster, "drop", "t")["operation_id"]
    source = create_source(tmp_path / "source", *(f"p{index:03}" for index in range(200)))
    with ThreadPoolExecutor(1) as executor:
        arguments = ("import", "t", source, "--concurrency", 8)
        result = executor.submit(cluster.run_deed, *arguments, exit_code=1)
        wait_until(lambda: node.list_names("t"), "the first part")
        cluster.run_deed("restore", "t", "--before", operation_id, "--to", "t", "--keep-existing")
        assert b"during the import" in result.result(TIMEOUT_S).stderr
    assert len(node.list_names("t")) < 200


@pytest.mark.parametrize("change", ["drop", "recreation"])
def test_running_import_notices_that_its_table_is_emptied(start_cluster, tmp_path, change):
    cluster = start_cluster(1, "--in-memory", "--latency", "s3")
    node = cluster.nodes[0]
    source = create_source(tmp_path / "source", *(f"p{index:03}" for index in range(200)))
    recreation = [{"type": "delete_namespace"}, {"type": "set_properties"}]
    mutations = [{"type": "drop"}] if change == "drop" else recreation
    with ThreadPoolExecutor(1) as executor:
        arguments = ("import", "t", source, "--concurrency", 8)
        result = executor.submit(cluster.run_deed, *arguments, exit_code=1)
        wait_until(lambda: node.list_names("t"), "the first part")
        node.commit(*(mutation | {"namespace": "t"} for mutation in mutations)).expect(200)
        assert b"during the import" in result.result(TIMEOUT_S).stderr
    assert node.list_names("t") == []


def export_table_with_identity(cluster, namespace, directory):
    node = cluster.nodes[0]
    publish_parts(node, namespace, {f"data/{index}": {"f": b"1"} for index in range(20)})
    node.commit({"type": "put", "namespace": namespace, "name": "table/1", "empty": True}).expect(
        200
    )
    run_json(cluster, "export", namespace, directory)
    return ("import", f"{namespace}.copy", directory)


def test_identity_part_follows_all_others(cluster, namespace, tmp_path):
    arguments = export_table_with_identity(cluster, namespace, tmp_path / "export")
    path = tmp_path / "export/data/7/f"
    path.write_bytes(b"2")
    assert b'--prefix "table/1"' in cluster.run_deed(*arguments, exit_code=1).stderr
    assert "table/1" not in cluster.nodes[0].list_names(f"{namespace}.copy")
    path.write_bytes(b"1")
    assert run_json(cluster, *arguments)["copied_parts"] == 2


@pytest.mark.parametrize("command", ["import", "restore"])
def test_identity_part_follows_all_prefixes(cluster, namespace, tmp_path, command):
    node = cluster.nodes[0]
    export_table_with_identity(cluster, namespace, tmp_path / "export")
    revision = run_json(cluster, "view", "open", namespace)["revision"]

    def copy_prefix(target, prefix, **options):
        arguments = {
            "import": (target, tmp_path / "export"),
            "restore": (namespace, "--revision", revision, "--to", target),
        }
        return cluster.run_deed(command, *arguments[command], "--prefix", prefix, **options)

    target = f"{namespace}.copy"
    for prefix in ("data/1", "data/"):
        assert b"makes the table readable" in copy_prefix(target, "table/", exit_code=1).stderr
        copy_prefix(target, prefix)
    copy_prefix(target, "table/")
    assert node.list_names(target) == node.list_names(namespace)
    copy_prefix(f"{namespace}.partial", "table/1")
    assert node.list_names(f"{namespace}.partial") == ["table/1"]


def test_empty_object_is_no_identity_part(cluster, namespace):
    node, target = cluster.nodes[0], f"{namespace}.copy"
    publish_parts(node, namespace, {"data/1": {"f": b"1"}, "table/_SUCCESS": {"_SUCCESS": b""}})
    options = ("--revision", run_json(cluster, "view", "open", namespace)["revision"])
    cluster.run_deed("restore", namespace, *options, "--to", target, "--prefix", "table/")
    assert node.list_names(target) == ["table/_SUCCESS"]


def test_identity_part_of_an_exported_prefix_needs_its_name(cluster, namespace, tmp_path):
    export_table_with_identity(cluster, namespace, tmp_path / "export")
    run_json(cluster, "export", namespace, tmp_path / "identity", "--prefix", "table/")
    arguments = ("import", f"{namespace}.copy", tmp_path / "identity")
    cluster.run_deed(*arguments, exit_code=1)
    assert run_json(cluster, *arguments, "--prefix", "table/1")["copied_parts"] == 1


def test_identity_part_follows_all_shares(cluster, namespace, tmp_path):
    arguments = export_table_with_identity(cluster, namespace, tmp_path / "export")
    number = int.from_bytes(hashlib.sha256(b"table/1").digest()[:8], "big") % 2 + 1
    cluster.run_deed(*arguments, "--share", f"{number}/2", exit_code=1)
    run_json(cluster, *arguments, "--share", f"{3 - number}/2")
    assert "table/1" not in cluster.nodes[0].list_names(f"{namespace}.copy")
    assert run_json(cluster, *arguments, "--share", f"{number}/2")["copied_parts"] == 1


def test_import_creates_a_deleted_table_again(cluster, namespace, tmp_path):
    source = create_source(tmp_path / "source", "p")
    publish_parts(cluster.nodes[0], namespace, {"old": {"f": b"1"}})
    run_json(cluster, "export", namespace, tmp_path / "export")
    cluster.run_deed("delete-namespace", namespace)
    assert b"--restart" in cluster.run_deed("import", namespace, source, exit_code=1).stderr
    for directory, name in ((source, "p"), (tmp_path / "export", "old")):
        run_json(cluster, "import", namespace, directory, "--restart")
        assert cluster.nodes[0].list_names(namespace) == [name]
        cluster.run_deed("delete-namespace", namespace)


def test_further_source_is_imported_once_after_a_drop(cluster, namespace, tmp_path):
    node = cluster.nodes[0]
    first = create_source(tmp_path / "first", "a")
    second = create_source(tmp_path / "second", "p1", "p2", "p3")
    for source in (first, second):
        run_json(cluster, "import", namespace, source)
    cluster.run_deed("drop", namespace)
    run_json(cluster, "import", namespace, first, "--restart")
    assert b"import-once" in cluster.run_deed("import", namespace, second, exit_code=1).stderr
    arguments = ("import", namespace, second, "--if-removed", "import-once")
    run_json(cluster, *arguments, "--prefix", "p1")
    run_json(cluster, *arguments, "--prefix", "p2")
    merge_parts(node, namespace, "p1", "p2")
    run_json(cluster, *arguments)
    assert node.list_names(namespace) == ["a", "merged", "p3"]


def test_concurrent_imports_do_not_mix_schemas(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory", "--latency", "s3")
    schemas = ("first", "second")
    exports = [export_table(cluster, name, tmp_path / name, name) for name in schemas]
    with ThreadPoolExecutor(2) as executor:
        results = list(
            executor.map(
                lambda path: cluster.run_deed("import", "t", path, exit_code=None), exports
            )
        )
    assert sorted(result.returncode for result in results) == [0, 1]
    properties = cluster.nodes[0].request("GET", format_path("t", "properties")).json
    assert cluster.nodes[0].list_names("t") == [properties["attributes"]["schema"]]


def test_import_rejects_altered_properties(cluster, namespace, tmp_path):
    export = export_table(cluster, namespace, tmp_path / "export", "old")
    path = export / ".deed/export.json"
    settings = json.loads(path.read_text().replace('"old"', '"odd"'))
    path.write_text(json.dumps(settings))
    arguments = ("import", f"{namespace}.copy", export)
    assert b"differs from its checksum" in cluster.run_deed(*arguments, exit_code=1).stderr
    del settings["checksum"]
    path.write_text(json.dumps(settings))
    run_json(cluster, *arguments)


@pytest.mark.parametrize("key", ["p/f", ".deed/export.json"])
def test_object_without_a_digest_is_read_twice(start_cluster, cluster, namespace, tmp_path, key):
    source = SourceStore(start_cluster(1, "--in-memory"))
    if key == "p/f":
        source.put_object(key, os.urandom(100_000))
    else:  # The settings of version 0.5 have no checksum.
        files = read_directory(export_table(cluster, namespace, tmp_path / "x", "s" * 200))
        settings = json.loads(files[key])
        del settings["checksum"]
        settings["properties"]["attributes"]["padding"] = "p" * 100_000
        source.put_objects(files | {key: json.dumps(settings).encode()})
    source.cluster.set_faults(corrupt_read=1, methods=["GET"], key_prefix=f"source/{key}")
    arguments = ("import", f"{namespace}.copy", *source.arguments, "--skip-md5")
    assert b"second read" in cluster.run_deed(*arguments, env=source.env, exit_code=1).stderr
    assert cluster.nodes[0].list_names(f"{namespace}.copy") == []


def test_change_through_a_mapping_is_imported(cluster, namespace, tmp_path):
    source = write_directory(tmp_path / "source", {"p/f": b"0"})
    with (source / "p/f").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        for content in (b"1", b"2"):
            mapping[:] = content
            run_json(cluster, "import", namespace, source, "--overwrite")
            assert cluster.nodes[0].read_part(namespace, "p") == {"f": content}


def test_export_with_earlier_properties_is_no_success(cluster, namespace, tmp_path):
    export = export_table(cluster, namespace, tmp_path / "export", "old")
    run_json(cluster, "export", namespace, export)
    set_schema(cluster.nodes[0], namespace, "new")
    result = cluster.run_deed("export", namespace, export, exit_code=2)
    assert b"an earlier instant" in result.stderr
    shutil.rmtree(export)
    run_json(cluster, "export", namespace, export)


def test_share_rejects_a_prefix_that_no_index_has(cluster, namespace, tmp_path):
    publish_parts(cluster.nodes[0], namespace, {"p": {"f": b"1"}})
    view_id = run_json(cluster, "view", "open", namespace)["view_id"]
    shares = [("--share", f"{number}/2") for number in (1, 2)]
    for share in shares:
        run_json(cluster, "export", namespace, tmp_path / "export", "--view", view_id, *share)
    for share in shares:
        arguments = ("import", f"{namespace}.copy", tmp_path / "export", *share, "--prefix")
        assert b"--allow-empty" in cluster.run_deed(*arguments, "q", exit_code=2).stderr
        run_json(cluster, *arguments, "p")
    assert cluster.nodes[0].list_names(f"{namespace}.copy") == ["p"]


def test_first_import_after_a_rename_marks_the_parts_of_other_sources(cluster, namespace, tmp_path):
    node, loaded = cluster.nodes[0], f"{namespace}.loaded"
    first, second = (write_directory(tmp_path / name, {f"{name}/f": b"1"}) for name in "ab")
    run_json(cluster, "import", loaded, first)
    cluster.run_deed("rename-namespace", loaded, namespace)
    run_json(cluster, "import", namespace, second, "--first-import")
    cluster.run_deed("rename", namespace, "a", "merged")
    run_json(cluster, "import", namespace, first, "--if-removed", "skip")
    assert node.list_names(namespace) == ["b", "merged"]


def test_export_without_properties_has_no_attributes(cluster, namespace, tmp_path):
    publish_parts(cluster.nodes[0], namespace, {"p": {"f": b"1"}})
    run_json(cluster, "export", namespace, tmp_path / "export")
    set_schema(cluster.nodes[0], f"{namespace}.copy", "new")
    arguments = ("import", f"{namespace}.copy", tmp_path / "export")
    assert b"other attributes" in cluster.run_deed(*arguments, exit_code=1).stderr
    run_json(cluster, *arguments, "--overwrite")
