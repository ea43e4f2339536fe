"""Requests that repeat an earlier one, on another node, without proof in an invocation id."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from gateway_client import IF_ABSENT, MIB, BucketClient, create_tries, find_texts, get_error
from harness import create_operation_id

UNAVAILABLE = "503 ServiceUnavailable"


@pytest.fixture
def clients(cluster, namespace):
    return [BucketClient(cluster, node, namespace) for node in cluster.nodes]


@pytest.mark.parametrize("size", [0, 10, 5 * MIB])
def test_a_create_that_may_be_a_retry_is_503(clients, size):
    body, headers = os.urandom(size), IF_ABSENT | {"x-amz-meta-a": "1"}
    etag = clients[0].put("key", body, headers)
    for client in clients:
        assert get_error(client.request("PUT", "key", body, headers)) == UNAVAILABLE
    clients[1].request("PUT", "key", body + b"x", headers).expect(412)
    clients[1].request("PUT", "key", body, headers | {"x-amz-meta-a": "2"}).expect(412)
    clients[1].request("PUT", "key", body, headers | create_tries()[0]).expect(412)
    assert clients[2].request("HEAD", "key").headers["ETag"] == etag


@pytest.mark.parametrize("is_create", [True, False])
@pytest.mark.parametrize("is_copy", [True, False])
def test_a_retry_is_503_after_others_replaced_its_object(clients, namespace, is_create, is_copy):
    clients[0].put("source", b"own")
    condition = IF_ABSENT if is_create else {"If-Match": clients[0].put("key", b"old")}

    def write_object(client):
        if is_copy:
            return client.copy(f"{namespace}/source", "key", condition)
        return client.request("PUT", "key", b"own", condition)

    write_object(clients[0]).expect(200)
    clients[1].put("key", b"later")
    clients[1].request("DELETE", "source").expect(204)
    assert get_error(write_object(clients[2])) == UNAVAILABLE
    assert clients[2].get("key") == b"later"


def test_a_write_whose_condition_holds_is_executed_again(clients):
    for client in clients:
        condition = {"If-Match": client.put("lock", b"holder", IF_ABSENT)}
        client.put("lock", b"renewed", condition)
        client.request("DELETE", "lock").expect(204)
    assert get_error(clients[0].request("PUT", "lock", b"renewed", condition)) == UNAVAILABLE
    clients[0].request("PUT", "lock", b"other", condition).expect(404)


def test_only_a_recent_write_without_an_invocation_id_is_ambiguous(cluster, clients, namespace):
    for key, age_s in {"old": 86_401, "late": 3601}.items():
        old_id = {"Idempotency-Key": create_operation_id(int(time.time() - age_s) * 1000)}
        cluster.nodes[0].publish(namespace, key, {"data": b"1"}, old_id).expect(200)
    clients[0].put("identified", b"1", IF_ABSENT | create_tries()[0])
    clients[0].put("recent", b"1")
    for key, expected_status in {"old": 412, "late": 503, "identified": 412, "recent": 503}.items():
        clients[1].request("PUT", key, b"1", IF_ABSENT).expect(expected_status)
        clients[1].copy(
            f"{namespace}/recent", key, IF_ABSENT | {"x-amz-metadata-directive": "REPLACE"}
        ).expect(expected_status)


def test_racing_creates_with_equal_content_have_one_winner(clients):
    def create_object(client):
        return client.request("PUT", "key", b"1", IF_ABSENT).status

    with ThreadPoolExecutor(6) as executor:
        assert sorted(executor.map(create_object, clients * 2)) == [200] + [503] * 5


def test_a_resent_part_keeps_its_etag_unless_its_content_differs(clients):
    upload_id = clients[0].create_upload("key")

    def upload_part(client, body):
        return {1: client.put("key", body, partNumber=1, uploadId=upload_id)}

    replaced, etags = upload_part(clients[0], b"old"), upload_part(clients[0], b"new")
    assert upload_part(clients[1], b"new") == etags
    assert get_error(clients[2].complete_upload("key", upload_id, replaced)) == "400 InvalidPart"
    clients[2].complete_upload("key", upload_id, etags).expect(200)
    assert clients[2].get("key") == b"new"


@pytest.mark.parametrize("has_invocation_ids", [True, False])
def test_a_repeated_completion_gets_the_first_answer(clients, has_invocation_ids):
    upload_id, other_id = (clients[0].create_upload("key") for _ in range(2))
    etags = {1: clients[0].put("key", b"1", partNumber=1, uploadId=upload_id)}
    clients[0].put("key", b"1", partNumber=1, uploadId=other_id)

    def complete_upload(client, completed_id=upload_id, parts=etags, extra_headers=None):
        headers = IF_ABSENT | (create_tries()[0] if has_invocation_ids else {})
        return client.complete_upload("key", completed_id, parts, headers | (extra_headers or {}))

    with ThreadPoolExecutor() as executor:
        (body,) = {response.expect(200).body for response in executor.map(complete_upload, clients)}
    # Without an invocation id, an upload of equal parts may be a repetition of the whole write.
    complete_upload(clients[1], other_id).expect(412 if has_invocation_ids else 503)
    clients[1].put("key", b"later")
    assert complete_upload(clients[2]).expect(200).body == body
    assert clients[2].get("key") == b"later"

    clients[1].request("DELETE", "key", uploadId=other_id).expect(204)
    for response in (
        complete_upload(clients[2], other_id),
        complete_upload(clients[2], parts={2: etags[1]}),
        complete_upload(clients[2], extra_headers={"x-amz-checksum-crc32": "AAAAAA=="}),
    ):
        assert get_error(response) == "404 NoSuchUpload"


@pytest.mark.parametrize("change", ["DELETE", "PUT"])
@pytest.mark.parametrize("is_conditional", [True, False])
def test_a_retried_part_copy_ignores_a_change_of_its_source(
    clients, namespace, change, is_conditional
):
    source_etag = clients[0].put("source", b"first")
    headers = {"x-amz-copy-source": f"{namespace}/source"}
    headers |= {"x-amz-copy-source-if-match": source_etag} if is_conditional else {}
    upload_id = clients[0].create_upload("key")

    def copy_part(client, try_headers):
        response = client.request(
            "PUT", "key", b"", headers | try_headers, partNumber=1, uploadId=upload_id
        )
        return find_texts(response.expect(200), "ETag")[0]

    first_try, retry = create_tries()
    etag = copy_part(clients[0], first_try)
    assert clients[0].request(change, "source").status < 300
    assert copy_part(clients[1], retry) == etag
    clients[2].complete_upload("key", upload_id, {1: etag}).expect(200)
    assert clients[2].get("key") == b"first"


def test_a_delayed_part_copy_has_no_effect_after_its_retry_was_refused(clients, namespace):
    headers = {"x-amz-copy-source": f"{namespace}/source"}
    upload_id = clients[0].create_upload("key")
    query = {"partNumber": 1, "uploadId": upload_id}
    first_try, retry = create_tries()
    clients[1].request("PUT", "key", b"", headers | retry, **query).expect(404)
    clients[0].put("source", b"1")
    clients[0].request("PUT", "key", b"", headers | first_try, **query).expect(503)
    assert find_texts(clients[2].request("GET", "key", uploadId=upload_id), "Part") == []
