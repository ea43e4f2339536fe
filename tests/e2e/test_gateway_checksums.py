"""The fields by which S3 clients verify their transfers."""

import base64
import hashlib
import zlib

import pytest
from gateway_client import MIB, BucketClient, create_tries, find_texts

BODY = b"123456789"
CRC32 = {"x-amz-checksum-crc32": "y/Q5Jg=="}
FULL_OBJECT = {"x-amz-checksum-type": "FULL_OBJECT"}
ENABLED = {"x-amz-checksum-mode": "ENABLED"}


@pytest.fixture
def client(cluster, namespace):
    return BucketClient(cluster, cluster.nodes[0], namespace)


def get_checksums(response):
    return {name: value for name, value in response.headers.items() if "checksum" in name}


def test_reads_return_the_checksum_of_a_put(client):
    assert get_checksums(client.request("PUT", "key", BODY, CRC32)) == CRC32 | FULL_OBJECT
    client.copy(f"{client.bucket}/key", "copy").expect(200)
    for method, key in (("GET", "key"), ("HEAD", "key"), ("GET", "copy")):
        assert get_checksums(client.request(method, key, headers=ENABLED)) == CRC32 | FULL_OBJECT
    for headers in ({}, ENABLED | {"Range": "bytes=1-2"}):
        assert get_checksums(client.request("GET", "key", headers=headers)) == {}
    client.put("key", b"other")
    assert get_checksums(client.request("GET", "key", headers=ENABLED)) == {}


def test_the_checksum_does_not_follow_the_attributes_to_other_content(cluster, namespace, client):
    client.put("key", BODY, CRC32)
    node = cluster.nodes[0]
    put = {"type": "put", "namespace": namespace, "name": "derived"}
    put["attributes"] = node.resolve(namespace, "key").json["attributes"]
    node.commit(put | {"upload_id": node.stage(namespace, {"data": b"other"})}).expect(200)
    assert get_checksums(client.request("GET", "derived", headers=ENABLED).expect(200)) == {}


def encode_checksum(algorithm, data):
    is_crc = algorithm == "CRC32"
    checksum = zlib.crc32(data).to_bytes(4, "big") if is_crc else hashlib.sha256(data).digest()
    return base64.b64encode(checksum).decode()


@pytest.mark.parametrize(
    ("algorithm", "type_header"), [("CRC32", {}), ("SHA256", {}), ("CRC32", FULL_OBJECT)]
)
def test_a_completion_returns_the_checksum_of_its_parts(client, algorithm, type_header):
    bodies = {1: bytes(5 * MIB), 2: BODY}
    checksums = {number: encode_checksum(algorithm, body) for number, body in bodies.items()}
    upload_id, element = client.create_upload("key"), f"Checksum{algorithm}"
    etags, elements = {}, {}
    for number, checksum in checksums.items():
        headers = {f"x-amz-checksum-{algorithm.lower()}": checksum}
        etags[number] = client.put(
            "key", bodies[number], headers, partNumber=number, uploadId=upload_id
        )
        elements[number] = f"<{element}>{checksum}</{element}>"
    listing = client.request("GET", "key", uploadId=upload_id)
    assert find_texts(listing, "ChecksumAlgorithm") == [algorithm]
    composite = encode_checksum(algorithm, b"".join(map(base64.b64decode, checksums.values())))
    expected, tries = [f"{composite}-2", "COMPOSITE"], create_tries()
    if type_header:  # A retry lacks the sizes of the parts.
        expected = [encode_checksum(algorithm, b"".join(bodies.values())), "FULL_OBJECT"]
        tries = tries[:1]
    for headers in tries:
        response = client.complete_upload("key", upload_id, etags, headers | type_header, elements)
        assert find_texts(response, element) + find_texts(response, "ChecksumType") == expected


def test_the_sdk_for_java_is_told_that_an_etag_is_no_md5(client):
    name = "x-amz-server-side-encryption-customer-algorithm"
    agent = {"User-Agent": "aws-sdk-java/2.21.4 Linux/6.1"}
    for query in ({}, {"partNumber": 1, "uploadId": client.create_upload("key")}):
        assert client.request("PUT", "key", BODY, agent, **query).headers[name] == "none"
        assert name not in client.request("PUT", "key", BODY, **query).expect(200).headers
