"""The Python client and `deed --node` accept only a reply that answers their request."""

import json
import os

import deedstore as deed
import pytest
from client_fixtures import create_client, expect_committed, run_altering_proxy
from harness import create_operation_id, read_directory, run_deed
from pool_objects import PoolObjects
from signed_request import request_object

FILES = {"a": os.urandom(1024), "b": os.urandom(300_000), "empty": b""}
OTHER_OPERATION = {"operation_id": create_operation_id(), "namespace": "t", "message": "text"}
FOREIGN_REPLIES = {
    "bad_gateway": (502, {"error": "Bad Gateway", "message": "upstream connection reset"}),
    "api_code_in_502": (502, {"error": "invalid_argument", "message": "text"}),
    "api_code_in_503": (503, {"error": "misconfigured", "message": "text"}),
    "request_timeout": (408, {"error": "timeout", "message": "text"}),
    "not_found": (404, {"error": "Not Found", "message": "no route"}),
    "bad_request": (400, "text"),
    "empty_success": (200, {}),
    "other_commit": (200, OTHER_OPERATION | {"outcome": "committed", "parts": []}),
    "other_refusal": (412, OTHER_OPERATION | {"outcome": "refused", "reason": "aborted"}),
}


@pytest.fixture
def node(cluster):
    return cluster.nodes[0]


@pytest.fixture
def part(node, namespace):
    node.publish(namespace, "p", FILES).expect(200)
    return create_client(node.url).resolve(namespace, "p")


def run_replacing_proxy(node, case):
    def replace_reply(response):
        response.status, body = FOREIGN_REPLIES[case]
        response.headers, response.body = {}, json.dumps(body).encode()

    return run_altering_proxy(node, alter_response=replace_reply)


def expect_unavailable(proxy, *arguments):
    result = run_deed(*arguments, "--node", proxy.url, exit_code=1)
    assert result.stderr.startswith(b"deed: unavailable"), result
    return result


@pytest.mark.parametrize("case", FOREIGN_REPLIES)
def test_foreign_reply_to_a_mutation_is_unresolved(node, namespace, part, case):
    with run_replacing_proxy(node, case) as proxy:
        outcome = create_client(proxy.url, timeout_s=0.5).commit([deed.Remove(namespace, "p")])
        result = run_deed("drop", namespace, "--node", proxy.url, "--json", exit_code=4)
    assert isinstance(outcome, deed.Unresolved)
    for operation_id in (outcome.operation_id, json.loads(result.stdout)["operation_id"]):
        expect_committed(create_client(node.url).wait_for_operation(namespace, operation_id))


@pytest.mark.parametrize("case", ["not_found", "empty_success"])
def test_foreign_reply_to_a_read_is_no_result(node, namespace, part, tmp_path, case):
    with run_replacing_proxy(node, case) as proxy:
        assert create_client(proxy.url, node.url).resolve(namespace, "p") == part
        assert create_client(proxy.url, node.url).read_file(part, "a") == FILES["a"]
        assert create_client(proxy.url, node.url).read_part(part) == FILES
        assert not create_client(proxy.url).is_ready(proxy.url)
        expect_unavailable(proxy, "ls", namespace)
        expect_unavailable(proxy, "resolve", namespace, "p")
        expect_unavailable(proxy, "cat", namespace, "p", "a")
        expect_unavailable(proxy, "fetch", namespace, "p", tmp_path / "copy")


def test_dropped_range_is_accepted_only_for_a_whole_file(node, namespace, part):
    def drop_range(request):
        del request.headers["Range"]

    with run_altering_proxy(node, drop_range) as proxy:
        file = create_client(proxy.url, node.url).open_file(part, "a")
        file.seek(4)
        assert file.read() == FILES["a"][4:]
        for option in ("--offset", "--length"):
            assert expect_unavailable(proxy, "cat", namespace, "p", "a", option, 4).stdout == b""
        client = create_client(proxy.url)
        for path, content in FILES.items():
            assert client.read_file(next(client.list_parts(namespace)), path) == content
            assert run_deed("cat", namespace, "p", path, "--node", proxy.url).stdout == content


