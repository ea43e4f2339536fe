"""A restore, a backup and the import of an export keep the sequences of their source."""

import hashlib
import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from backups import Backup
from harness import write_directory
from migration import publish_parts, run_json


def list_sequences(pool, namespace, *options):
    parts = run_json(pool, "ls", namespace, *options)["parts"]
    return {part["name"]: part["sequence"] for part in parts}


def publish_in_descending_order(cluster, namespace):
    publish_parts(cluster.nodes[0], namespace, {name: {"f": name.encode()} for name in "cba"})
    sequences = list_sequences(cluster, namespace)
    assert sequences["c"] < sequences["b"] < sequences["a"]
    return sequences


# The restore clones dropped parts, and uploads removed ones again.
@pytest.mark.parametrize("is_drop", [True, False])
def test_restore_keeps_sequences(cluster, namespace, is_drop):
    expected = publish_in_descending_order(cluster, namespace)
    removals = [{"type": "remove", "name": name} for name in expected]
    mutations = [{"type": "drop"}] if is_drop else removals
    outcome = cluster.nodes[0].commit(*(each | {"namespace": namespace} for each in mutations))
    operation_id = outcome.expect(200).json["operation_id"]
    for target in (namespace, namespace + ".copy"):
        report = run_json(cluster, "restore", namespace, "--before", operation_id, "--to", target)
        assert report["copied_part_count"] == (0 if is_drop else 3)
        assert list_sequences(cluster, target) == expected


def test_import_of_an_export_keeps_sequences(cluster, namespace, tmp_path):
    expected, target = publish_in_descending_order(cluster, namespace), namespace + ".copy"
    cluster.run_deed("export", namespace, tmp_path / "export")
    cluster.run_deed("import", target, tmp_path / "export")
    assert list_sequences(cluster, target) == expected
    publish_parts(cluster.nodes[0], target, {"later": {}})
    assert list_sequences(cluster, target)["later"] > max(expected.values())


def test_part_written_between_two_shares_of_an_import_follows_all(cluster, namespace, tmp_path):
    node, target = cluster.nodes[0], namespace + ".copy"
    puts = [
        {"type": "put", "namespace": namespace, "name": f"p{index}", "empty": True}
        | {"sequence": 1000 * index}
        for index in range(1, 17)
    ]
    node.commit(*puts).expect(200)
    cluster.run_deed("export", namespace, tmp_path / "export")
    for share in (1, 2):
        share_target = f"{target}{share}"
        cluster.run_deed("import", share_target, tmp_path / "export", "--share", f"{share}/2")
        publish_parts(node, share_target, {"later": {}})
        assert list_sequences(cluster, share_target)["later"] > 16_000


def publish_with_sequences(cluster, namespace, sequences):
    puts = [
        {"type": "put", "namespace": namespace, "name": name, "empty": True, "sequence": sequence}
        for name, sequence in sequences.items()
    ]
    cluster.nodes[0].commit(*puts).expect(200)


@pytest.mark.parametrize("own_sequence", [8000, 8001])
def test_import_beside_other_parts_repeats_no_sequence(cluster, namespace, tmp_path, own_sequence):
    target, export = namespace + ".copy", tmp_path / "export"
    source = {f"p{index}": 1000 * index for index in range(1, 17)}
    publish_with_sequences(cluster, namespace, source)
    publish_with_sequences(cluster, target, {"own": own_sequence})
    cluster.run_deed("export", namespace, export)
    cluster.run_deed("import", target, export, "--first-import", "--share", "1/2")
    publish_parts(cluster.nodes[0], target, {"later": {}})
    cluster.run_deed("import", target, export, "--share", "2/2")
    sequences = list_sequences(cluster, target)
    (offset,) = {sequences[name] - sequence for name, sequence in source.items()}
    assert offset > own_sequence if own_sequence in source.values() else offset == 0
    assert sequences["later"] > sequences["p16"]
    assert run_json(cluster, "import", target, export, "--overwrite")["copied_parts"] == 0
    assert list_sequences(cluster, target) == sequences


