"""The S3 gateway, request by request. tests/engines has the real clients."""

import base64
import hashlib
import os
import re
import subprocess
import time
import urllib.parse
import uuid
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from gateway_client import IF_ABSENT, MIB, BucketClient, create_tries, find_texts, get_error
from harness import create_environment, run_deed, send_request, wait_until


@pytest.fixture
def clients(cluster, namespace):
    return [BucketClient(cluster, node, namespace) for node in cluster.nodes]


@pytest.mark.parametrize("size", [0, 1, 4 * MIB, 4 * MIB + 1, 20 * MIB + 3])
def test_object_round_trip(cluster, namespace, clients, size):
    key, body = "a dir/../é+%&.bin", os.urandom(size)
    metadata = {"Content-Type": "text/csv", "x-amz-meta-origin": "test"}
    etag = clients[0].put(key, body, metadata)
    response = clients[1].request("GET", key).expect(200)
    assert response.body == body
    for headers in (response.headers, clients[2].request("HEAD", key).expect(200).headers):
        assert (headers["ETag"], headers["Content-Length"]) == (etag, str(size))
        assert {name: headers[name] for name in metadata} == metadata
    assert cluster.nodes[2].read_part(namespace, key) == {"data": body}


def test_ranges_and_read_conditions(clients):
    body = os.urandom(5 * MIB)
    etag = clients[0].put("key", body)
    for header, expected in [("1-9", body[1:10]), ("-7", body[-7:]), (f"{MIB}-", body[MIB:])]:
        response = clients[1].request("GET", "key", headers={"Range": f"bytes={header}"})
        assert response.expect(206).body == expected
    clients[1].request("GET", "key", headers={"Range": f"bytes={5 * MIB}-"}).expect(416)
    clients[1].request("GET", "key", headers={"If-None-Match": etag}).expect(304)
    clients[1].request("GET", "key", headers={"If-Match": '"other"'}).expect(412)
    assert get_error(clients[1].request("GET", "missing")) == "404 NoSuchKey"


def test_etag_changes_with_every_version_and_is_no_md5(cluster, namespace, clients):
    other_bucket = BucketClient(cluster, cluster.nodes[0], namespace + "-other")
    etags = [client.put("key", b"same") for client in [*clients, other_bucket]]
    assert len(set(etags)) == 4
    assert not any(re.match(r'"[0-9a-f]{32}', etag) for etag in etags)


def test_conditional_puts(clients):
    first = clients[0].put("key", b"1", IF_ABSENT)
    assert get_error(clients[1].request("PUT", "key", b"2", IF_ABSENT)) == "412 PreconditionFailed"
    clients[1].put("key", b"3", {"If-Match": first})
    for etag in (first, '"other"', '""'):
        clients[2].request("PUT", "key", b"4", {"If-Match": etag}).expect(412)
    clients[2].request("PUT", "missing", b"5", {"If-Match": first}).expect(404)
    assert (clients[0].get("key"), clients[0].list_keys()) == (b"3", ["key"])


def test_a_body_that_fails_its_checksum_commits_nothing(clients):
    for size in (10, 6 * MIB):
        headers = {"Content-MD5": "A" * 22 + "=="}
        assert get_error(clients[0].request("PUT", "key", bytes(size), headers)) == "400 BadDigest"
    assert clients[0].list_keys() == []


@pytest.mark.parametrize(
    "header", ["write-offset-bytes", "server-side-encryption", "object-lock-mode", "tagging"]
)
def test_a_header_that_would_be_ignored_is_rejected(clients, header):
    clients[0].put("key", b"kept")
    response = clients[0].request("PUT", "key", b"more", {f"x-amz-{header}": "4"})
    assert (get_error(response), clients[0].get("key")) == ("501 NotImplemented", b"kept")


