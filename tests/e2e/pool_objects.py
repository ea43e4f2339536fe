"""Lists and damages the objects of a test cluster's pool, with plain S3 requests."""

import urllib.parse
import xml.etree.ElementTree as ET

from harness import send_request
from signed_request import request_object, sign_request

TRAILER_BYTES = 36


class PoolObjects:
    """Keys are relative to the pool."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.bucket, self.prefix = cluster.env["DEED_POOL"].removeprefix("s3://").split("/", 1)

    def list_keys(self, prefix=""):
        target = f"/{self.bucket}?list-type=2"
        headers = sign_request(self.cluster.env, "GET", target, b"")
        response = send_request(self.cluster.endpoint, "GET", target, headers=headers)
        page = ET.fromstring(response.expect(200).body)
        assert page.findtext("{*}IsTruncated") == "false"
        keys = (key.text.removeprefix(f"{self.prefix}/") for key in page.findall(".//{*}Key"))
        return [key for key in keys if key.startswith(prefix)]

    def read_if_present(self, key):
        """Returns no bytes for a deleted object."""
        target = urllib.parse.quote(f"/{self.bucket}/{self.prefix}/{key}")
        headers = sign_request(self.cluster.env, "GET", target, b"")
        response = send_request(self.cluster.endpoint, "GET", target, headers=headers)
        return b"" if response.status == 404 else response.expect(200).body

    def delete(self, key):
        request_object(self.cluster.env, "DELETE", key)

    def read(self, key):
        return request_object(self.cluster.env, "GET", key)

    def write(self, key, body):
        request_object(self.cluster.env, "PUT", key, body)

    def truncate(self, key):
        self.write(key, self.read(key)[:10])

    def corrupt(self, key, offset=3):
        body = bytearray(self.read(key))
        body[offset] ^= 1
        self.write(key, bytes(body))

    def corrupt_metadata(self, key):
        self.corrupt(key, -TRAILER_BYTES - 1)