@pytest.mark.parametrize("own_sequence", [1000, 1001])
@pytest.mark.parametrize("merged_names", [["a1"], ["a1", "a2"]])
def test_import_continues_after_a_merge(cluster, namespace, tmp_path, own_sequence, merged_names):
    node, target, export = cluster.nodes[0], namespace + ".copy", tmp_path / "export"
    publish_with_sequences(cluster, namespace, {"a1": 1000, "a2": 2000, "b": 3000})
    publish_with_sequences(cluster, target, {"own": own_sequence})
    cluster.run_deed("export", namespace, export)
    cluster.run_deed("import", target, export, "--first-import", "--prefix", "a")
    imported = list_sequences(cluster, target)
    merge = {"type": "put", "name": "merged", "empty": True, "sequence": imported[merged_names[-1]]}
    removals = [{"type": "remove", "name": name} for name in merged_names]
    node.commit(*(each | {"namespace": target} for each in [merge, *removals])).expect(200)
    publish_parts(node, target, {"later": {}})
    cluster.run_deed("import", target, export, "--if-removed", "skip", "--first-import")
    sequences = list_sequences(cluster, target)
    assert sequences["b"] == imported["a2"] + 1000 < sequences["later"]


def test_import_keeps_its_offset_in_a_recovered_backup(start_cluster, tmp_path):
    cluster, export = start_cluster(1, "--in-memory"), tmp_path / "export"
    backup = Backup(start_cluster(1, "--in-memory"), tmp_path / "node.log")
    publish_with_sequences(cluster, "source", {"a": 1000, "b": 2000})
    publish_with_sequences(cluster, "t", {"own": 1000})
    cluster.run_deed("export", "source", export)
    cluster.run_deed("import", "t", export, "--first-import", "--prefix", "a")
    expected = list_sequences(cluster, "t")["a"] + 1000
    cluster.run_deed("rm", "t", "a")
    run_json(cluster, *backup.command)
    backup.run_deed("recover")
    backup.run_deed("import", "t", export, "--if-removed", "skip")
    assert list_sequences(backup, "t")["b"] == expected


def test_import_reserves_its_sequences_before_its_first_part(cluster, namespace, tmp_path):
    target, export = namespace + ".copy", tmp_path / "export"
    expected = publish_in_descending_order(cluster, namespace)
    cluster.run_deed("export", namespace, export)
    for name in expected:  # So the run ends after its comparison.
        (export / name / "f").write_bytes(b"?")
    cluster.run_deed("import", target, export, exit_code=1)
    publish_parts(cluster.nodes[0], target, {"own": {}})
    assert list_sequences(cluster, target)["own"] > max(expected.values())


def export_to_separate_disks(cluster, namespace, tmp_path, *options):
    """Returns the arguments that import each of two shares."""
    view_id = run_json(cluster, "view", "open", namespace)["view_id"]
    shares = [(tmp_path / f"disk{number}", "--share", f"{number}/2") for number in (1, 2)]
    for share in shares:
        cluster.run_deed("export", namespace, *share, "--view", view_id, *options)
    return shares


@pytest.mark.parametrize("has_own_parts", [False, True])
def test_shares_on_separate_disks_add_one_offset(cluster, namespace, tmp_path, has_own_parts):
    target = namespace + ".copy"
    source = {f"p{index}": index for index in range(1, 17)}
    publish_with_sequences(cluster, namespace, source)
    if has_own_parts:
        publish_with_sequences(cluster, target, {f"own{index}": index for index in range(1, 17)})
    for number, share in enumerate(export_to_separate_disks(cluster, namespace, tmp_path)):
        cluster.run_deed("import", target, *share, "--first-import")
        publish_parts(cluster.nodes[0], target, {f"later{number}": {}})
    sequences = list_sequences(cluster, target)
    (offset,) = {sequences[name] - sequence for name, sequence in source.items()}
    assert (offset > 0) == has_own_parts
    assert sequences["later0"] > sequences["p16"]


@pytest.mark.parametrize("step", [1, -1])
def test_first_share_on_its_own_disk_decides_for_all(cluster, namespace, tmp_path, step):
    target = namespace + ".copy"
    source = {f"p{index}": 1000 * index for index in range(1, 17)}
    publish_with_sequences(cluster, namespace, source)
    publish_with_sequences(cluster, target, {"own": 8000})
    for share in export_to_separate_disks(cluster, namespace, tmp_path)[::step]:
        cluster.run_deed("import", target, *share, "--first-import")
    sequences = list_sequences(cluster, target)
    (offset,) = {sequences[name] - sequence for name, sequence in source.items()}
    assert offset > 8000