def test_copies(cluster, namespace, clients):
    source = f"{namespace}/source"
    source_etag = clients[0].put("source", b"new", {"Content-Type": "a/b"})
    old_etag = clients[0].put("target", b"old")
    for headers in (IF_ABSENT, {"If-Match": source_etag}, {"x-amz-copy-source-if-match": old_etag}):
        clients[1].copy(source, "target", headers).expect(412)
    conditions = {"If-Match": old_etag, "x-amz-copy-source-if-match": source_etag}
    (etag,) = find_texts(clients[1].copy(source, "target", conditions).expect(200), "ETag")
    response = clients[2].request("GET", "target")
    assert (response.body, response.headers["ETag"]) == (b"new", etag)
    assert response.headers["Content-Type"] == "a/b"
    replacement = {"x-amz-metadata-directive": "REPLACE", "Content-Type": "c/d"}
    clients[1].copy(source, "source", replacement).expect(200)
    other_bucket = BucketClient(cluster, cluster.nodes[2], namespace + "-other")
    other_bucket.copy(source, "copy").expect(200)
    assert other_bucket.request("HEAD", "copy").headers["Content-Type"] == "c/d"
    assert get_error(clients[1].copy(f"{namespace}/missing", "target")) == "404 NoSuchKey"


def test_deletes_ignore_missing_keys(clients):
    for key in ("a", "b<", "c"):
        clients[0].put(key)
    response = clients[1].delete_keys(["a", "missing", "b<", "a"]).expect(200)
    assert find_texts(response, "Deleted/Key") == ["a", "missing", "b<", "a"]
    clients[2].request("DELETE", "missing").expect(204)
    assert clients[2].list_keys() == ["c"]


@pytest.mark.parametrize("list_type", [1, 2])
def test_listing_pages_with_a_delimiter(clients, list_type):
    for key in ("p/a", "p/b/1", "p/b/2", "p/c", "p/d/", "q"):
        clients[0].put(key)
    position_name, element = {
        1: ("marker", "NextMarker"),
        2: ("continuation_token", "NextContinuationToken"),
    }[list_type]
    query, pages = {"prefix": "p/", "delimiter": "/", "max_keys": 2, "list_type": list_type}, []
    for _ in range(2):
        page = clients[1].request("GET", **query).expect(200)
        pages.append(find_texts(page, "Contents/Key") + find_texts(page, "CommonPrefixes/Prefix"))
        query[position_name] = "".join(find_texts(page, element))
    assert pages == [["p/a", "p/b/"], ["p/c", "p/d/"]]
    assert find_texts(page, "IsTruncated") == ["false"]


def test_buckets(cluster):
    client = BucketClient(cluster, cluster.nodes[0], f"bucket-{uuid.uuid4().hex}")
    client.request("PUT").expect(200)
    client.create_upload("key")
    service = BucketClient(cluster, cluster.nodes[1], "")
    names = find_texts(service.request("GET").expect(200), "Buckets/Bucket/Name")
    assert [name for name in names if name.startswith(client.bucket)] == [client.bucket]
    client.request("DELETE").expect(204)
    client.put("key")
    assert get_error(client.request("DELETE")) == "409 BucketNotEmpty"
    too_long = BucketClient(cluster, cluster.nodes[0], "b" * 250)
    assert get_error(too_long.request("PUT", "key")) == "400 InvalidBucketName"


def test_a_deleted_namespace_is_no_bucket_until_create_bucket(cluster):
    client = BucketClient(cluster, cluster.nodes[0], f"bucket-{uuid.uuid4().hex}")
    client.request("HEAD").expect(200)
    client.put("key")
    cluster.run_deed("delete-namespace", client.bucket)
    client.request("HEAD").expect(404)
    assert get_error(client.request("GET", location="")) == "404 NoSuchBucket"
    client.request("PUT").expect(200)
    client.request("HEAD").expect(200)
    client.put("key")


