"""The gateway's answers for deleted, renamed, exchanged and recreated buckets."""

import email.utils
import itertools
import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from gateway_client import IF_ABSENT, BucketClient, create_tries, find_texts, get_error
from harness import wait_until
from pool_objects import PoolObjects

RCLONE_DIGEST = "xMpCOKC5I4INzFCab3WEmw=="


@pytest.fixture
def bucket(cluster, namespace):
    return BucketClient(cluster, cluster.nodes[0], namespace.replace("_", "-"))


def delete_namespace(cluster, name, **fields):
    cluster.nodes[1].commit({"type": "delete_namespace", "namespace": name, **fields}).expect(200)


def transfer_namespace(cluster, kind, source, target):
    cluster.nodes[1].commit({"type": kind, "namespace": source, "to_namespace": target}).expect(200)


def start_upload(bucket, content=b"part"):
    """Returns the id and the ETags of an upload of the key "large"."""
    upload_id = bucket.create_upload("large")
    return upload_id, {1: bucket.put("large", content, partNumber=1, uploadId=upload_id)}


@pytest.mark.parametrize("is_renamed", [False, True])
def test_each_request_to_an_absent_bucket_gets_no_such_bucket(cluster, bucket, is_renamed):
    other = BucketClient(cluster, cluster.nodes[2], bucket.bucket + "-other")
    other.put("key")
    etag = bucket.put("key")
    upload_id, etags = start_upload(bucket)
    if is_renamed:
        transfer_namespace(cluster, "rename_namespace", bucket.bucket, bucket.bucket + "-new")
    else:
        delete_namespace(cluster, bucket.bucket)
    responses = [
        bucket.request("GET"),
        bucket.request("GET", list_type=2, prefix="k", delimiter="/"),
        bucket.request("GET", max_keys=0),
        bucket.request("GET", uploads=""),
        bucket.request("DELETE"),
        bucket.request("GET", "key"),
        bucket.request("PUT", "key"),
        bucket.request("PUT", "key", b"new", IF_ABSENT),
        bucket.request("PUT", "key", b"new", {"If-Match": etag}),
        bucket.request("DELETE", "key"),
        bucket.request("DELETE", "key", headers=create_tries()[1]),
        bucket.delete_keys(["key"]),
        bucket.copy(f"/{other.bucket}/key", "key"),
        other.copy(f"/{bucket.bucket}/key", "copy"),
        bucket.request("POST", "large", uploads=""),
        bucket.request("GET", "large", uploadId=upload_id),
        bucket.complete_upload("large", upload_id, etags),
        bucket.request("PUT", "large", b"part", partNumber=2, uploadId=upload_id),
        bucket.request("DELETE", "large", uploadId=upload_id),
    ]
    assert [get_error(response) for response in responses] == ["404 NoSuchBucket"] * len(responses)
    assert get_error(other.request("GET", "absent")) == "404 NoSuchKey"


def test_retries_of_committed_writes_keep_their_answers_after_a_deletion(cluster, bucket):
    upload_id, etags = start_upload(bucket)
    writes = [
        (create_tries(), lambda headers: bucket.request("PUT", "key", b"1", headers)),
        (create_tries(), lambda headers: bucket.request("DELETE", "key", headers=headers)),
        (
            create_tries(),
            lambda headers: bucket.complete_upload("large", upload_id, etags, headers),
        ),
    ]
    assert [write(tries[0]).status for tries, write in writes] == [200, 204, 200]
    delete_namespace(cluster, bucket.bucket)
    assert [write(tries[1]).status for tries, write in writes] == [200, 204, 200]


@pytest.mark.parametrize("is_created_again", [False, True])
def test_retried_start_of_an_upload_keeps_its_id_after_a_deletion(
    cluster, bucket, is_created_again
):
    first_try, second_try = create_tries()
    first = bucket.request("POST", "large", headers=first_try, uploads="").expect(200)
    delete_namespace(cluster, bucket.bucket)
    if is_created_again:
        bucket.request("PUT").expect(200)
    assert bucket.request("POST", "large", headers=second_try, uploads="").body == first.body
    other_request = second_try | {"x-amz-meta-a": "b"}
    response = bucket.request("POST", "large", headers=other_request, uploads="")
    assert get_error(response) == "400 InvalidRequest"