@pytest.mark.parametrize("suffix", ["", ".copy"])
def test_prefixes_on_separate_disks_keep_their_sequences(cluster, namespace, tmp_path, suffix):
    source = {f"{'ab'[index % 2]}{index}": index for index in range(1, 33)}
    publish_with_sequences(cluster, namespace, source)
    for prefix in "ab":
        shares = export_to_separate_disks(cluster, namespace, tmp_path / prefix, "--prefix", prefix)
        cluster.run_deed("drop", namespace, "--prefix", prefix)
        for share in shares:
            cluster.run_deed("import", namespace + suffix, *share, "--if-removed", "import")
    assert list_sequences(cluster, namespace + suffix) == source


@pytest.mark.parametrize("has_markers", [False, True])
def test_later_restart_of_a_share_keeps_the_markers_of_the_first(
    start_cluster, tmp_path, has_markers
):
    cluster = start_cluster(1, "--in-memory")
    publish_with_sequences(cluster, "source", {f"p{index}": index for index in range(1, 17)})
    shares = export_to_separate_disks(cluster, "source", tmp_path)
    for share in shares if has_markers else []:
        cluster.run_deed("import", "t", *share)
    cluster.run_deed("drop", "t")
    listings = []
    for share in shares:
        options = ("--restart", "--prefix", "absent", "--allow-empty")
        cluster.run_deed("import", "t", *share, *options)
        parts = run_json(cluster, "ls", "~deed-import")["parts"]
        listings.append([part for part in parts if part["name"].endswith("-restart")])
    assert len(listings[0]) == 1
    assert listings[1] == listings[0]  # A share that starts meanwhile always finds it.


def test_shares_on_separate_disks_restart(cluster, namespace, tmp_path):
    target = namespace + ".copy"
    source = {f"p{index}": index for index in range(1, 17)}
    publish_with_sequences(cluster, namespace, source)
    shares = export_to_separate_disks(cluster, namespace, tmp_path)
    for _ in range(3):
        cluster.run_deed("drop", target)
        for share in shares:
            cluster.run_deed("import", target, *share, "--restart")
        assert list_sequences(cluster, target) == source
    cluster.run_deed("rm", target, "p1")
    for share in shares:
        cluster.run_deed("import", target, *share, "--restart", "--if-removed", "skip")
    assert "p1" not in list_sequences(cluster, target)
    cluster.run_deed("drop", target)
    cluster.run_deed("import", target, write_directory(tmp_path / "q", {"q/f": b"1"}), "--restart")
    assert b"import-once" in cluster.run_deed("import", target, *shares[0], exit_code=1).stderr


def test_shares_on_separate_disks_repeat_no_sequence(cluster, namespace, tmp_path):
    target = namespace + ".copy"
    source = {f"p{index}": 1000 * index for index in range(1, 17)}
    publish_with_sequences(cluster, namespace, source)
    publish_with_sequences(cluster, target, {"own": 8000})
    for share in export_to_separate_disks(cluster, namespace, tmp_path):
        cluster.run_deed("import", target, *share, "--first-import")
    assert len(set(list_sequences(cluster, target).values())) == len(source) + 1


@pytest.mark.parametrize("has_one_table", [False, True])
def test_concurrent_imports_repeat_no_sequence(start_cluster, tmp_path, has_one_table):
    cluster, expected = start_cluster(1, "--in-memory", "--latency", "s3"), {}
    for number, prefix in enumerate("ab"):
        table = "source" if has_one_table else prefix
        # The imports start at opposite ends of the range.
        values = range(1 + number, 41, 2) if has_one_table else range(1, 21)[:: 1 - 2 * number]
        sequences = {f"{prefix}{index:02}": value for index, value in enumerate(values)}
        publish_with_sequences(cluster, table, sequences)
        cluster.run_deed("export", table, tmp_path / prefix, "--prefix", prefix)
        expected |= sequences

    def import_export(prefix):
        cluster.run_deed("import", "t", tmp_path / prefix, "--concurrency", 2)

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(import_export, "ab"))
    sequences = list_sequences(cluster, "t")
    assert len(set(sequences.values())) == 40
    assert (sequences == expected) == has_one_table
    assert not [name for name in list_sequences(cluster, "~deed-import") if "/claim-" in name]


def test_imports_of_all_prefixes_add_one_offset(cluster, namespace, tmp_path):
    target, source = namespace + ".copy", {"a": 1, "b": 1000}
    publish_with_sequences(cluster, namespace, source)
    publish_parts(cluster.nodes[0], target, {"own": {}})
    cluster.run_deed("export", namespace, tmp_path / "export")
    for prefix in "ba":
        cluster.run_deed(
            "import", target, tmp_path / "export", "--first-import", "--prefix", prefix
        )
    sequences = list_sequences(cluster, target)
    assert sequences["own"] < sequences["a"] == sequences["b"] - 999


