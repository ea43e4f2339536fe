"""SDK retries that come after the receipt of their first try was dropped."""

import os
import time

import pytest
from gateway_client import IF_ABSENT, BucketClient, create_tries, find_texts, get_error
from harness import wait_until


class BackdatedClient(BucketClient):
    """Signs each request one second after the last, from 14 minutes ago, as an SDK's first try.

    The horizon never passes the newest receipt, so it stays behind these requests, and more than
    10 minutes behind a retry with the true time.
    """

    def __init__(self, cluster, node, bucket):
        super().__init__(cluster, node, bucket)
        self.time_s = int(time.time()) - 14 * 60

    def request(self, method, key="", body=b"", headers=None, **query):
        self.time_s += 1
        headers = create_tries()[0] | (headers or {})
        return super().request(method, key, body, headers, self.time_s, **query)

    def wait_until_receipts_are_dropped(self):
        """Waits for the receipt of a later probe, since late receipts outlast the horizon."""

        def is_below_horizon(headers, time_s):
            response = BucketClient.request(self, "DELETE", "probe", b"", headers, time_s)
            return b"below_horizon" in response.body

        self.time_s += 1
        probe = (create_tries()[0], self.time_s)
        if is_below_horizon(*probe):  # The receipt of a request with the true time has expired.
            probe = (create_tries()[0], int(time.time()) + 2)
        wait_until(lambda: is_below_horizon(*probe))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, "--receipt-retention", "2")


@pytest.mark.parametrize("operation", ["put", "conditional_put", "copy", "completion"])
def test_the_live_object_answers_a_late_retry_on_another_node(cluster, operation):
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    late = BucketClient(cluster, cluster.nodes[1], "bucket")
    early.put("source", b"1")
    upload_id = early.create_upload("key")
    etags = {1: early.put("key", b"1", partNumber=1, uploadId=upload_id)}
    write = {
        "put": lambda client, headers: client.request("PUT", "key", b"1", headers),
        "conditional_put": lambda client, headers: client.request(
            "PUT", "key", b"1", headers | IF_ABSENT
        ),
        "copy": lambda client, headers: client.copy("bucket/source", "key", headers),
        "completion": lambda client, headers: client.complete_upload(
            "key", upload_id, etags, headers
        ),
    }[operation]
    first_try, retry = create_tries()
    write(early, first_try).expect(200)
    etag = early.request("HEAD", "key").headers["ETag"]
    early.request("DELETE", "source").expect(204)
    early.wait_until_receipts_are_dropped()

    response = write(late, retry).expect(200)
    assert (response.headers["ETag"] or find_texts(response, "ETag")[0]) == etag
    assert late.request("HEAD", "key").headers["ETag"] == etag


def test_a_retry_that_a_live_object_answers_stops_its_delayed_first_try(cluster):
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    late = BucketClient(cluster, cluster.nodes[1], "bucket")
    first_try, retry = (
        headers | {"User-Agent": "aws-sdk-cpp/1.11.833"} for headers in create_tries()[:2]
    )
    early.put("key", b"1", first_try)  # The call of another process with the same id.
    early.wait_until_receipts_are_dropped()
    first_try_time_s = time.time() - 1
    late.put("key", b"1", retry)
    late.put("key", b"later")
    late.request("PUT", "key", b"1", first_try, first_try_time_s).expect(503)
    assert late.get("key") == b"later"


@pytest.mark.parametrize(
    ("answered_index", "late_index"), [(1, 0), (0, 0), (0, 1)], ids=["delayed", "resend", "retry"]
)
def test_a_call_executes_once_if_the_receipt_of_another_expires(
    start_cluster, answered_index, late_index
):
    cluster = start_cluster(1, "--receipt-retention", "8")
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    late = BucketClient(cluster, cluster.nodes[0], "bucket")
    tries = [headers | {"User-Agent": "aws-sdk-cpp/1.11.833"} for headers in create_tries()[:2]]
    early.put("key", b"1", tries[0])  # The call of another process with the same id.
    time_s = int(time.time()) + 14 * 60  # The horizon stays over 10 minutes behind this.
    late.request("PUT", "key", b"1", tries[answered_index], time_s).expect(200)
    late.put("key", b"later")
    early.wait_until_receipts_are_dropped()
    late.request("PUT", "key", b"1", tries[late_index], time_s).expect(503)
    assert late.get("key") == b"later"
    # A third call. After an acknowledged retry, it equals that retry's delayed first try.
    status, content = (200, b"1") if answered_index == 0 else (503, b"later")
    late.request("PUT", "key", b"1", tries[0], time_s + 1).expect(status)
    assert late.get("key") == content


@pytest.mark.parametrize(("answered_index", "late_index"), [(0, 0), (0, 1), (1, 0), (1, 1)])
def test_a_copy_executes_once_if_the_refusal_of_another_expires(
    start_cluster, answered_index, late_index
):
    cluster = start_cluster(1, "--receipt-retention", "8")
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    late = BucketClient(cluster, cluster.nodes[0], "bucket")
    copy_headers = {"User-Agent": "aws-sdk-cpp/1.11.833", "x-amz-copy-source": "bucket/source"}
    tries = [headers | copy_headers for headers in create_tries()]
    early.request("PUT", "key", b"", tries[0]).expect(404)  # The call of another process.
    late.put("source", b"1")
    time_s = int(time.time()) + 14 * 60
    late.request("PUT", "key", b"", tries[answered_index], time_s).expect(200)
    late.put("key", b"later")
    early.wait_until_receipts_are_dropped()
    late.request("PUT", "key", b"", tries[late_index], time_s).expect(503)
    assert late.get("key") == b"later"