@pytest.mark.parametrize("has_condition", [False, True])
def test_refused_put_keeps_its_error_after_a_recreation(cluster, bucket, has_condition):
    etag = bucket.put("key")
    condition = {"If-Match": etag} if has_condition else {}
    first_try, second_try = (headers | condition for headers in create_tries())
    delete_namespace(cluster, bucket.bucket)
    assert get_error(bucket.request("PUT", "key", b"new", first_try)) == "404 NoSuchBucket"
    bucket.request("PUT").expect(200)
    assert get_error(bucket.request("PUT", "key", b"new", second_try)) == "404 NoSuchBucket"


def test_refused_put_keeps_its_error_after_a_deletion(cluster, bucket):
    condition = {"If-Match": bucket.put("other")}
    first_try, second_try = (headers | condition for headers in create_tries())
    assert get_error(bucket.request("PUT", "key", b"new", first_try)) == "404 NoSuchKey"
    delete_namespace(cluster, bucket.bucket)
    assert get_error(bucket.request("PUT", "key", b"new", second_try)) == "404 NoSuchKey"


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_refused_copy_and_part_keep_their_errors(cluster, bucket, is_deleted_first):
    target = BucketClient(cluster, cluster.nodes[2], bucket.bucket + "-other")
    bucket.put("key")
    upload_id, _ = start_upload(bucket)
    bucket.request("DELETE", "large", uploadId=upload_id).expect(204)

    def send_tries(headers):
        copy_headers = headers | {"x-amz-copy-source": f"/{bucket.bucket}/absent"}
        part = bucket.request("PUT", "large", b"part", headers, partNumber=1, uploadId=upload_id)
        return [get_error(part), get_error(target.request("PUT", "copy", headers=copy_headers))]

    first_try, second_try = create_tries()
    if is_deleted_first:
        delete_namespace(cluster, bucket.bucket)
        assert send_tries(first_try) == ["404 NoSuchBucket"] * 2
        bucket.request("PUT").expect(200)
        assert send_tries(second_try) == ["404 NoSuchBucket"] * 2
    else:
        assert send_tries(first_try) == ["404 NoSuchUpload", "404 NoSuchKey"]
        delete_namespace(cluster, bucket.bucket)
        assert send_tries(second_try) == ["404 NoSuchUpload", "404 NoSuchKey"]


def test_key_of_a_bucket_that_is_renamed_back_is_never_absent(cluster, bucket):
    bucket.put("key")
    names = [bucket.bucket, bucket.bucket + "-new"]

    def rename_bucket():
        for _ in range(50):
            transfer_namespace(cluster, "rename_namespace", *names)
            names.reverse()

    def read_key(renames):
        responses = []
        while not renames.done():
            responses.append(bucket.request("GET", "key"))
        return {get_error(response) for response in responses if response.status != 200}

    with ThreadPoolExecutor(5) as executor:
        renames = executor.submit(rename_bucket)
        assert set().union(*executor.map(read_key, [renames] * 4)) <= {"404 NoSuchBucket"}
        renames.result()


def test_create_bucket_does_not_take_the_name_of_a_renamed_table(cluster, bucket):
    bucket.put("key", b"1")
    transfer_namespace(cluster, "rename_namespace", bucket.bucket, bucket.bucket + "-new")
    assert get_error(bucket.request("PUT")) == "409 BucketAlreadyExists"
    transfer_namespace(cluster, "rename_namespace", bucket.bucket + "-new", bucket.bucket)
    bucket.request("PUT").expect(200)
    assert bucket.get("key") == b"1"


