"""Every call of the Python client, on a healthy cluster."""

import concurrent.futures
import io
import os
import ssl
import tarfile
import tracemalloc

import deedstore as deed
import pytest
from client_fixtures import create_client, expect_committed, list_names, run_proxy
from deedstore._archive import encode_header
from harness import create_certificate, read_directory, run_node, write_directory

MIB = 1 << 20
FILES = {
    "empty": b"",
    "a b/é+%&?#.txt": b"text",
    "a b/" + "long" * 50: b"x" * 512,
    "large": os.urandom(3 * MIB + 1),
}


@pytest.fixture
def client(cluster):
    with create_client(*(node.url for node in cluster.nodes)) as created:
        yield created


@pytest.mark.parametrize("name", ["all_1_1_0", "a/b é+%?#", ".."])
def test_bytes_directories_and_local_files_give_the_same_part(client, namespace, name, tmp_path):
    directory = write_directory(tmp_path / "part", FILES)
    sources = [FILES, directory, str(directory), {path: directory / path for path in FILES}]
    sources.append({path: memoryview(bytearray(content)) for path, content in FILES.items()})
    for source in sources:
        outcome = expect_committed(client.publish(namespace, name, source, overwrite=True))
        part = client.resolve(namespace, name)
        assert outcome.parts == (deed.BoundName(namespace, name, part.version),)
        assert outcome.evidence.attempt_id and part.operation_id == outcome.operation_id
        assert part.files == {path: len(content) for path, content in FILES.items()}
        assert client.read_part(part) == FILES
    assert {path: client.read_file(part, path) for path in FILES} == FILES


@pytest.mark.parametrize("path", ["f", "100%b", "é" * 50, "x" * 101])
@pytest.mark.parametrize("size", [0, 1000, 8**11 - 1, 8**11])
def test_tar_header_equals_that_of_tarfile(path, size):
    entry = tarfile.TarInfo(path)
    entry.size = size
    assert encode_header(path, size) == entry.tobuf(tarfile.GNU_FORMAT, "utf-8")


def test_conditions_and_outcome_types(client, cluster, namespace):
    committed = expect_committed(client.publish(namespace, "p", {"f": b"1"}))
    refused = client.publish(namespace, "p", {"f": b"2"})
    assert isinstance(refused, deed.Refused) and refused.reason == "already_exists"
    version = committed.parts[0].version
    expect_committed(client.publish(namespace, "p", {"f": b"3"}, if_version=version))
    assert client.publish(namespace, "p", {}, if_version=version).reason == "version_mismatch"
    assert client.read_file(client.resolve(namespace, "p", version=version), "f") == b"1"
    with create_client(cluster.nodes[0].url, timeout_s=0.1) as short_timeout_client:
        unresolved = short_timeout_client.wait_for_operation(namespace, deed.create_operation_id())
    assert isinstance(unresolved, deed.Unresolved)
    for outcome in (committed, refused, unresolved):
        with pytest.raises(TypeError, match="no truth value"):
            bool(outcome)


def test_every_mutation(client, namespace):
    mutations = [
        deed.Put(namespace, "a", {"f": b"1", "g": b"2"}, attributes={"level": "0"}),
        deed.Put(namespace, "b", client.stage({"f": b"3"})),
    ]
    version = expect_committed(client.commit(mutations)).parts[0].version
    for mutation in [
        deed.Require(namespace, "a", if_version=version),
        deed.Clone(namespace, "a", "c", files={"h": b"4"}, remove_paths=["g"]),
        deed.Concatenate(namespace, [deed.Source("a", version), deed.Source("b")], "d"),
        deed.Rename(namespace, "d", "e"),
        deed.Remove(namespace, "absent", ignore_missing=True),
        deed.Snapshot(namespace, f"{namespace}.copy"),
        deed.Drop(namespace, prefix="c"),
    ]:
        expect_committed(client.commit([mutation]))
    assert list_names(client, namespace) == ["e"]
    assert client.resolve(namespace, "e").attributes == {"level": "0"}
    contents = [client.read_part(part) for part in client.list_parts(f"{namespace}.copy")]
    assert contents == [{"f": b"1", "h": b"4"}, {"f": b"13", "g": b"2"}]
    refused = client.commit([deed.Drop(namespace), deed.Remove(namespace, "absent")])
    assert (refused.reason, refused.mutation_index) == ("not_found", 1)
    assert list_names(client, namespace) == ["e"]


