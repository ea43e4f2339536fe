"""SDKs whose invocation ids or try numbers do not identify a try."""

import itertools
import time

import pytest
from gateway_client import IF_ABSENT, BucketClient, create_tries, get_error

# Forked processes of this SDK send the same invocation ids.
CPP_AGENT = {"User-Agent": "aws-sdk-cpp/1.11.833 ua/2.1 api/S3"}


@pytest.fixture
def client(cluster, namespace):
    return BucketClient(cluster, cluster.nodes[0], namespace)


@pytest.fixture
def tries():
    return [headers | CPP_AGENT for headers in create_tries()]


def test_first_tries_with_colliding_ids_all_take_effect(client, tries):
    signing_times_s = itertools.count(time.time() - 100)

    def send_first_try(method, key, body=b"", headers=None):
        return client.request(method, key, body, tries[0] | (headers or {}), next(signing_times_s))

    for index in range(3):
        content = b"%d" % index
        client.put("source", content)
        send_first_try("PUT", "copy", b"", {"x-amz-copy-source": f"{client.bucket}/source"}).expect(
            200
        )
        assert client.get("copy") == content
        send_first_try("DELETE", "source").expect(204)
        client.request("GET", "source").expect(404)
        for body in (b"equal", content):
            client.put("key", b"other")
            etag = send_first_try("PUT", "key", body).expect(200).headers["ETag"]
            response = client.request("GET", "key")
            assert (response.body, response.headers["ETag"]) == (body, etag)
    assert client.create_upload("key", tries[0]) != client.create_upload("key", tries[0])


def test_a_resent_first_try_executes_once(client, tries):
    start_time_s = time.time()
    # The second call collides with the first.
    for signing_time_s in (start_time_s - 10, start_time_s):
        client.put("key", b"earlier")
        for _ in range(2):
            client.request("DELETE", "key", b"", tries[0], signing_time_s).expect(204)
            client.request("GET", "key").expect(404)
        client.put("key", b"later")
        client.request("DELETE", "key", b"", tries[0], signing_time_s).expect(503)
        assert client.get("key") == b"later"


@pytest.mark.xfail(strict=True, reason="it equals the retry of a forked process's lost first try")
def test_a_retry_with_a_colliding_id_gets_the_first_answer_after_a_later_write(client, tries):
    etag = client.put("key", b"1", tries[0])
    client.put("key", b"later")
    assert client.put("key", b"1", tries[1]) == etag


def send_copy(client, headers, signing_time_s):
    source_header = {"x-amz-copy-source": f"{client.bucket}/source"}
    return client.request("PUT", "copy", b"", headers | source_header, signing_time_s)


@pytest.mark.parametrize("interval_s", [0, 1])
def test_the_refusal_of_a_colliding_call_is_not_repeated(client, tries, interval_s):
    start_time_s = time.time()
    assert get_error(send_copy(client, tries[0], start_time_s)) == "404 NoSuchKey"
    client.put("source", b"1")
    if interval_s == 0:  # This first try equals a resend, so only the retry is executed.
        send_copy(client, tries[0], start_time_s).expect(503)
        client.request("HEAD", "copy").expect(404)
        send_copy(client, tries[1], start_time_s).expect(200)
    else:
        send_copy(client, tries[0], start_time_s + interval_s).expect(200)
    assert client.get("copy") == b"1"


@pytest.mark.parametrize(("delayed_number", "refused_number"), [(1, 1), (2, 2), (2, 3)])
def test_a_delayed_try_does_not_execute_after_a_refusal(
    client, tries, delayed_number, refused_number
):
    start_time_s = time.time()

    def send_try(try_number):
        headers = tries[0] | {"amz-sdk-request": f"attempt={try_number}; max=5"}
        return send_copy(client, headers, start_time_s + try_number)

    assert get_error(send_try(refused_number)) == "404 NoSuchKey"
    client.put("source", b"source")
    client.put("copy", b"later")
    send_try(delayed_number).expect(503)
    assert client.get("copy") == b"later"


