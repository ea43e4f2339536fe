"""Properties, sequences, TTLs and deletions, through the Python client and the command."""

import json

import deedstore as deed
import pytest
from client_fixtures import create_client, expect_committed, list_names
from harness import run_deed, wait_until

SCHEMA = {"schema": "a UInt64", "binary": b"\xff\0"}
HOUR_MS = 3_600_000


@pytest.fixture
def client(cluster):
    with create_client(*(node.url for node in cluster.nodes)) as created:
        yield created


def create_table(client, namespace):
    """Returns the version of its properties."""
    mutations = [
        deed.SetProperties(namespace, SCHEMA, max_shards=4, shard_key_delimiter="/"),
        deed.Put(namespace, "p/part", {"data": b"rows"}),
        deed.Put(namespace, "p/marker", None, ttl_ms=HOUR_MS),
    ]
    return expect_committed(client.commit(mutations)).parts[0].version


def assert_is_table(client, namespace):
    properties = client.get_properties(namespace)
    assert properties == deed.Properties(properties.version, SCHEMA, 4, "/")
    parts = [(part.name, part.size, part.ttl_ms) for part in client.list_parts(namespace)]
    assert parts == [("p/marker", 0, HOUR_MS), ("p/part", 4, None)]


def test_an_insert_requires_the_current_properties(client, namespace):
    with pytest.raises(deed.NotFoundError):
        client.get_properties(namespace)
    version = create_table(client, namespace)
    assert client.get_properties(namespace).version == version
    assert client.commit([deed.SetProperties(namespace)]).reason == "already_exists"
    guard = deed.RequireProperties(namespace, if_version=version)
    expect_committed(client.commit([guard, deed.Put(namespace, "p/1", None)]))
    expect_committed(client.commit([deed.SetProperties(namespace, if_version=version)]))
    refused = client.commit([deed.Put(namespace, "p/2", None), guard])
    assert (refused.reason, refused.mutation_index) == ("version_mismatch", 1)


def test_outcomes_parts_and_the_feed_have_the_same_rising_sequences(client, namespace):
    create_table(client, namespace)
    revision = client.get_revision(namespace)
    first, second = (
        expect_committed(client.publish(namespace, name, {"f": b""})).parts[0].sequence
        for name in ("p/b", "p/a")
    )
    assert client.resolve(namespace, "p/part").sequence < first < second
    assert [part.sequence for part in client.list_parts(namespace)][:2] == [second, first]
    assert client.read_changes(namespace, revision).changes[0].added[0].sequence == first


def test_a_part_expires_unless_it_is_renewed(client, namespace):
    puts = [deed.Put(namespace, name, None, ttl_ms=1) for name in ("expired", "renewed")]
    puts.append(deed.Put(namespace, "renewed", None, overwrite=True, ttl_ms=HOUR_MS))
    version = expect_committed(client.commit(puts)).parts[0].version
    wait_until(lambda: list_names(client, namespace) == ["renewed"])
    assert client.read_part(client.resolve(namespace, "renewed")) == {}
    late_renewal = deed.Put(namespace, "expired", None, if_version=version, ttl_ms=HOUR_MS)
    assert client.commit([late_renewal]).reason == "not_found"


def test_a_deleted_namespace_refuses_parts_until_its_restore(client, namespace):
    version = create_table(client, namespace)
    deleted = expect_committed(client.commit([deed.DeleteNamespace(namespace, if_version=version)]))
    assert list(client.list_namespaces(prefix=namespace)) == []
    assert list(client.list_namespaces(prefix=namespace, include_deleted=True)) == [namespace]
    assert client.publish(namespace, "late", {"f": b""}).reason == "not_found"
    client.restore(namespace, namespace, before=deleted.operation_id)
    assert_is_table(client, namespace)
    assert list(client.list_namespaces(prefix=namespace)) == [namespace]