def test_outcome_names_the_home_namespace(client, namespace):
    expect_committed(client.publish(f"{namespace}.b", "p", {"f": b"1"}))
    for mutation, home in [
        (deed.Clone(f"{namespace}.b", "p", "p", to_namespace=f"{namespace}.c"), "c"),
        (deed.Snapshot(f"{namespace}.b", f"{namespace}.d"), "d"),
        (deed.Rename(f"{namespace}.b", "p", "q", to_namespace=f"{namespace}.c"), "b"),
        (deed.Rename(f"{namespace}.c", "p", "p", to_namespace=f"{namespace}.a"), "a"),
    ]:
        outcome = expect_committed(client.commit([mutation]))
        assert outcome.namespace == f"{namespace}.{home}"
        assert client.wait_for_operation(outcome.namespace, outcome.operation_id) == outcome


def test_wait_and_abort_outside_the_home_return_the_home(client, namespace):
    source = f"{namespace}.b"
    expect_committed(client.publish(source, "p", {"f": b"1"}))
    rename = deed.Rename(source, "p", "p", to_namespace=f"{namespace}.a")
    outcome = expect_committed(client.commit([rename]))
    assert client.wait_for_operation(source, outcome.operation_id) == outcome
    assert client.abort_operation(source, outcome.operation_id) == outcome
    expect_committed(client.publish(source, "after_abort", {"f": b"1"}))


def test_abort_and_operation_id_reuse(client, namespace):
    aborted_id = deed.create_operation_id()
    assert client.abort_operation(namespace, aborted_id).reason == "aborted"
    assert client.publish(namespace, "p", {}, operation_id=aborted_id).reason == "aborted"
    outcome = expect_committed(client.publish(namespace, "p", {"f": b"1"}))
    assert client.abort_operation(namespace, outcome.operation_id) == outcome
    with pytest.raises(deed.InvalidRequestError, match="operation_id_reused"):
        client.publish(namespace, "q", {"f": b"1"}, operation_id=outcome.operation_id)


def test_uploads_do_not_stay_staged(start_cluster):
    with create_client(start_cluster(1, "--in-memory").nodes[0].url) as client:
        upload = client.stage({"f": b"1"})
        assert "\ndeed_http_staged_uploads 1\n" in client.get_metrics()
        client.release(upload)
        with pytest.raises(deed.InvalidRequestError):
            client.commit([deed.Put("t", "", {"f": b"1"})])
        assert "\ndeed_http_staged_uploads 0\n" in client.get_metrics()
        for name in "ab":  # A released or committed upload is staged again.
            expect_committed(client.commit([deed.Put("t", name, upload)]))


def test_listings_follow_pages(client, namespace):
    names = ["a", "b/1", "b/2", "c +", "d/1", "é"]
    expect_committed(client.commit(deed.Put(namespace, name, {}) for name in names))
    assert [part.name for part in client.list_parts(namespace, page_size=2)] == names
    parts = client.list_parts(namespace, prefix="b/", start_after="b/1")
    assert [part.name for part in parts] == ["b/2"]
    entries = list(client.list_entries(namespace, "/", page_size=2))
    assert [entry.name for entry in entries] == ["a", "b/", "c +", "d/", "é"]
    assert entries[1] == deed.CommonPrefix("b/")
    expect_committed(client.commit([deed.Snapshot(namespace, f"{namespace}.copy")]))
    namespaces = client.list_namespaces(prefix=namespace, page_size=1)
    assert list(namespaces) == [namespace, f"{namespace}.copy"]


