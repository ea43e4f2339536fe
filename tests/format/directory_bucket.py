"""Copies objects to and from a directory bucket of the emulator, which Debian's `aws` cannot."""

import urllib.parse
from xml.etree import ElementTree

from harness import send_request
from signed_request import sign_request


class DirectoryBucket:
    """The objects under `prefix`, which ends with a slash. Valid for one session of 5 minutes."""

    def __init__(self, environment, bucket, prefix):
        self._environment, self._bucket, self._prefix = environment, bucket, prefix
        self._headers = {}
        session = ElementTree.fromstring(self._send_request("GET", "?session="))
        self._headers = {"x-amz-s3session-token": session.findtext(".//{*}SessionToken")}
        self._environment = environment | {
            "AWS_ACCESS_KEY_ID": session.findtext(".//{*}AccessKeyId"),
            "AWS_SECRET_ACCESS_KEY": session.findtext(".//{*}SecretAccessKey"),
        }

    def download_objects(self, directory):
        query = f"?list-type=2&prefix={urllib.parse.quote(self._prefix, safe='')}"
        keys, token_parameter = [], ""
        while token_parameter is not None:
            target = query.replace("?", f"?{token_parameter}")
            page = ElementTree.fromstring(self._send_request("GET", target))
            keys += [key.text for key in page.findall(".//{*}Key")]
            token = page.findtext("{*}NextContinuationToken")
            token_parameter = token and f"continuation-token={urllib.parse.quote(token, safe='')}&"
        for key in keys:
            path = directory / key.removeprefix(self._prefix)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(self._send_request("GET", f"/{key}"))

    def upload_objects(self, directory):
        for path in directory.rglob("*"):
            if path.is_file():
                key = f"{self._prefix}{path.relative_to(directory)}"
                self._send_request("PUT", f"/{key}", path.read_bytes())

    def _send_request(self, method, suffix, body=b""):
        target = f"/{self._bucket}{suffix}"
        headers = sign_request(
            self._environment, method, target, body, self._headers, service="s3express"
        )
        endpoint = self._environment["AWS_ENDPOINT_URL"]
        return send_request(endpoint, method, target, body, headers).expect(200).body