def test_native_parts(cluster, namespace, clients):
    node = cluster.nodes[0]
    attributes = {"content-type": "a/b", "etag": "x", "x-amz-meta-a": "line\nbreak"}
    put = {"type": "put", "namespace": namespace, "name": "one", "attributes": attributes}
    node.commit(put | {"upload_id": node.stage(namespace, {"any": b"1"})}).expect(200)
    assert node.resolve(namespace, "one").json["attributes"] == attributes
    response = clients[1].request("GET", "one").expect(200)
    assert (response.body, response.headers["Content-Type"]) == (b"1", "a/b")
    assert response.headers.get_all("ETag") != ["x"] and "x-amz-meta-a" not in response.headers
    node.publish(namespace, "two", {"a": b"1", "b": b"2"}).expect(200)
    assert get_error(clients[1].request("GET", "two")) == "400 InvalidRequest"


def test_multipart_validation_listing_and_abort(cluster, namespace, clients):
    uploads = sorted((key, clients[0].create_upload(key)) for key in ("a", "a", "a b"))
    listed, markers = [], {}
    for _ in uploads:
        page = clients[1].request("GET", uploads="", max_uploads=1, **markers).expect(200)
        listed += zip(
            find_texts(page, "Upload/Key"), find_texts(page, "Upload/UploadId"), strict=True
        )
        markers = {"key_marker": listed[-1][0], "upload_id_marker": listed[-1][1]}
    assert (listed, find_texts(page, "IsTruncated")) == (uploads, ["false"])

    key, upload_id = uploads[0]
    etags = {n: clients[1].put(key, b"x", partNumber=n, uploadId=upload_id) for n in (1, 2)}
    response = clients[2].request("GET", key, uploadId=upload_id)
    assert find_texts(response, "Part/ETag") == list(etags.values())
    assert get_error(clients[2].complete_upload(key, upload_id, etags)) == "400 EntityTooSmall"
    assert get_error(clients[2].complete_upload(key, upload_id, {1: etags[2]})) == "400 InvalidPart"
    assert get_error(clients[2].complete_upload("b", upload_id, etags)) == "404 NoSuchUpload"
    assert clients[2].list_keys() == []

    for upload in uploads:
        clients[2].request("DELETE", upload[0], uploadId=upload[1]).expect(204)
    for method, query in (("PUT", {"partNumber": 3}), ("GET", {}), ("DELETE", {})):
        response = clients[0].request(method, key, uploadId=upload_id, **query)
        assert get_error(response) == "404 NoSuchUpload"
    assert cluster.nodes[0].list_names(f"{namespace}/s3-uploads") == []


def test_multipart_survives_a_crash_and_neither_completion_nor_copy_moves_bytes(start_cluster):
    cluster = start_cluster(2)
    first, second = (BucketClient(cluster, node, "bucket") for node in cluster.nodes)
    bodies = {1: os.urandom(5 * MIB + 1), 2: b"unused", 4: os.urandom(17 * MIB), 7: b"end"}
    upload_id = first.create_upload("key", {"Content-Type": "a/b"})
    etags = {
        n: first.put("key", body, partNumber=n, uploadId=upload_id) for n, body in bodies.items()
    }
    del etags[2], bodies[2]
    cluster.nodes[0].kill()

    uploaded_bytes = cluster.get_store_statistics()["uploaded_bytes"]
    old_etag = second.put("key", b"old")
    second.complete_upload("key", upload_id, etags, IF_ABSENT).expect(412)
    second.complete_upload("key", upload_id, etags, {"If-Match": old_etag}).expect(200)
    second.copy("bucket/key", "copy").expect(200)
    assert cluster.get_store_statistics()["uploaded_bytes"] - uploaded_bytes < MIB
    response = second.request("GET", "copy").expect(200)
    assert response.body == b"".join(bodies.values())
    assert response.headers["Content-Type"] == "a/b"
    assert cluster.nodes[1].list_names("bucket/s3-uploads") == []


