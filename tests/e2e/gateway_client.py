"""A minimal S3 client for the gateway of a node. It never retries."""

import base64
import hashlib
import urllib.parse
import uuid
from xml.etree import ElementTree
from xml.sax.saxutils import escape

from harness import format_path, send_request
from signed_request import sign_request

MIB = 1 << 20
IF_ABSENT = {"If-None-Match": "*"}


def get_gateway_env(cluster, node):
    """Returns the AWS variables with which a client reaches the gateway of `node`."""
    return {
        "AWS_ACCESS_KEY_ID": cluster.env["DEED_S3_ACCESS_KEY_ID"],
        "AWS_SECRET_ACCESS_KEY": cluster.env["DEED_S3_SECRET_ACCESS_KEY"],
        "AWS_ENDPOINT_URL": node.description["s3_url"],
        "AWS_REGION": "us-east-1",
    }


def create_tries(invocation_id=None):
    """Returns the headers of the first and of a later try of one SDK call."""
    identity = {"amz-sdk-invocation-id": invocation_id or str(uuid.uuid4())}
    return [identity | {"amz-sdk-request": f"attempt={number}; max=5"} for number in (1, 2)]


def has_invocation_ids(cluster, bucket):
    """Returns whether the operation id of each object was derived from an invocation id."""
    page = cluster.nodes[0].request("GET", format_path(bucket, "parts")).expect(200).json
    return {uuid.UUID(part["operation_id"]).version for part in page["parts"]} == {8}


def find_texts(response, path):
    """Returns the text of each element at a path such as Contents/Key."""
    root = ElementTree.fromstring(response.body)
    return [element.text for element in root.iterfind("{*}" + path.replace("/", "/{*}"))]


def get_error(response):
    """Returns the status and the error code, such as "404 NoSuchKey"."""
    return f"{response.status} {''.join(find_texts(response, 'Code')) if response.body else ''}"


class BucketClient:
    def __init__(self, cluster, node, bucket):
        self.env = get_gateway_env(cluster, node)
        self.bucket = bucket

    def request(self, method, key="", body=b"", headers=None, signing_time_s=None, **query):
        """An underscore in the name of a query parameter stands for a hyphen."""
        target = urllib.parse.quote(f"/{self.bucket}/{key}" if key else f"/{self.bucket}")
        parameters = sorted((name.replace("_", "-"), value) for name, value in query.items())
        if parameters:
            target += "?" + urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)
        signed_headers = sign_request(self.env, method, target, body, headers, signing_time_s)
        return send_request(self.env["AWS_ENDPOINT_URL"], method, target, body, signed_headers)

    def put(self, key, body=b"", headers=None, **query):
        """Returns the ETag."""
        return self.request("PUT", key, body, headers, **query).expect(200).headers["ETag"]

    def get(self, key):
        return self.request("GET", key).expect(200).body

    def copy(self, source, key, headers=None):
        source_header = {"x-amz-copy-source": urllib.parse.quote(source)}
        return self.request("PUT", key, headers=source_header | (headers or {}))

    def delete_keys(self, keys):
        return self.delete_objects([f"<Key>{escape(key)}</Key>" for key in keys])

    def delete_objects(self, elements):
        """Each of `elements` is the XML inside one Object element."""
        objects = "".join(f"<Object>{element}</Object>" for element in elements)
        body = f"<Delete>{objects}</Delete>".encode()
        digest = base64.b64encode(hashlib.md5(body).digest()).decode()
        return self.request("POST", "", body, {"Content-MD5": digest}, delete="")

    def list_keys(self):
        return find_texts(self.request("GET", list_type=2).expect(200), "Contents/Key")

    def create_upload(self, key, headers=None):
        response = self.request("POST", key, headers=headers, uploads="").expect(200)
        return find_texts(response, "UploadId")[0]

    def complete_upload(self, key, upload_id, etags, headers=None, extra_xml=None):
        """`etags` maps part numbers to ETags, and `extra_xml` to further elements of each Part."""
        parts = "".join(
            f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag>"
            f"{extra_xml[number] if extra_xml else ''}</Part>"
            for number, etag in etags.items()
        )
        body = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
        return self.request("POST", key, body, headers, uploadId=upload_id)