def test_listing_shows_one_instant_during_a_merge(client, namespace):
    expect_committed(client.commit(deed.Put(namespace, name, {}) for name in "bcd"))
    revision = client.get_revision(namespace)
    parts = client.list_parts(namespace, page_size=1)
    assert next(parts).name == "b"
    merge = [deed.Remove(namespace, "c"), deed.Remove(namespace, "d"), deed.Put(namespace, "a", {})]
    expect_committed(client.commit(merge))
    assert [part.name for part in parts] == ["c", "d"]
    assert [part.name for part in client.list_parts(namespace, revision=revision)] == list("bcd")
    assert list_names(client, namespace) == ["a", "b"]


def test_open_file_seeks_within_one_version(client, namespace):
    expect_committed(client.publish(namespace, "p", FILES))
    part, expected = client.resolve(namespace, "p"), io.BytesIO(FILES["large"])
    expect_committed(client.publish(namespace, "p", {"large": b"replaced"}, overwrite=True))
    with client.open_file(part, "large") as file:
        for position, size in [((-8, 2), 100), ((MIB - 1,), MIB), ((-5, 1), -1), ((4 * MIB,), 1)]:
            assert file.seek(*position) == expected.seek(*position)
            assert file.read(size) == expected.read(size)
            assert file.tell() == expected.tell()
    assert client.open_file(part, "empty").read() == b""
    with pytest.raises(deed.NotFoundError):
        client.open_file(part, "absent")


def test_large_files_are_streamed(client, namespace, tmp_path):
    files = {"large": os.urandom(48 * MIB)}
    directory = write_directory(tmp_path / "part", files)
    tracemalloc.start()
    try:
        expect_committed(client.publish(namespace, "p", directory))
        client.fetch(client.resolve(namespace, "p"), tmp_path / "copy")
        assert tracemalloc.get_traced_memory()[1] < 16 * MIB
    finally:
        tracemalloc.stop()
    assert read_directory(tmp_path / "copy") == files
    with pytest.raises(FileExistsError):
        client.fetch(client.resolve(namespace, "p"), tmp_path / "copy")


@pytest.mark.parametrize(
    "path", ["", "/a", "./a", "a/", "a/../b", "a\0b", "x" * 1025, "\udcff"], ids=ascii
)
def test_invalid_path_commits_nothing(client, namespace, path):
    with pytest.raises(deed.InvalidRequestError, match="path"):
        client.publish(namespace, "p", {path: b"1", "large": bytes(32 * MIB)})
    with pytest.raises(deed.NotFoundError):
        client.resolve(namespace, "p")


def test_invalid_sources_commit_nothing(client, namespace, tmp_path):
    directory = write_directory(tmp_path / "part", {"f": b"1"})
    upload = client.stage(directory)
    client.release(upload)
    (directory / "f").write_bytes(b"longer")
    with pytest.raises(deed.InvalidRequestError, match="changed during the upload"):
        client.commit([deed.Put(namespace, "p", upload)])
    (directory / "link").symlink_to("f")
    with pytest.raises(deed.InvalidRequestError, match="symbolic link"):
        client.publish(namespace, "p", directory)
    with pytest.raises(FileNotFoundError):
        client.publish(namespace, "p", tmp_path / "absent")
    with pytest.raises(TypeError, match="not str"):
        client.publish(namespace, "p", {"f": "text"})
    with pytest.raises(deed.InvalidRequestError, match="If-Match"):
        client.publish(namespace, "p", {}, if_version="")
    assert list_names(client, namespace) == []


@pytest.mark.parametrize("changed_path", ["existing", "added"])
def test_directory_that_changes_before_a_try_commits_nothing(
    client, namespace, tmp_path, changed_path
):
    directory = write_directory(tmp_path / "part", {"existing": b"old"})
    os.utime(directory / "existing", (0, 0))
    upload = client.stage(directory)
    client.release(upload)  # The commit sends the files again.
    (directory / changed_path).write_bytes(b"new")
    with pytest.raises(deed.InvalidRequestError, match=f"'{changed_path}' changed during"):
        client.commit([deed.Put(namespace, "part", upload)])
    assert list(client.list_parts(namespace)) == []