def test_a_retry_on_another_node_with_another_date_executes_once(clients):
    first_try, retry = create_tries()
    start_s = time.time() - 200
    etag = clients[0].put("key", b"1", IF_ABSENT | first_try, signing_time_s=start_s)
    clients[0].put("key", b"later")
    assert clients[1].put("key", b"1", IF_ABSENT | retry) == etag
    assert get_error(clients[1].request("PUT", "key", b"2", retry)) == "400 InvalidRequest"
    assert clients[1].get("key") == b"later"
    clients[1].put("other key", b"1", retry)

    # The first try arrives after its retry.
    first_try, retry = create_tries()
    clients[1].request("DELETE", "key", headers=retry).expect(204)
    clients[1].put("key", b"kept")
    clients[2].request("DELETE", "key", headers=first_try, signing_time_s=start_s).expect(204)
    assert clients[2].get("key") == b"kept"


def test_retries_of_multipart_requests_execute_once(clients):
    first_try, retry = create_tries()
    upload_id = clients[0].create_upload("key", first_try)
    assert clients[1].create_upload("key", retry) == upload_id
    etags = {1: clients[0].put("key", b"1", first_try, partNumber=1, uploadId=upload_id)}
    assert clients[1].put("key", b"1", retry, partNumber=1, uploadId=upload_id) == etags[1]
    completed = clients[0].complete_upload("key", upload_id, etags, IF_ABSENT | first_try)
    repeated = clients[1].complete_upload("key", upload_id, etags, IF_ABSENT | retry)
    assert completed.expect(200).body == repeated.expect(200).body
    assert clients[1].complete_upload("key", upload_id, etags).expect(200).body == completed.body


def test_a_retry_that_may_predate_the_horizon_is_503(start_cluster):
    cluster = start_cluster(1, "--receipt-retention", "2")
    client = BucketClient(cluster, cluster.nodes[0], "bucket")
    client.put("old", b"1")
    responses = []

    def is_retry_unresolved():
        key = f"key-{len(responses)}"
        responses.append(client.request("PUT", key, headers=create_tries()[1]))
        return responses[-1].status != 200

    wait_until(is_retry_unresolved)
    assert get_error(responses[-1]) == "503 ServiceUnavailable"
    assert b"below_horizon" in responses[-1].body
    client.request("HEAD", f"key-{len(responses) - 1}").expect(404)
    client.put("new", b"1", create_tries()[0], signing_time_s=time.time() + 300)


def test_an_unresolved_put_is_503_and_its_retry_learns_the_outcome(start_cluster):
    cluster = start_cluster(2)
    first, second = (BucketClient(cluster, node, "bucket") for node in cluster.nodes)
    first.put("existing")
    first_try, retry = create_tries()
    # The store applies each write, but confirms nothing.
    cluster.set_faults(error_after_apply=1, read_error=1)
    with ThreadPoolExecutor() as executor:
        read = executor.submit(first.request, "GET", "missing")
        write = first.request("PUT", "key", b"1", IF_ABSENT | first_try)
    assert get_error(write) == get_error(read.result()) == "503 ServiceUnavailable"
    cluster.set_faults()
    etag = second.put("key", b"1", IF_ABSENT | retry)
    assert first.request("HEAD", "key").expect(200).headers["ETag"] == etag


def test_racing_creates_have_one_winner_while_the_store_loses_replies(start_cluster):
    cluster = start_cluster(3)
    racers = [BucketClient(cluster, node, "bucket") for node in cluster.nodes] * 2
    cluster.set_faults(reset_after_apply=0.15, error_after_apply=0.15, duplicate_apply=0.15)

    def create_object(key, index):
        return racers[index].request("PUT", key, bytes([index]), IF_ABSENT).status

    with ThreadPoolExecutor(len(racers)) as executor:
        for key in map(str, range(25)):
            statuses = list(executor.map(create_object, [key] * len(racers), range(len(racers))))
            assert sorted(statuses) == [200] + [412] * (len(racers) - 1)
            assert racers[0].get(key) == bytes([statuses.index(200)])
    assert sum(cluster.get_store_statistics()["faults"].values()) > 0


