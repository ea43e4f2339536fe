"""Writes and checks the objects that a sample pool has got through the S3 gateway."""

import types

from gateway_client import MIB, BucketClient, find_texts

GATEWAY_ARGUMENTS = ("--s3-listen", "127.0.0.1:0")
GATEWAY_CREDENTIALS = {
    "DEED_S3_ACCESS_KEY_ID": "sample",
    "DEED_S3_SECRET_ACCESS_KEY": "sample-secret",
}
PART_CONTENTS = {1: b"1" * (5 * MIB), 2: b"last part"}
CONTENTS = {"multipart": b"".join(PART_CONTENTS.values()), "plain": b"plain object"}


def open_bucket(node):
    return BucketClient(types.SimpleNamespace(env=GATEWAY_CREDENTIALS), node, "bucket")


def upload_parts(bucket, key):
    upload_id = bucket.create_upload(key)
    etags = {
        number: bucket.put(key, content, partNumber=number, uploadId=upload_id)
        for number, content in PART_CONTENTS.items()
    }
    return upload_id, etags


def read_etags(bucket):
    return {key: bucket.request("HEAD", key).expect(200).headers["ETag"] for key in CONTENTS}


def write_objects(node):
    """Leaves a plain object, a multipart object and an open upload. Returns their description."""
    bucket = open_bucket(node)
    bucket.put("plain", CONTENTS["plain"], {"x-amz-meta-origin": "sample"})
    bucket.complete_upload("multipart", *upload_parts(bucket, "multipart")).expect(200)
    return {"etags": read_etags(bucket), "open_upload": upload_parts(bucket, "open")}


def check_objects(node, expected):
    """Also completes the open upload."""
    bucket = open_bucket(node)
    assert {key: bucket.get(key) for key in bucket.list_keys()} == CONTENTS
    assert bucket.request("HEAD", "plain").headers["x-amz-meta-origin"] == "sample"
    for key, etag in expected["etags"].items():  # A client may have stored it.
        bucket.request("GET", key, headers={"If-Match": etag}).expect(200)
    completion = bucket.complete_upload("open", *expected["open_upload"]).expect(200)
    assert find_texts(completion, "Key") == ["open"]
    assert bucket.get("open") == CONTENTS["multipart"]