@pytest.mark.parametrize("is_created_by_gateway", [False, True])
def test_uploads_of_a_deleted_bucket_do_not_enter_its_successor(
    cluster, bucket, is_created_by_gateway
):
    for _ in range(2):
        upload_id, etags = start_upload(bucket)
        delete_namespace(cluster, bucket.bucket, permanent=True)
        if is_created_by_gateway:
            bucket.request("PUT").expect(200)
        else:
            cluster.nodes[1].commit({"type": "set_properties", "namespace": bucket.bucket}).expect(
                200
            )
        new_id, new_etags = start_upload(bucket, b"new")
        assert find_texts(bucket.request("GET", uploads=""), "Upload/UploadId") == [new_id]
        assert get_error(bucket.request("GET", "large", uploadId=upload_id)) == "404 NoSuchUpload"
        assert get_error(bucket.complete_upload("large", upload_id, etags)) == "404 NoSuchUpload"
        bucket.complete_upload("large", new_id, new_etags).expect(200)
        assert bucket.get("large") == b"new"


def test_erasure_ends_the_uploads_of_a_deleted_bucket(start_cluster):
    cluster = start_cluster(2, "--in-memory", "--gc-interval", "0.2")
    bucket = BucketClient(cluster, cluster.nodes[0], "events")
    secret = b"content-of-an-unfinished-upload"
    start_upload(bucket, secret)
    delete_namespace(cluster, "events", permanent=True)
    bucket.request("PUT").expect(200)
    upload_id, etags = start_upload(bucket, b"new")
    output = cluster.run_deed("gc", "erase", "--retention", "0", "--keep-uploads", "--json").stdout
    assert json.loads(output)["multipart_upload_count"] == 1
    objects = PoolObjects(cluster)
    assert [key for key in objects.list_keys() if secret in objects.read_if_present(key)] == []
    bucket.complete_upload("large", upload_id, etags).expect(200)


@pytest.mark.parametrize("deletes_bucket", [False, True])
def test_bucket_works_after_the_deletion_of_its_other_namespaces(cluster, bucket, deletes_bucket):
    for suffix in ["/s3-uploads", "/s3-writes", *[""] * deletes_bucket]:
        delete_namespace(cluster, bucket.bucket + suffix)
    if deletes_bucket:
        bucket.request("PUT").expect(200)
    else:
        first_try, second_try = create_tries()
        bucket.request("POST", "large", headers=first_try, uploads="").expect(503)
        bucket.create_upload("large", second_try)
        bucket.request("PUT", "key", b"1", IF_ABSENT).expect(503)
    bucket.put("key", b"2", {"If-Match": bucket.put("key", b"1", IF_ABSENT)})
    bucket.complete_upload("large", *start_upload(bucket)).expect(200)


def test_deleted_bucket_with_an_irregular_name_is_created_again(cluster, namespace):
    bucket = BucketClient(cluster, cluster.nodes[0], namespace)
    assert get_error(bucket.request("PUT")) == "400 InvalidBucketName"
    bucket.put("key")
    bucket.request("PUT").expect(200)
    delete_namespace(cluster, namespace)
    bucket.request("PUT").expect(200)
    bucket.put("key")


def test_created_bucket_is_a_source_and_a_target_of_transfers(cluster, bucket):
    bucket.put("key", b"1")
    staging, target = (
        BucketClient(cluster, cluster.nodes[0], bucket.bucket + suffix) for suffix in ("-a", "-b")
    )
    staging.request("PUT").expect(200)
    target.request("PUT").expect(200)
    transfer_namespace(cluster, "exchange_namespaces", bucket.bucket, staging.bucket)
    transfer_namespace(cluster, "rename_namespace", staging.bucket, target.bucket)
    assert (bucket.list_keys(), target.list_keys()) == ([], ["key"])


