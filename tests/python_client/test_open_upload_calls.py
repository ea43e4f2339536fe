"""Parts whose files are sent one request each."""

import concurrent.futures
import io
import threading

import deedstore as deed
import pytest
from client_fixtures import create_client, expect_committed
from deedstore._replies import ProxyRejectionError

FILE_COUNT = 20


@pytest.fixture
def client(cluster):
    with create_client(*(node.url for node in cluster.nodes)) as created:
        yield created


def test_each_kind_of_content_gives_the_manifest_of_an_archive(client, namespace):
    large = bytes(range(256)) * 20_000
    files = {"a/bytes ü": b"rows", "empty": b"", "file": large, "pieces": b"onetwo"}
    with client.open_upload() as upload:
        assert upload.write_file("pieces", [b"one", b"", memoryview(b"two")]) == 6
        assert upload.write_file("file", io.BytesIO(large)) == len(large)
        upload.write_file("empty", iter(()))
        upload.write_file("a/bytes ü", b"replaced")
        upload.write_file("a/bytes ü", bytearray(b"rows"))
        finished = upload.finish()
    puts = [deed.Put(namespace, "open", finished), deed.Put(namespace, "archive", files)]
    expect_committed(client.commit(puts))
    part = client.resolve(namespace, "open")
    assert client.read_part(part) == files
    assert part.manifest_id == client.resolve(namespace, "archive").manifest_id


def test_threads_write_their_files_at_once(client, namespace):
    barrier = threading.Barrier(FILE_COUNT, timeout=30)

    def generate_pieces(index):
        yield b"first "
        barrier.wait()
        yield b"%d" % index

    upload = client.open_upload()
    with concurrent.futures.ThreadPoolExecutor(FILE_COUNT) as executor:
        indexes = range(FILE_COUNT)
        list(executor.map(upload.write_file, map(str, indexes), map(generate_pieces, indexes)))
    expect_committed(client.commit([deed.Put(namespace, "part", upload.finish())]))
    expected = {str(index): b"first %d" % index for index in indexes}
    assert client.read_part(client.resolve(namespace, "part")) == expected


def test_a_file_whose_source_fails_is_never_committed_in_part(client, namespace):
    def generate_pieces():
        yield b"x" * (16 << 20)  # More than the socket buffers, so the node has seen the request.
        raise OSError("the source has failed")

    upload = client.open_upload()
    with pytest.raises(OSError, match="the source"):
        upload.write_file("data", generate_pieces())
    with pytest.raises(deed.DeedError, match="precondition_failed"):
        upload.finish()
    upload.write_file("data", b"whole")
    expect_committed(client.commit([deed.Put(namespace, "part", upload.finish())]))
    assert client.read_part(client.resolve(namespace, "part")) == {"data": b"whole"}


def test_a_commit_goes_to_the_node_of_its_uploads(cluster, client, namespace):
    first_url, last_url = cluster.nodes[0].url, cluster.nodes[-1].url
    uploads = [client.open_upload(node_url=url).finish() for url in (last_url, last_url, first_url)]
    puts = [deed.Put(namespace, str(index), upload) for index, upload in enumerate(uploads)]
    with pytest.raises(deed.InvalidRequestError, match="one node_url"):
        client.commit(puts)
    committed = expect_committed(client.commit(puts[:2]))
    assert client.commit(puts[:2], operation_id=committed.operation_id) == committed
    client.release(uploads[2])
    with pytest.raises(deed.InvalidRequestError, match="released"):
        client.commit(puts[2:])


def test_the_end_of_a_block_releases_an_unfinished_upload(client):
    with client.open_upload() as upload:
        upload.write_file("data", b"rows")
        with pytest.raises(TypeError, match="not str"):
            upload.write_file("text", "rows")
    with pytest.raises(deed.NotFoundError):
        upload.finish()


def test_a_file_whose_request_never_arrives_blocks_finish(client, namespace, monkeypatch):
    def fail_request(*arguments):
        raise deed.UnavailableError("overloaded", "the request was rejected")

    upload = client.open_upload()
    upload.write_file("data", b"first")
    with monkeypatch.context() as patch:
        patch.setattr("deedstore._failover.Try.request_result", fail_request)
        with pytest.raises(deed.UnavailableError):
            upload.write_file("data", iter([b"second"]))
    with pytest.raises(deed.DeedError, match="precondition_failed"):
        upload.finish()
    upload.write_file("data", b"second")
    with pytest.raises(deed.InvalidRequestError, match="also the directory"):
        upload.write_file("data/child", b"")
    expect_committed(client.commit([deed.Put(namespace, "part", upload.finish())]))
    assert client.read_part(client.resolve(namespace, "part")) == {"data": b"second"}


@pytest.mark.parametrize(
    "error",
    [deed.InvalidRequestError("too_large", ""), ProxyRejectionError("invalid_argument", "")],
)
def test_a_new_file_that_is_rejected_for_its_size_blocks_finish(client, monkeypatch, error):
    def fail_request(*arguments):
        raise error

    with client.open_upload() as upload:
        with monkeypatch.context() as patch, pytest.raises(deed.InvalidRequestError):
            patch.setattr("deedstore._failover.Try.request_result", fail_request)
            upload.write_file("data", b"rows")
        with pytest.raises(deed.DeedError, match="precondition_failed"):
            upload.finish()