def test_dropped_query_is_detected(node, namespace, part, tmp_path):
    def drop_query(request):
        request.path = request.path.partition("?")[0]

    node.publish(namespace, "p", FILES | {"a": bytes(1024)}, overwrite="true").expect(200)
    with run_altering_proxy(node, drop_query) as proxy:
        urls = (proxy.url, node.url)
        assert create_client(*urls).resolve(namespace, "p", version=part.version) == part
        assert create_client(*urls).read_file(part, "a") == FILES["a"]
        assert create_client(*urls).read_part(part) == FILES
        assert not list(create_client(*urls).list_parts(namespace, prefix="q"))
        assert not list(create_client(*urls).list_parts(namespace, start_after="p"))
        assert list(create_client(*urls).list_entries(namespace, "p")) == [deed.CommonPrefix("p")]
        for command, *arguments in (["resolve"], ["cat", "a"], ["fetch", tmp_path / "copy"]):
            expect_unavailable(
                proxy, command, namespace, "p", *arguments, "--version", part.version
            )
        expect_unavailable(proxy, "ls", namespace, "--prefix", "q")
        expect_unavailable(proxy, "ls", namespace, "--start-after", "p")


# An archive cut at 1,536 ends after its first file, and at -1,536 before its empty last one.
@pytest.mark.parametrize("end_offset", [0, 1536, 100_000, -1536])
@pytest.mark.parametrize("keeps_length", [False, True])
def test_truncated_transfer_is_continued(node, namespace, part, tmp_path, end_offset, keeps_length):
    def run_truncating_proxy():
        is_pending = [True]

        def truncate_first_body(response):
            if is_pending and is_pending.pop():
                if keeps_length:
                    response.headers["Content-Length"] = str(len(response.body))
                response.body = response.body[:end_offset]

        return run_altering_proxy(node, alter_response=truncate_first_body)

    (part_info,) = create_client(node.url).list_parts(namespace)
    with run_truncating_proxy() as proxy:
        assert create_client(proxy.url).read_file(part_info, "b") == FILES["b"]
    with run_truncating_proxy() as proxy:
        assert create_client(proxy.url).read_part(part_info) == FILES
    with run_truncating_proxy() as proxy:
        assert run_deed("cat", namespace, "p", "b", "--node", proxy.url).stdout == FILES["b"]
    with run_truncating_proxy() as proxy:
        run_deed("fetch", namespace, "p", tmp_path / "copy", "--node", proxy.url)
    assert read_directory(tmp_path / "copy") == FILES


@pytest.mark.parametrize("corrupt_offset", [3, 6 << 20])
def test_corruption_in_the_middle_of_a_stream_is_corrupt(start_cluster, tmp_path, corrupt_offset):
    cluster = start_cluster(1, "--in-memory")
    (node,) = cluster.nodes
    content = os.urandom(7 << 20)
    node.publish("t", "p", FILES | {"large": content}).expect(200)
    objects = PoolObjects(cluster)
    key = max(
        objects.list_keys("blobs/"), key=lambda key: len(request_object(cluster.env, "GET", key))
    )
    objects.corrupt(key, corrupt_offset)

    client = create_client(node.url)
    part = client.resolve("t", "p")
    for read in (
        lambda: client.read_file(part, "large"),
        lambda: client.open_file(part, "large").read(),
        lambda: client.read_part(part),
        lambda: client.fetch(part, tmp_path / "copy"),
    ):
        with pytest.raises(deed.DeedError, match="^corrupt"):
            read()
    for command, argument in (("cat", "large"), ("fetch", tmp_path / "copy")):
        result = run_deed(command, "t", "p", argument, "--node", node.url, exit_code=1)
        assert result.stderr.startswith(b"deed: corrupt") and content.startswith(result.stdout)
    assert not (tmp_path / "copy").exists()
