#!/usr/bin/env python3
"""VIEW6: the repetition of a killed restore must continue it.

The state has one object from a multipart upload. With --control, a single PUT stores the same
bytes.
"""

import os
import re

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    list_parts,
    put_parts,
    run_main,
)
from _deployment import GATEWAY_CREDENTIALS, report_findings, send_s3_request, wait_until

PART_COUNT = 1600  # Two transactions.


def upload_object(node, path, pieces):
    def send(method, body=b"", query=None):
        status, content = send_s3_request(
            node["s3_url"], GATEWAY_CREDENTIALS, method, path, body, query
        )
        check_setup(status == 200, f"{method} {query} got {status}: {content}")
        return content.decode()

    if IS_CONTROL:
        send("PUT", b"".join(pieces))
        return
    upload = {
        "uploadId": re.search("<UploadId>(.*?)</UploadId>", send("POST", query={"uploads": ""}))[1]
    }
    for number, piece in enumerate(pieces, 1):
        send("PUT", piece, upload | {"partNumber": str(number)})
    etags = re.findall("<ETag>.*?</ETag>", send("GET", query=upload))
    elements = "".join(
        f"<Part><PartNumber>{number}</PartNumber>{etag}</Part>"
        for number, etag in enumerate(etags, 1)
    )
    send("POST", f"<CompleteMultipartUpload>{elements}</CompleteMultipartUpload>".encode(), upload)


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        upload_object(node, "/bucket/a", [os.urandom(5 << 20), os.urandom(1 << 20)])
        put_parts(
            node,
            "bucket",
            {f"p{index:03}": {"data": os.urandom(100)} for index in range(PART_COUNT)},
        )
        names = [part["name"] for part in list_parts(node, "bucket")]
        outcome = commit_mutations(
            node, *({"type": "remove", "namespace": "bucket", "name": name} for name in names)
        )
        command = ("restore", "bucket", "--before", outcome["operation_id"], "--to", "bucket")

        process = deployment.start_command(*command)
        wait_until(lambda: list_parts(node, "bucket", prefix="a"), "the restored object a")
        process.kill()
        process.wait()
        restored_count = len(list_parts(node, "bucket"))
        check_setup(restored_count < len(names), "the restore ended before the kill")
        print(f"the killed restore has bound {restored_count} of {len(names)} parts")

        result = deployment.run_command(*command)
        restored_count = len(list_parts(node, "bucket"))
        is_wrong = result.returncode != 0 or restored_count != len(names)
        report_findings(
            [
                f"the repetition exited with {result.returncode}, and left {restored_count} of "
                f"{len(names)} "
                f"parts: {result.stderr.strip()}"
            ]
            * is_wrong,
            "the repetition completed the restore",
        )


run_main(main)