def test_presigned_urls(clients):
    clients[0].put("a key", b"content")
    env = clients[1].env
    command = ["/usr/bin/aws", "--endpoint-url", env["AWS_ENDPOINT_URL"], "s3", "presign"]

    def presign_target(lifetime_s):
        url = subprocess.check_output(
            [*command, f"s3://{clients[1].bucket}/a key", "--expires-in", str(lifetime_s)],
            env=create_environment(env),
            text=True,
        )
        return urllib.parse.urlsplit(url.strip())._replace(scheme="", netloc="").geturl()

    def send_presigned(method, target):
        return send_request(env["AWS_ENDPOINT_URL"], method, target)

    target, short_target = presign_target(3600), presign_target(1)
    assert send_presigned("GET", target).expect(200).body == b"content"
    assert get_error(send_presigned("DELETE", target)) == "403 SignatureDoesNotMatch"
    assert (
        get_error(send_presigned("GET", target.replace("=3600", "=3601")))
        == "403 SignatureDoesNotMatch"
    )
    wait_until(lambda: send_presigned("GET", short_target).status == 403)


def test_the_gateway_has_its_own_credentials(cluster, clients, tmp_path):
    clients[0].env |= {
        key: cluster.env[key] for key in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
    }
    assert get_error(clients[0].request("GET", "key")) == "403 InvalidAccessKeyId"
    clients[1].env["AWS_SECRET_ACCESS_KEY"] = cluster.env["AWS_SECRET_ACCESS_KEY"]
    assert get_error(clients[1].request("GET", "key")) == "403 SignatureDoesNotMatch"

    def get_start_error(*arguments, env=None):
        command = ("node", "--server-id", "other", "--listen", "127.0.0.1:0", *arguments)
        return run_deed(*command, "--dir", cluster.directory, env=env, exit_code=2).stderr

    loopback = ("--s3-listen", "127.0.0.1:0")
    assert b"needs credentials" in get_start_error("--s3-listen", "0.0.0.0:0")
    assert b"needs both" in get_start_error(*loopback, env={"DEED_S3_ACCESS_KEY_ID": "id"})
    path = tmp_path / "credentials"
    path.write_bytes(f"\ufeffid:{cluster.env['AWS_SECRET_ACCESS_KEY']}\r\n".encode())
    assert b"also the store's" in get_start_error(*loopback, "--s3-credentials-file", path)


def test_a_gateway_does_not_start_with_a_short_receipt_retention(start_cluster):
    cluster = start_cluster(1, "--in-memory", "--receipt-retention", "3599")
    command = (
        "node",
        "--server-id",
        "other",
        "--listen",
        "127.0.0.1:0",
        "--s3-listen",
        "127.0.0.1:0",
    )
    error = run_deed(*command, "--dir", cluster.directory, exit_code=2).stderr
    assert b"3599 s" in error and b"--s3-allow-short-retention" in error


def test_list_buckets_omits_names_that_xml_cannot_hold(cluster, namespace):
    for suffix in ("", "\x01", "\ufffe"):
        cluster.nodes[0].publish(namespace + suffix, "part", {"f": b""}).expect(200)
    response = BucketClient(cluster, cluster.nodes[0], "").request("GET").expect(200)
    names = find_texts(response, "Buckets/Bucket/Name")
    assert [name for name in names if name.startswith(namespace)] == [namespace]


def test_no_write_condition_is_ignored(cluster, namespace):
    client = BucketClient(cluster, cluster.nodes[0], namespace)
    client.put("key", b"old")
    unmodified = {"If-Unmodified-Since": "Mon, 01 Jan 2001 00:00:00 GMT"}
    client.request("PUT", "key", b"new", unmodified).expect(501)
    for condition in (unmodified, {"If-None-Match": "*"}):
        client.request("DELETE", "key", headers=condition).expect(501)
    client.copy(f"{namespace}/key", "copy", {"x-amz-copy-source-if-match": "*"}).expect(200)
    assert client.get("copy") == b"old"


