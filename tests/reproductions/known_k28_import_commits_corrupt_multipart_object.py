#!/usr/bin/env python3
"""MIG2: an import that exits with 0 has the bytes of its source. Here the source is a multipart
object, one reply to its GET has a flipped bit, and the import has the default options.

With --control, the object was stored by one PUT.
"""

import hashlib
import re

from _backup import IS_CONTROL, OperatorDeployment, run_main
from _backups_helpers import BitFlipProxy, describe_result
from _deployment import read_part, report_findings

KEY = "source/p1/data"
CONTENT = b"amount=1000;" + bytes(100_000)


def put_multipart_object(deployment):
    reply = deployment.send_store_request("POST", KEY, query={"uploads": ""})
    query = {"uploadId": re.search("<UploadId>(.*?)<", reply.decode())[1]}
    deployment.send_store_request("PUT", KEY, CONTENT, query | {"partNumber": "1"})
    etag = hashlib.md5(CONTENT).hexdigest()
    body = (
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>"
        f'<ETag>"{etag}"</ETag></Part></CompleteMultipartUpload>'
    )
    deployment.send_store_request("POST", KEY, body.encode(), query)


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        if IS_CONTROL:
            deployment.send_store_request("PUT", KEY, CONTENT)
        else:
            put_multipart_object(deployment)
        proxy = BitFlipProxy(deployment.endpoint, b"amount=1000", b"amount=9000")
        result = deployment.run_command(
            "import", "t", "s3://deed/source", "--source-endpoint", proxy.url
        )
        status, content = read_part(node, "t", "p1")
        is_wrong = content != CONTENT and (status == 200 or result.returncode == 0)
        summary = f"the import has {describe_result(result)}, and the read gives {content[:12]}"
        report_findings([summary] * is_wrong, summary)


run_main(main)
