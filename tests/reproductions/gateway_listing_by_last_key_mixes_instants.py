#!/usr/bin/env python3
"""A listing of several pages shows one instant, also if its client sends the last key as `marker`.

Between the two pages, a transaction replaces the last part with one whose name is the first, as a
merge does. With --control, the client sends `NextMarker`.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_elements
from _gateway_helpers import ApiClient, create_empty_put

with Deployment() as deployment:
    node = deployment.start_node("server")
    api, client = ApiClient(node), S3Client(node["s3_url"])
    api.commit_transaction(*(create_empty_put("table", name) for name in ("m1", "m2", "source")))
    first_page = client.send_request("GET", "/table", query={"max-keys": "2"}).body
    api.commit_transaction(
        create_empty_put("table", "a_output"),
        {"type": "remove", "namespace": "table", "name": "source"},
    )
    marker = find_elements(first_page, "NextMarker" if IS_CONTROL else "Key")[-1]
    second_page = client.send_request("GET", "/table", query={"marker": marker}).body
keys = find_elements(first_page, "Key") + find_elements(second_page, "Key")
summary = f"the pages list {keys}"
report_findings([summary] * (("source" in keys) == ("a_output" in keys)), summary)
