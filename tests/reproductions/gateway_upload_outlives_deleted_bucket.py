#!/usr/bin/env python3
"""NS1, NS2: the multipart uploads of a permanently deleted bucket do not enter its successor.

With --control, the upload is aborted before the deletion.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, build_completion, find_elements, require_setup
from _gateway_helpers import ApiClient

CONTENT = b"bytes of the deleted bucket"

with Deployment() as deployment:
    node = deployment.start_node("server")
    client = S3Client(node["s3_url"])
    require_setup(client.send_request("PUT", "/events/object", b"x").status == 200, "PutObject")
    creation = client.send_request("POST", "/events/large", query={"uploads": ""})
    upload = {"uploadId": find_elements(creation.body, "UploadId")[0]}
    reply = client.send_request("PUT", "/events/large", CONTENT, upload | {"partNumber": "1"})
    require_setup(reply.status == 200, "UploadPart")
    if IS_CONTROL:
        client.send_request("DELETE", "/events/large", query=upload)
    ApiClient(node).commit_transaction(
        {"type": "delete_namespace", "namespace": "events", "permanent": True}
    )
    require_setup(client.send_request("PUT", "/events").status == 200, "CreateBucket")
    listing = client.send_request("GET", "/events", query={"uploads": ""})
    listed_count = len(find_elements(listing.body, "UploadId"))
    completion = build_completion([reply.headers["etag"]])
    status = client.send_request("POST", "/events/large", completion, upload).status
    is_readable = client.send_request("GET", "/events/large").body == CONTENT
summary = f"the new bucket lists {listed_count} uploads, the completion of the earlier one gets "
summary += f"{status}, and its bytes are {'readable' if is_readable else 'absent'}"
report_findings([summary] * (is_readable or listed_count > 0), summary)