def export_prefixes(cluster, namespace, tmp_path, sequences):
    """Returns the directory of an export for each name."""
    publish_with_sequences(cluster, namespace, sequences)
    for name in sequences:
        cluster.run_deed("export", namespace, tmp_path / name, "--prefix", name)
    return [tmp_path / name for name in sequences]


@pytest.mark.parametrize("has_one_export", [False, True])
def test_later_prefix_is_not_reordered(cluster, namespace, tmp_path, has_one_export):
    target = namespace + ".copy"
    exports = export_prefixes(cluster, namespace, tmp_path, {"old": 1000, "new": 2000})
    if has_one_export:
        cluster.run_deed("export", namespace, tmp_path / "all")
    old, new = (
        (tmp_path / "all", "--prefix", path.name) if has_one_export else (path,) for path in exports
    )
    publish_with_sequences(cluster, target, {"own": 1000})
    cluster.run_deed("import", target, *new, "--first-import")
    assert b"--allow-reorder" in cluster.run_deed("import", target, *old, exit_code=1).stderr
    assert list_sequences(cluster, target) == {"own": 1000, "new": 2000}
    cluster.run_deed("import", target, *old, "--allow-reorder")
    assert list_sequences(cluster, target)["old"] > 2000


def test_later_export_adds_the_offset_of_its_table(cluster, namespace, tmp_path):
    target = namespace + ".copy"
    old, new = export_prefixes(cluster, namespace, tmp_path, {"old": 1000, "new": 2000})
    publish_with_sequences(cluster, target, {"own": 1000})
    for export in (old, new):
        cluster.run_deed("import", target, export, "--first-import")
    sequences = list_sequences(cluster, target)
    assert sequences["own"] < sequences["old"] == sequences["new"] - 1000
    cluster.run_deed("drop", target)
    cluster.run_deed("import", target, old, "--if-removed", "import")
    assert list_sequences(cluster, target) == {"old": 1000}


def test_export_with_only_later_parts_gets_a_new_offset(cluster, namespace, tmp_path):
    target = namespace + ".copy"
    a, b, c = export_prefixes(cluster, namespace, tmp_path, {"a": 1000, "b": 2000, "c": 3000})
    publish_with_sequences(cluster, target, {"own": 3000})
    for export in (b, c):
        cluster.run_deed("import", target, export, "--first-import")
    assert b"--allow-reorder" in cluster.run_deed("import", target, a, exit_code=1).stderr
    sequences = list_sequences(cluster, target)
    assert sorted(sequences, key=sequences.get) == ["b", "own", "c"]


@pytest.mark.parametrize("has_own_part", [False, True])
@pytest.mark.parametrize("command", ["rename-namespace", "exchange-namespaces"])
def test_offset_follows_a_transferred_table(cluster, namespace, tmp_path, command, has_own_part):
    first, second = namespace + ".first", namespace + ".second"
    source = {f"p{index}": index for index in range(1, 17)}
    publish_with_sequences(cluster, namespace, source)
    shares = export_to_separate_disks(cluster, namespace, tmp_path)
    if has_own_part:
        publish_with_sequences(cluster, first, {"own": 1})
    if command == "exchange-namespaces":  # The other table has its own offset for this source.
        publish_with_sequences(cluster, second, {"own": 1 << 34})
        cluster.run_deed("import", second, *shares[0], "--first-import")
    cluster.run_deed("import", first, *shares[0], "--first-import")
    cluster.run_deed(command, first, second)
    cluster.run_deed("import", second, *shares[1], "--first-import")
    sequences = list_sequences(cluster, second)
    (offset,) = {sequences[name] - sequence for name, sequence in source.items()}
    assert (offset > 0) == has_own_part


def store_claim(cluster, target, max_sequence):
    """Returns the name of a claim for another table, as an interrupted import leaves it."""
    prefix = hashlib.sha256(target.encode()).hexdigest()[:32]
    name = f"{prefix}/claim-1-1-0-0-{max_sequence}"
    put = {"type": "put", "namespace": "~deed-import", "name": name, "empty": True}
    cluster.nodes[0].commit(put).expect(200)
    return name