def test_exchange_advances_the_modification_time(cluster, bucket):
    previous = BucketClient(cluster, cluster.nodes[0], bucket.bucket + "-previous")
    previous.put("model", b"older")
    bucket.put("model", b"newer")
    old_date = bucket.request("GET", "model").expect(200).headers["Last-Modified"]
    old_listing = find_texts(bucket.request("GET"), "Contents/LastModified")
    wait_until(lambda: time.time() > email.utils.parsedate_to_datetime(old_date).timestamp() + 1.1)
    transfer_namespace(cluster, "exchange_namespaces", bucket.bucket, previous.bucket)

    response = bucket.request("GET", "model", headers={"If-Modified-Since": old_date}).expect(200)
    assert response.body == b"older"
    bucket.request("GET", "model", headers={"If-Unmodified-Since": old_date}).expect(412)
    new_listing = find_texts(bucket.request("GET"), "Contents/LastModified")
    assert new_listing > old_listing

    mutation = {"type": "set_properties", "namespace": bucket.bucket, "overwrite": True}
    cluster.nodes[1].commit(mutation).expect(200)
    other = BucketClient(cluster, cluster.nodes[2], bucket.bucket)
    assert find_texts(other.request("GET"), "Contents/LastModified") == new_listing
    new_date = response.headers["Last-Modified"]
    other.request("GET", "model", headers={"If-Modified-Since": new_date}).expect(304)


def test_retry_with_a_checksum_finds_the_receipt_without_one(bucket):
    first_try, second_try = create_tries()
    etag = bucket.put("key", b"", first_try)  # As version 0.4.0 has stored it.
    assert bucket.put("key", b"", second_try | {"x-amz-checksum-crc32": "AAAAAA=="}) == etag
    other_content = second_try | {"x-amz-checksum-crc32": "g9zvtw=="}
    assert get_error(bucket.request("PUT", "key", b"1", other_content)) == "400 InvalidRequest"


def test_create_bucket_ends_the_deletion_of_a_split_table(start_cluster):
    cluster = start_cluster(3, "--in-memory", "--split-load", "2")
    node = cluster.nodes[0]
    creation = {"type": "set_properties", "namespace": "events", "shard_key_delimiter": "/"}
    node.commit(creation).expect(200)
    indexes = itertools.count()

    def publish_and_check_split():
        node.publish("events", f"{next(indexes)}/part", {"f": b"1"}).expect(200)
        changes = node.request("GET", "/v1/fleet").json["placement_changes"]
        return any(change["kind"] == "split" for change in changes)

    wait_until(publish_and_check_split)
    delete_namespace(cluster, "events")
    bucket = BucketClient(cluster, node, "events")
    bucket.request("PUT").expect(200)
    bucket.request("HEAD").expect(200)
    bucket.put("key")


@pytest.mark.parametrize("replaced_metadata", [None, {}, {"x-amz-meta-md5chksum": RCLONE_DIGEST}])
def test_digest_for_rclone_applies_only_to_its_content(cluster, bucket, replaced_metadata):
    rclone = {"User-Agent": "rclone/v1.73"}
    bucket.put("key", b"1", {"Content-MD5": RCLONE_DIGEST} | rclone)
    if replaced_metadata is not None:
        headers = {"x-amz-copy-source": f"/{bucket.bucket}/key"} | rclone | replaced_metadata
        headers["x-amz-metadata-directive"] = "REPLACE"
        bucket.request("PUT", "key", headers=headers).expect(200)
    response = bucket.request("HEAD", "key", headers=rclone)
    assert response.headers["x-amz-meta-md5chksum"] == RCLONE_DIGEST
    assert "x-amz-meta-md5chksum" not in bucket.request("HEAD", "key").expect(200).headers
    node = cluster.nodes[0]
    clone = {"type": "clone", "namespace": bucket.bucket, "name": "key", "to_name": "changed"}
    node.commit(clone | {"upload_id": node.stage(bucket.bucket, {"data": b"2"})}).expect(200)
    response = bucket.request("GET", "changed", headers=rclone).expect(200)
    assert (response.body, response.headers.get("x-amz-meta-md5chksum")) == (b"2", None)


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_retried_copy_of_rclone_keeps_its_answer_and_its_digest(cluster, bucket, method):
    rclone = {"User-Agent": "rclone/v1.73"}
    target = BucketClient(cluster, cluster.nodes[2], bucket.bucket + "-other")
    bucket.put("source", b"1", {"Content-MD5": RCLONE_DIGEST} | rclone)
    copy = {"x-amz-copy-source": f"/{bucket.bucket}/source", "x-amz-meta-mtime": "1"}
    copy |= {"x-amz-metadata-directive": "REPLACE"} | rclone
    first_try, second_try = (headers | copy for headers in create_tries())
    first = target.request("PUT", "copy", headers=first_try).expect(200)
    assert bucket.request(method, "source").status in (200, 204)
    retry = target.request("PUT", "copy", headers=second_try).expect(200)
    assert find_texts(retry, "ETag") == find_texts(first, "ETag")
    headers = target.request("HEAD", "copy", headers=rclone).headers
    assert (headers["x-amz-meta-md5chksum"], headers["x-amz-meta-mtime"]) == (RCLONE_DIGEST, "1")