@pytest.mark.parametrize(
    ("mutation", "expected_text"),
    [
        (deed.SetProperties("t", max_shards=257), "max_shards"),
        (deed.SetProperties("t", shard_key_delimiter="123456789"), "shard_key_delimiter"),
        (deed.SetProperties("t", {"schema": "x" * (256 << 10)}), "limit"),
        (deed.SetProperties("t", if_version="1", overwrite=True), "overwrite"),
        (deed.DeleteNamespace(".deed-restore"), "internal"),
        (deed.Remove(".deed-deleted", "t"), "internal"),
        (deed.RenameNamespace("t", "t"), "differ"),
        (deed.ExchangeNamespaces("t", ".deed-deleted"), "internal"),
        (deed.Put("t", "p", None, sequence=(1 << 53) + 1), "sequence"),
        (deed.Put(".deed-deleted", "t", None, overwrite=True), "internal"),
        (deed.Put("t", "p", None, ttl_ms=1 << 62), "ttl_ms"),
        (deed.Put("t", "p", None, ttl_ms=-1), "ttl_ms"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_input_is_rejected(client, mutation, expected_text):
    with pytest.raises(deed.InvalidRequestError, match=expected_text):
        client.commit([mutation])


def test_a_table_is_renamed_and_exchanged(cluster, client, namespace):
    new_name, other_name = f"{namespace}.new", f"{namespace}.other"
    version = create_table(client, namespace)
    rename = [
        deed.RequireProperties(namespace, if_version=version),
        deed.RenameNamespace(namespace, new_name),
    ]
    (properties,) = expect_committed(client.commit(rename)).parts
    assert properties.version == client.get_properties(new_name).version
    assert_is_table(client, new_name)
    assert list(client.list_namespaces(prefix=namespace)) == [new_name]
    expect_committed(client.publish(other_name, "other", {"f": b""}))
    expect_committed(client.commit([deed.ExchangeNamespaces(other_name, new_name)]))
    assert_is_table(client, other_name)
    assert list_names(client, new_name) == ["other"]
    cluster.run_deed("exchange-namespaces", new_name, other_name)
    cluster.run_deed("rename-namespace", new_name, namespace)
    assert_is_table(client, namespace)
    assert list(client.list_namespaces(prefix=namespace)) == [namespace, other_name]


def test_a_table_above_the_greatest_stated_sequence_can_be_restored(client, namespace):
    expect_committed(client.commit([deed.Put(namespace, "first", None, sequence=1 << 53)]))
    expect_committed(client.commit([deed.Put(namespace, "second", None)]))
    expected = [part.sequence for part in client.list_parts(namespace)]
    assert expected[1] > expected[0] == 1 << 53
    drop = expect_committed(client.commit([deed.Drop(namespace)]))
    client.restore(namespace, namespace, before=drop.operation_id)
    assert [part.sequence for part in client.list_parts(namespace)] == expected


def test_an_id_is_aligned_with_the_first_name():
    mutations = [deed.RequireProperties("t"), deed.Remove("t", "p1/a/b")]
    assert deed.get_first_name(mutations) == "p1/a/b"
    assert deed.create_transaction_id(mutations)[28:] == deed.create_aligned_id("t", "p1/a/b")[28:]


def test_the_commands_set_show_and_delete(cluster, client, namespace):
    cluster.run_deed("set-properties", namespace, "--attribute", "a=b=c", "--max-shards", "2")
    shown = json.loads(cluster.run_deed("properties", namespace, "--json").stdout)
    assert (shown["attributes"], shown["max_shards"]) == ({"a": "b=c"}, 2)
    cluster.run_deed("delete-namespace", namespace, "--if-version", shown["version"])
    assert list(client.list_namespaces(prefix=namespace)) == []


def test_the_undo_period_of_a_table_is_returned(client, namespace):
    expect_committed(client.commit([deed.SetProperties(namespace, undo_period_ms=48 * HOUR_MS)]))
    assert client.get_properties(namespace).undo_period_ms == 48 * HOUR_MS


def test_a_drop_of_the_deletion_markers_is_rejected(client, namespace):
    create_table(client, namespace)
    expect_committed(client.commit([deed.DeleteNamespace(namespace)]))
    with pytest.raises(deed.InvalidRequestError, match="internal"):
        client.commit([deed.Drop(".deed-deleted")])
    assert list(client.list_namespaces(prefix=namespace)) == []


def test_du_omits_deleted_namespaces(cluster, client, namespace):
    for name in (namespace, f"{namespace}.deleted"):
        create_table(client, name)
    expect_committed(client.commit([deed.DeleteNamespace(f"{namespace}.deleted")]))
    usage = json.loads(cluster.run_deed("du", "--json").stdout)
    names = {entry["namespace"] for entry in usage["namespaces"]}
    assert names & {namespace, f"{namespace}.deleted", ".deed-deleted"} == {namespace}


def test_properties_and_ttls_survive_an_export(cluster, client, namespace, tmp_path):
    create_table(client, namespace)
    cluster.run_deed("export", namespace, tmp_path / "export")
    for _ in range(2):
        cluster.run_deed("import", f"{namespace}.copy", tmp_path / "export")
        assert_is_table(client, f"{namespace}.copy")


def test_a_restore_never_pairs_parts_with_other_properties(client, namespace):
    create_table(client, namespace)
    view = client.open_view(namespace)
    change = deed.SetProperties(namespace, {"a": "b"}, overwrite=True)
    before = expect_committed(client.commit([change])).operation_id
    client.restore(namespace, f"{namespace}.copy", before=before)
    assert_is_table(client, f"{namespace}.copy")
    other = f"{namespace}.other"
    expect_committed(client.commit([deed.SetProperties(other, {"c": "d"})]))
    with pytest.raises(deed.DeedError, match="other attributes"):
        client.restore(namespace, other, before=before)
    client.release_view(view)
    with pytest.raises(deed.DeedError, match="no view retains"):
        client.restore(namespace, f"{namespace}.late", before=before)
    assert client.restore(namespace, other, before=before, keep_existing=True).part_count == 2


def test_only_an_import_of_parts_sets_the_properties(cluster, client, namespace, tmp_path):
    create_table(client, namespace)
    view = client.open_view(namespace)
    expect_committed(client.commit([deed.DeleteNamespace(namespace)]))
    cluster.run_deed("export", namespace, tmp_path / "export", "--view", view.view_id)
    copy = f"{namespace}.copy"
    arguments = ("import", copy, tmp_path / "export")
    cluster.run_deed(*arguments)
    assert_is_table(client, copy)
    expect_committed(client.commit([deed.DeleteNamespace(copy)]))
    cluster.run_deed(*arguments, exit_code=1)
    assert list(client.list_namespaces(prefix=copy)) == []
    expect_committed(client.commit([deed.SetProperties(copy, {"a": "b"})]))
    assert b"other attributes" in cluster.run_deed(*arguments, "--restart", exit_code=1).stderr
    assert list_names(client, copy) == []


def test_a_backup_follows_properties_ttls_and_deletions(start_cluster):
    source = start_cluster(1, "--in-memory", "--latency", "express")
    options = ("--pool", "s3://deed/backup", "--endpoint", source.endpoint, "--json")

    def update_and_run(*arguments):
        source.run_deed("backup", "--to", options[1], "--to-endpoint", source.endpoint)
        return json.loads(run_deed(*arguments, *options, env=source.env).stdout)

    with create_client(source.nodes[0].url) as client:
        create_table(client, "t")
        assert update_and_run("properties", "t")["shard_key_delimiter"] == "/"
        expect_committed(client.commit([deed.SetProperties("t", {"a": "b"}, overwrite=True)]))
        assert update_and_run("properties", "t")["attributes"] == {"a": "b"}
        expect_committed(client.commit([deed.DeleteNamespace("t")]))
        assert "t" not in update_and_run("ls")["namespaces"]
        create_table(client, "t")
        assert [part.get("ttl_ms") for part in update_and_run("ls", "t")["parts"]] == [
            HOUR_MS,
            None,
        ]


def test_background_puts_commit_like_others(client, namespace):
    files = {"data.bin": bytes(range(256)) * 400}
    published = client.publish(namespace, "temporary", files, background=True)
    expect_committed(published)
    put = deed.Put(namespace, "merged", files, background=True)
    expect_committed(client.commit([put, deed.Remove(namespace, "temporary")]))
    assert client.read_file(client.resolve(namespace, "merged"), "data.bin") == files["data.bin"]
    assert isinstance(client.publish(namespace, "merged", files, background=True), deed.Refused)