def test_status_calls(client, cluster):
    assert client.get_status()["server_id"] == "server-0"
    assert "server-2" in {member["server_id"] for member in client.get_fleet()["members"]}
    assert client.is_ready(cluster.nodes[1].url)


def test_calls_share_a_connection_but_not_with_a_forked_child(cluster, namespace):
    with run_proxy(cluster.nodes[0]) as proxy, create_client(proxy.url) as client:
        expect_committed(client.publish(namespace, "p", FILES))
        assert client.read_part(client.resolve(namespace, "p")) == FILES
        if (pid := os.fork()) == 0:
            try:
                client.get_status()
            finally:
                os._exit(0)
        os.waitpid(pid, 0)
        client.get_status()
    addresses = [address for address, _, _ in proxy.requests]
    assert [address == addresses[0] for address in addresses] == [True, True, True, False, True]


def test_threads_share_one_upload(client, namespace):
    expect_committed(client.publish(namespace, "source", {"old": b"1"}))
    upload = client.stage({"new": b"2"})

    def clone_with_upload(index):
        clone = deed.Clone(namespace, "source", f"clone_{index}", files=upload)
        expect_committed(client.commit([clone, deed.Put(namespace, f"put_{index}", {"f": b""})]))
        return sorted(client.resolve(namespace, clone.to_name).files)

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        assert list(executor.map(clone_with_upload, range(64))) == [["new", "old"]] * 64


def test_racing_threads_commit_one_owner(client, namespace):
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        outcomes = executor.map(
            lambda i: client.publish(namespace, "p", {"f": bytes(i)}), range(32)
        )
    assert (
        sorted(type(outcome).__name__ for outcome in outcomes) == ["Committed"] + ["Refused"] * 31
    )


def test_token_and_tls(start_cluster, tmp_path):
    certificate, key = create_certificate(tmp_path, "node")
    arguments = ["--dir", start_cluster(1, "--in-memory").directory, "--server-id", "tls"]
    arguments += ["--listen", "127.0.0.1:0", "--tls-certificate-file", certificate]
    context = ssl.create_default_context(cafile=certificate)
    env = {"DEED_TOKEN": "secret"}
    with run_node(tmp_path / "log", *arguments, "--tls-key-file", key, env=env) as node:
        with create_client(node.url, token="secret\n", ssl_context=context) as client:
            expect_committed(client.publish("t", "p", FILES))
            assert client.read_part(client.resolve("t", "p")) == FILES
        with pytest.raises(deed.PermissionDeniedError):
            create_client(node.url, token="wrong", ssl_context=context).publish("t", "q", FILES)
        with pytest.raises(deed.DeedError, match="certificate verify failed"):
            create_client(node.url, token="secret").publish("t", "q", FILES)


@pytest.mark.parametrize(
    ("urls", "options"),
    [
        ([], {}),
        (["127.0.0.1:1"], {}),
        (["http://127.0.0.1:1/v1"], {}),
        (["http://127.0.0.1:1"], {"ssl_context": ssl.create_default_context()}),
        (["http://127.0.0.1:1"], {"token": "a\r\nb"}),
        (["http://127.0.0.1:1"], {"timeout_s": 0}),
    ],
)
def test_invalid_options(urls, options):
    with pytest.raises(ValueError, match="must"):
        create_client(*urls, **options)


def test_outcomes_and_changes_name_their_principal(client, namespace):
    client.publish(namespace, "first", {"f": b"1"})
    revision = client.open_view(namespace).revision
    outcome = expect_committed(client.publish(namespace, "part", {"f": b"1"}))
    (change,) = client.read_changes(namespace, revision).changes
    assert outcome.principal.startswith("node:")
    assert change.principal == outcome.principal
    assert change.commit_time_ms == change.added[0].commit_time_ms