@pytest.mark.parametrize(
    ("element", "expected_error"),
    [
        ("<Key>a</Key><Size>99</Size>", "501 NotImplemented"),
        ("<Key>a</Key><LastModifiedTime>2001-01-01</LastModifiedTime>", "501 NotImplemented"),
        ("<Key>a&#0;b</Key>", "400 MalformedXML"),
        ("<Key>a&#x00;b</Key>", "400 MalformedXML"),
        ("<Key>a&#4294967296;b</Key>", "400 MalformedXML"),
        ("<Key>a<b/></Key>", "400 MalformedXML"),
    ],
)
def test_delete_objects_rejects_what_it_would_misread(clients, element, expected_error):
    clients[0].put("a")
    assert get_error(clients[0].delete_objects([element])) == expected_error
    assert clients[0].list_keys() == ["a"]


def test_delete_objects_joins_the_text_nodes_of_a_key(clients):
    for key in ("a", "a&b", "a b"):
        clients[0].put(key)
    elements = ["<Key>a<![CDATA[&]]>b</Key>", "\n <Key>a<!-- 1 --> <!-- 2 -->b</Key>\n"]
    clients[0].delete_objects(elements).expect(200)
    assert clients[0].list_keys() == ["a"]


@pytest.mark.parametrize("key", ["a\x01b", "a\uffffb"])
def test_replies_are_valid_xml_for_any_key(clients, key):
    client = clients[0]
    assert get_error(client.request("GET", key)) == "404 NoSuchKey"
    upload_id = client.create_upload(key)
    etags = {1: client.put(key, b"1", partNumber=1, uploadId=upload_id)}
    assert find_texts(client.request("GET", key, uploadId=upload_id), "Part/ETag") == [etags[1]]
    uploads = client.request("GET", uploads="", encoding_type="url")
    assert find_texts(uploads, "Upload/Key") == [urllib.parse.quote(key)]
    (etag,) = find_texts(client.complete_upload(key, upload_id, etags), "ETag")
    assert client.request("HEAD", key).headers["ETag"] == etag
    assert get_error(client.request("PUT", key, headers=IF_ABSENT)) == "412 PreconditionFailed"
    assert len(find_texts(client.delete_keys([key]).expect(200), "Deleted")) == 1
    assert client.list_keys() == []


def test_list_buckets_filters_and_pages(cluster, namespace):
    for suffix in ("-a", "/b", "x3", "x1", "x2"):
        cluster.nodes[0].publish(namespace + suffix, "part", {"f": b""}).expect(200)
    service = BucketClient(cluster, cluster.nodes[0], "")
    query = {"prefix": f"{namespace}x", "max_buckets": 2}
    first = service.request("GET", **query)
    (token,) = find_texts(first, "ContinuationToken")
    last = service.request("GET", continuation_token=token, **query)
    pages = [find_texts(page, "Buckets/Bucket/Name") for page in (first, last)]
    assert pages == [[f"{namespace}x1", f"{namespace}x2"], [f"{namespace}x3"]]
    assert find_texts(last, "ContinuationToken") == []