@pytest.mark.parametrize("method", ["PUT", "COPY", "DELETE"])
def test_a_retry_with_a_colliding_id_is_acknowledged_only_with_its_effect(client, tries, method):
    def send_try(headers):
        if method == "COPY":
            return client.copy(f"{client.bucket}/source", "key", headers).status
        return client.request(method, "key", b"1" if method == "PUT" else b"", headers).status

    client.put("source", b"1")
    client.put("key", b"earlier")
    status = send_try(tries[0])
    etag = client.request("HEAD", "key").headers.get("ETag")
    assert status in (200, 204) and send_try(tries[1]) == status
    assert client.request("HEAD", "key").headers.get("ETag") == etag
    # This may be a retry, or another call whose first try was lost.
    client.put("key", b"later")
    assert send_try(tries[1]) == 503
    assert client.get("key") == b"later"


@pytest.mark.parametrize("method", ["PUT", "COPY", "DELETE"])
def test_a_first_try_does_not_execute_after_its_retry_was_acknowledged(client, tries, method):
    def send_try(headers, signing_time_s):
        if method == "COPY":
            return send_copy(client, headers, signing_time_s).status
        body = b"1" if method == "PUT" else b""
        return client.request(method, "copy", body, headers, signing_time_s).status

    start_time_s = time.time()
    client.put("source", b"1")
    status = send_try(tries[0], start_time_s - 10)  # The call of another process.
    assert status in (200, 204) and send_try(tries[1], start_time_s) == status
    client.put("copy", b"later")
    assert send_try(tries[0], start_time_s - 1) == 503
    assert client.get("copy") == b"later"


def test_colliding_copies_of_a_missing_source_all_get_404(client, tries):
    start_time_s = time.time()
    for _ in range(2):
        assert get_error(send_copy(client, tries[0], start_time_s)) == "404 NoSuchKey"
    client.put("source", b"1")
    send_copy(client, tries[0], start_time_s + 1).expect(200)
    assert client.get("copy") == b"1"


def test_a_retry_is_executed_after_many_refusals_of_colliding_calls(client, tries):
    start_time_s = time.time()
    for age_s in range(12, 0, -1):
        assert get_error(send_copy(client, tries[0], start_time_s - age_s)) == "404 NoSuchKey"
    client.put("source", b"1")
    send_copy(client, tries[1], start_time_s).expect(200)
    assert client.get("copy") == b"1"


@pytest.mark.parametrize(("delayed_index", "refused_index"), [(0, 0), (0, 1), (1, 1)])
def test_a_delayed_try_does_not_execute_after_the_refusal_of_a_second_call(
    client, tries, delayed_index, refused_index
):
    start_time_s = time.time()
    send_copy(client, tries[0], start_time_s - 10).expect(404)  # The call of another process.
    for _ in range(2):
        assert get_error(send_copy(client, tries[refused_index], start_time_s)) == "404 NoSuchKey"
    client.put("source", b"source")
    client.put("copy", b"later")
    send_copy(client, tries[delayed_index], start_time_s).expect(503)
    assert client.get("copy") == b"later"


def test_a_delayed_crt_try_does_not_execute_after_a_refusal(client, tries):
    headers = tries[0] | {"User-Agent": "aws-sdk-cpp/1.11.833 CRTS3NativeClient/0.1.x"}
    start_time_s = time.time()
    send_copy(client, headers, start_time_s).expect(404)
    client.put("source", b"source")
    client.put("copy", b"later")
    send_copy(client, headers, start_time_s - 5).expect(503)
    assert client.get("copy") == b"later"


def test_a_conditional_retry_does_not_conflict_with_a_try_that_left_no_marker(client, tries):
    # Version 0.3 treated each SDK like this one.
    client.put("key", b"1", tries[0] | IF_ABSENT | {"User-Agent": "Botocore/1.40"})
    client.request("PUT", "key", b"1", tries[1] | IF_ABSENT).expect(503)
    client.put("key", b"later")
    client.request("PUT", "key", b"1", tries[1] | IF_ABSENT).expect(503)


def test_a_call_executes_once_if_version_0_3_has_stored_its_receipt(client, tries):
    client.put("key", b"1", tries[0] | {"User-Agent": "Botocore/1.40"})
    client.put("key", b"later")
    status = client.request("PUT", "key", b"1", tries[1]).status
    assert (status, client.get("key")) == (503, b"later")


def test_a_retry_of_other_content_is_another_call(client, tries):
    client.put("key", b"1", tries[0])
    client.put("key", b"2", tries[1])
    assert client.get("key") == b"2"


def test_a_first_try_does_not_execute_after_its_retry(client, tries):
    start_time_s = time.time()
    client.put("key", b"1", tries[1])
    client.put("key", b"later")
    assert client.request("PUT", "key", b"1", tries[0], start_time_s).status == 503
    assert client.get("key") == b"later"