def test_a_retry_is_executed_long_after_a_colliding_retry_with_other_content(cluster):
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    late = BucketClient(cluster, cluster.nodes[0], "bucket")
    retry = create_tries()[1] | {"User-Agent": "aws-sdk-cpp/1.11.833"}
    early.put("key", b"1", retry)  # The call of another process with the same id.
    early.wait_until_receipts_are_dropped()
    late.put("key", b"2", retry)
    assert late.get("key") == b"2"


@pytest.mark.xfail(strict=True, reason="it equals a late retry of the earlier call")
def test_a_retry_is_executed_long_after_an_identical_colliding_retry(cluster):
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    late = BucketClient(cluster, cluster.nodes[0], "bucket")
    retry = create_tries()[1] | {"User-Agent": "aws-sdk-cpp/1.11.833"}
    early.put("key", b"1", retry)  # The call of another process with the same id.
    early.request("DELETE", "key").expect(204)
    early.wait_until_receipts_are_dropped()
    late.put("key", b"1", retry)
    assert late.get("key") == b"1"


def test_a_late_retry_with_other_content_changes_nothing(cluster):
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    late = BucketClient(cluster, cluster.nodes[1], "bucket")
    first_try, retry = create_tries()
    early.put("key", b"1", first_try)
    early.wait_until_receipts_are_dropped()
    assert get_error(late.request("PUT", "key", b"2", retry)) == "503 ServiceUnavailable"
    assert late.get("key") == b"1"


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_a_call_that_retries_for_long_spares_a_later_write(cluster, method):
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    first_try, retry = create_tries()
    for headers in (first_try, retry):  # The client gets neither answer.
        early.request(method, "key", headers=headers)
    early.put("key", b"later")
    early.wait_until_receipts_are_dropped()

    late = BucketClient(cluster, cluster.nodes[0], "bucket")
    assert get_error(late.request(method, "key", headers=retry)) == "503 ServiceUnavailable"
    assert late.get("key") == b"later"


@pytest.mark.parametrize(("method", "status"), [("PUT", 200), ("DELETE", 204)])
def test_a_client_with_a_slow_clock_gets_its_first_answer(start_cluster, method, status):
    cluster = start_cluster(1, "--receipt-retention", "10")
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    late = BucketClient(cluster, cluster.nodes[0], "bucket")
    early.put("key", b"old")
    early.wait_until_receipts_are_dropped()  # The node has served long enough to expire others.
    first_try, retry = create_tries()
    early.request(method, "key", headers=first_try).expect(status)
    first_try_time_s = early.time_s
    early.put("key", b"later")
    wait_until(
        lambda: (
            b"below_horizon"
            in late.request("DELETE", "probe", b"", create_tries()[0], first_try_time_s).body
        )
    )
    late.request(method, "key", headers=retry).expect(status)
    assert late.get("key") == b"later"


def test_a_late_retry_of_an_unresolved_try_spares_a_later_write(cluster):
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    early.put("key", b"old")
    first_try, retry = create_tries()
    cluster.set_faults(error_after_apply=1, read_error=1)
    early.request("DELETE", "key", headers=first_try).expect(503)
    cluster.set_faults()
    early.put("key", b"later")
    early.wait_until_receipts_are_dropped()

    late = BucketClient(cluster, cluster.nodes[0], "bucket")
    assert get_error(late.request("DELETE", "key", headers=retry)) == "503 ServiceUnavailable"
    assert late.get("key") == b"later"


def test_a_colliding_retry_is_remembered_although_its_upload_fails(cluster):
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    late = BucketClient(cluster, cluster.nodes[1], "bucket")
    first_try, retry = (
        headers | {"User-Agent": "aws-sdk-cpp/1.11.833"} for headers in create_tries()
    )
    content = os.urandom(3 << 20)
    early.put("key", content, first_try)
    cluster.set_faults(error_before_apply=1, read_error=1)
    late.request("PUT", "key", content, retry, early.time_s).expect(503)
    cluster.set_faults()
    late.put("key", b"later")
    early.wait_until_receipts_are_dropped()
    late.request("PUT", "key", content, retry, time.time() + 14 * 60).expect(503)
    assert late.get("key") == b"later"


@pytest.mark.parametrize("user_agent", ["aws-sdk-cpp/1.11.833", "Botocore/1.40"])
def test_a_retry_is_remembered_although_its_body_is_not_staged(cluster, user_agent):
    early = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    late = BucketClient(cluster, cluster.nodes[1], "bucket")
    first_try, retry = (headers | {"User-Agent": user_agent} for headers in create_tries())
    early.put("key", b"1", first_try)
    damaged_retry = retry | {"x-amz-checksum-crc32": "AAAAAA=="}
    late.request("PUT", "key", b"1", damaged_retry, early.time_s).expect(400)
    late.put("key", b"later")
    early.wait_until_receipts_are_dropped()
    late.request("PUT", "key", b"1", retry, time.time() + 14 * 60).expect(503)
    assert late.get("key") == b"later"


def test_a_crt_client_writes_although_recent_receipts_are_dropped(cluster):
    client = BackdatedClient(cluster, cluster.nodes[0], "bucket")
    client.put("key", b"1")
    client.wait_until_receipts_are_dropped()
    client.time_s += 60
    client.put("key", b"2", {"User-Agent": "aws-cli/2.36.47 CRTS3NativeClient/0.1.x"})
    assert client.get("key") == b"2"