@pytest.mark.parametrize("algorithm", ["crc32", "sha256"])
def test_completion_verifies_the_size_and_the_checksum_of_the_object(clients, algorithm):
    def compute_checksum(data):
        is_crc = algorithm == "crc32"
        return zlib.crc32(data).to_bytes(4, "big") if is_crc else hashlib.sha256(data).digest()

    def format_checksum(data):
        return base64.b64encode(compute_checksum(data)).decode()

    client, bodies = clients[0], {1: os.urandom(5 * MIB), 2: os.urandom(MIB + 77)}
    header, element = f"x-amz-checksum-{algorithm}", f"Checksum{algorithm.upper()}"
    upload_id, etags, elements = client.create_upload("key"), {}, {}
    for number, body in bodies.items():
        checksum = {header: format_checksum(body)}
        response = client.request(
            "PUT", "key", body, checksum, partNumber=number, uploadId=upload_id
        )
        etags[number] = response.expect(200).headers["ETag"]
        elements[number] = f"<{element}>{response.headers[header]}</{element}>"

    def complete_upload(headers, extra_xml=elements):
        return client.complete_upload("key", upload_id, etags, headers, extra_xml)

    content = b"".join(bodies.values())
    composite = format_checksum(b"".join(map(compute_checksum, bodies.values()))) + "-2"
    valid = {
        header: format_checksum(content) if algorithm == "crc32" else composite,
        "x-amz-mp-object-size": str(len(content)),
    }
    assert get_error(complete_upload(valid | {"x-amz-mp-object-size": "1"})) == "400 InvalidRequest"
    assert (
        get_error(complete_upload(valid | {header: format_checksum(b"other")})) == "400 BadDigest"
    )
    assert get_error(complete_upload(valid, elements | {2: f"<{element}/>"})) == "400 InvalidDigest"
    assert client.list_keys() == []
    for try_headers in create_tries():
        complete_upload(valid | try_headers).expect(200)
    assert client.get("key") == content


def test_completion_needs_no_checksums_of_parts(clients):
    upload_id = clients[0].create_upload("key")
    etags = {1: clients[0].put("key", b"123456789", partNumber=1, uploadId=upload_id)}
    checksum = {"x-amz-checksum-crc32": "y/Q5Jg==", "x-amz-checksum-type": "FULL_OBJECT"}
    clients[0].complete_upload("key", upload_id, etags, checksum).expect(200)


@pytest.mark.parametrize("part_headers", [{}, {"x-amz-checksum-crc32": "y/Q5Jg=="}])
def test_completion_refuses_the_checksum_of_other_bytes(clients, part_headers):
    upload_id = clients[0].create_upload("key")
    etags = {1: clients[0].put("key", b"123456789", part_headers, partNumber=1, uploadId=upload_id)}
    listing = clients[1].request("GET", "key", uploadId=upload_id)
    assert find_texts(listing, "Part/ChecksumCRC32") == list(part_headers.values())

    def complete_upload(part_checksum, headers):
        element = f"<ChecksumCRC32>{part_checksum}</ChecksumCRC32>" if part_checksum else ""
        return clients[1].complete_upload("key", upload_id, etags, headers, {1: element})

    valid, other = ({"x-amz-checksum-crc32": value} for value in ("y/Q5Jg==", "AAAAAA=="))
    for headers in ({}, valid, other):
        assert get_error(complete_upload("AAAAAA==", headers)) == "400 InvalidPart"
    for headers in (other, valid | {"x-amz-checksum-type": "COMPOSITE"}):
        assert get_error(complete_upload(None, headers)) == "400 BadDigest"
    assert clients[1].list_keys() == []
    assert find_texts(complete_upload("y/Q5Jg==", valid), "ChecksumCRC32") == ["y/Q5Jg=="]


def test_a_virtual_host_put_is_stored_or_refused(cluster, namespace, clients):
    root_key = BucketClient(cluster, cluster.nodes[0], "report.csv")
    unknown_host = {"Host": f"{namespace}.gateway.test"}
    for body, headers in ((b"1", {}), (b"1", IF_ABSENT), (b"", {})):
        response = root_key.request("PUT", "", body, unknown_host | headers)
        assert response.status >= 400 and b"path style" in response.body
    root_key.put("", b"1", {"Host": f"{namespace}.LOCALHOST.:80"})
    # In the virtual-host style, these requests address the key NAMESPACE/report.csv.
    for method in ("GET", "PUT", "DELETE"):
        response = clients[1].request(method, "report.csv", headers=unknown_host)
        assert get_error(response) == "400 InvalidRequest" and b"--s3-domain" in response.body
    assert clients[1].get("report.csv") == b"1"