def test_a_first_try_does_not_execute_after_its_retry_was_refused(client, tries):
    client.copy(f"{client.bucket}/source", "copy", tries[1]).expect(404)
    client.put("source", b"1")
    client.copy(f"{client.bucket}/source", "copy", tries[0]).expect(503)
    client.request("GET", "copy").expect(404)


@pytest.mark.xfail(strict=True, reason="it equals the delayed first try of the retried call")
def test_a_colliding_call_is_executed_after_a_retry_of_another_process(client, tries):
    start_time_s = time.time()
    client.request("PUT", "key", b"1", tries[1], start_time_s - 60).expect(200)
    client.put("key", b"later")
    assert client.request("PUT", "key", b"1", tries[0], start_time_s).status == 200
    assert client.get("key") == b"1"


def test_colliding_contenders_do_not_both_win(client, tries):
    client.put("lock", b"equal", tries[0] | IF_ABSENT)
    for headers in tries:
        assert client.request("PUT", "lock", b"equal", headers | IF_ABSENT).status == 503
        assert client.request("PUT", "lock", b"other", headers | IF_ABSENT).status == 412


@pytest.mark.parametrize("try_indexes", [(0, 1), (1, 0), (0, 0), (1, 1)])
@pytest.mark.parametrize("is_id_used", [False, True])
def test_a_conditional_call_executes_once(client, tries, try_indexes, is_id_used):
    start_time_s = time.time()
    first, second = (tries[index] for index in try_indexes)
    if_source = {"x-amz-copy-source-if-match": client.put("source", b"older")}

    def send_create(headers, signing_time_s):
        return client.request("PUT", "job", b"1", headers | IF_ABSENT, signing_time_s)

    if is_id_used:  # By the refused calls of another process.
        client.put("job", b"other")
        send_create(tries[0], start_time_s - 10).expect(412)
        client.request("DELETE", "job").expect(204)
    send_create(first, start_time_s).expect(200)
    client.request("DELETE", "job").expect(204)
    send_create(second, start_time_s).expect(503)
    client.request("GET", "job").expect(404)

    for headers in (first, second):
        send_copy(client, headers | if_source, start_time_s).expect(200)
    client.put("copy", b"newer")
    send_copy(client, second | if_source, start_time_s).expect(503)
    assert client.get("copy") == b"newer"


@pytest.mark.parametrize("condition", [IF_ABSENT, {"If-Match": '"other"'}])
def test_each_try_of_a_conditional_loser_gets_412(client, tries, condition):
    client.put("lock", b"winner")
    start_time_s = time.time()
    for index in (0, 0, 1, 1):
        client.request("PUT", "lock", b"loser", tries[index] | condition, start_time_s).expect(412)
    client.request("DELETE", "lock").expect(204)
    assert client.request("PUT", "lock", b"loser", tries[0] | condition, start_time_s).status != 200
    client.request("GET", "lock").expect(404)


def test_colliding_calls_take_a_released_lock_in_turn(client, tries):
    start_time_s = time.time()
    for age_s in (3, 2, 1):
        client.request("PUT", "lock", b"1", tries[0] | IF_ABSENT, start_time_s - age_s).expect(200)
        client.request("DELETE", "lock").expect(204)


@pytest.mark.parametrize("agent", [None, {"User-Agent": "Botocore/1.40"}, CPP_AGENT])
def test_a_call_id_in_the_metadata_makes_one_operation_of_all_tries(cluster, client, agent):
    def send_create(sender, call_id, body=b"1"):
        sdk_headers = create_tries()[0] | agent if agent else {}
        headers = sdk_headers | IF_ABSENT | {"x-amz-meta-deed-call-id": call_id}
        return sender.request("PUT", "commit", body, headers)

    other = BucketClient(cluster, cluster.nodes[1], client.bucket)
    etag = send_create(client, "first").expect(200).headers["ETag"]
    assert send_create(other, "first").expect(200).headers["ETag"] == etag
    assert "x-amz-meta-deed-call-id" not in client.request("HEAD", "commit").headers
    send_create(other, "second").expect(412)
    assert get_error(send_create(other, "first", b"2")) == "400 InvalidRequest"
    client.request("DELETE", "commit").expect(204)
    assert send_create(other, "first").expect(200).headers["ETag"] == etag
    client.request("GET", "commit").expect(404)