def test_copy_of_an_rclone_object_has_the_digest_header_that_its_client_has_set(bucket):
    bucket.put("source", b"1", {"Content-MD5": RCLONE_DIGEST, "User-Agent": "rclone/v1.73"})
    copy = {"x-amz-copy-source": f"/{bucket.bucket}/source", "x-amz-metadata-directive": "REPLACE"}
    copy["x-amz-meta-md5chksum"] = RCLONE_DIGEST
    bucket.request("PUT", "copy", headers=copy).expect(200)
    assert bucket.request("HEAD", "copy").headers["x-amz-meta-md5chksum"] == RCLONE_DIGEST


@pytest.mark.parametrize("agent", ["Botocore/1.40", "aws-sdk-cpp/1.11.833"])
def test_refused_delete_spares_the_successor_of_its_bucket(cluster, bucket, agent):
    first_try, second_try = (headers | {"User-Agent": agent} for headers in create_tries())
    delete_namespace(cluster, bucket.bucket)
    assert get_error(bucket.request("DELETE", "key", headers=first_try)) == "404 NoSuchBucket"
    assert bucket.request("DELETE", "key", headers=first_try).status in (204, 404)
    assert bucket.request("DELETE", "key", headers=second_try).status in (204, 404)
    bucket.request("PUT").expect(200)
    bucket.put("key", b"new")
    response = bucket.request("DELETE", "key", headers=second_try)
    # An id that may collide gets no earlier answer.
    assert response.status == (404 if agent.startswith("Botocore") else 503)
    assert bucket.get("key") == b"new"


def test_delete_beside_a_rename_is_executed_or_refused(start_cluster):
    cluster = start_cluster(2, "--in-memory", "--latency", "s3")
    bucket = BucketClient(cluster, cluster.nodes[0], "events")
    keys = [f"key-{index:03}" for index in range(400)]
    puts = [{"type": "put", "namespace": "events", "name": key, "empty": True} for key in keys]
    cluster.nodes[0].commit(*puts).expect(200)
    statuses = {}

    def delete_key(key):
        statuses[key] = bucket.request("DELETE", key).status

    with ThreadPoolExecutor(8) as executor:
        results = executor.map(delete_key, keys)
        wait_until(lambda: statuses)
        transfer_namespace(cluster, "rename_namespace", "events", "renamed")
        list(results)
    assert set(statuses.values()) <= {204, 404}
    assert cluster.nodes[0].list_names("renamed") == [key for key in keys if statuses[key] == 404]


@pytest.mark.parametrize("try_numbers", [(1, 2, 3), (1, 1)])
def test_colliding_delete_is_not_acknowledged_in_a_renamed_bucket(cluster, bucket, try_numbers):
    bucket.put("key")
    rename = {"type": "rename_namespace", "namespace": bucket.bucket}
    cluster.nodes[0].commit(rename | {"to_namespace": f"{bucket.bucket}-new"}).expect(200)
    headers = {"amz-sdk-invocation-id": str(uuid.uuid4()), "User-Agent": "aws-sdk-cpp/1.11"}
    for number in try_numbers:
        headers["amz-sdk-request"] = f"attempt={number}; max=3"
        assert get_error(bucket.request("DELETE", "key", headers=headers)) == "404 NoSuchBucket"