def test_claim_of_another_table_does_not_move_a_later_share(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    source = {f"p{index}": index for index in range(1, 17)}
    publish_with_sequences(cluster, "source", source)
    cluster.run_deed("export", "source", tmp_path / "export")
    arguments = ("import", "t", tmp_path / "export", "--share")
    cluster.run_deed(*arguments, "1/2")
    expected, claim_name = list_sequences(cluster, "t"), store_claim(cluster, "t", 16)
    result = cluster.run_deed(*arguments, "2/2", "--timeout", 2, exit_code=1)
    assert b"an unfinished import" in result.stderr
    assert list_sequences(cluster, "t") == expected
    cluster.run_deed("rm", "~deed-import", claim_name)
    cluster.run_deed(*arguments, "2/2")
    assert list_sequences(cluster, "t") == source


def test_restart_avoids_the_claim_of_an_import(start_cluster):
    cluster = start_cluster(1, "--in-memory")
    publish_with_sequences(cluster, "source", {"p": 1000})
    revision = run_json(cluster, "view", "open", "source")["revision"]
    store_claim(cluster, "t", 2000)
    cluster.run_deed("restore", "source", "--revision", revision, "--to", "t", "--restart")
    assert list_sequences(cluster, "t")["p"] > 2000


def test_concurrent_exports_without_pool_ids_repeat_no_sequence(start_cluster, tmp_path):
    """Version 0.5 has exported two tables of one name from two pools."""
    cluster = start_cluster(1, "--in-memory", "--latency", "s3")
    for number, prefix in enumerate("ab"):
        values = range(1, 21)[:: 1 - 2 * number]
        sequences = {f"{prefix}{index:02}": value for index, value in enumerate(values)}
        publish_with_sequences(cluster, prefix, sequences)
        cluster.run_deed("export", prefix, tmp_path / prefix)
        path = tmp_path / prefix / ".deed/export.json"
        settings = json.loads(path.read_text()) | {"namespace": "events"}
        del settings["checksum"], settings["pool_id"]
        path.write_text(json.dumps(settings))

    def import_export(prefix):
        arguments = ("import", "t", tmp_path / prefix, "--concurrency", 2)
        result = cluster.run_deed(*arguments, exit_code=None)
        if result.returncode != 0:
            assert b"--allow-reorder" in result.stderr
            assert not list_sequences(cluster, "t", "--prefix", prefix)
            cluster.run_deed(*arguments, "--allow-reorder")

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(import_export, "ab"))
    assert len(set(list_sequences(cluster, "t").values())) == 40


def test_import_of_a_prefix_ignores_the_merges_of_other_prefixes(cluster, namespace, tmp_path):
    publish_with_sequences(cluster, namespace, {"a": 1000, "b": 2000})
    cluster.run_deed("export", namespace, tmp_path / "export")
    cluster.run_deed("drop", namespace)
    publish_with_sequences(cluster, namespace, {"a_merged": 1000})
    cluster.run_deed("import", namespace, tmp_path / "export", "--first-import", "--prefix", "b")
    assert list_sequences(cluster, namespace)["b"] == 2000


def test_backup_keeps_sequences(cluster, namespace):
    expected = publish_in_descending_order(cluster, namespace)
    url = f"s3://deed/backup-of-{namespace}"
    cluster.run_deed("backup", "--to", url, "--prefix", namespace)
    assert list_sequences(cluster, namespace, "--pool", url) == expected


@pytest.mark.parametrize("other_origin", ["import", "snapshot", "put"])
def test_overwriting_import_repeats_no_sequence_of_another_origin(
    cluster, namespace, tmp_path, other_origin
):
    target, other = namespace + ".copy", namespace + ".other"
    publish_with_sequences(cluster, namespace, {"a": 3000, "b": 2000})
    publish_with_sequences(cluster, other, {"other": 2000})
    cluster.run_deed("export", namespace, tmp_path / "export")
    if other_origin == "snapshot":
        snapshot = {"type": "snapshot", "namespace": other, "to_namespace": target}
        cluster.nodes[0].commit(snapshot).expect(200)
    elif other_origin == "import":
        cluster.run_deed("export", other, tmp_path / "other")
        cluster.run_deed("import", target, tmp_path / "other")
    cluster.run_deed("import", target, tmp_path / "export", "--prefix", "a", "--first-import")
    if other_origin == "put":
        publish_with_sequences(cluster, target, {"other": 2000})
    result = cluster.run_deed("import", target, tmp_path / "export", "--overwrite", exit_code=1)
    assert b"would repeat the sequence" in result.stderr
    assert list_sequences(cluster, target) == {"a": 3000, "other": 2000}
