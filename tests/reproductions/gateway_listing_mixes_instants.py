#!/usr/bin/env python3
"""A listing of several pages shows one instant, or fails (K19).

Between the first and the second page, a transaction replaces the last part with one whose name is
the first, as a merge does. So every instant has exactly one of these two names. The cases are
ListObjects version 1, which rclone uses with `provider = Other`, and version 2 with a token that is
older than gc-retention. With --control, the second page of version 2 is read at once.
"""

import time

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_elements
from _gateway_helpers import ApiClient, create_empty_put

RETENTION_S = 2


def list_beside_merge(node, bucket, is_version_2, page_delay_s):
    """Returns the listed keys, or None if a page has failed."""
    api, client = ApiClient(node), S3Client(node["s3_url"])
    api.commit_transaction(*(create_empty_put(bucket, name) for name in ("m1", "m2", "source")))
    query = {"max-keys": "2"} | ({"list-type": "2"} if is_version_2 else {})
    first_page = client.send_request("GET", f"/{bucket}", query=query).body
    api.commit_transaction(
        create_empty_put(bucket, "a_output"),
        {"type": "remove", "namespace": bucket, "name": "source"},
    )
    deadline = time.monotonic() + page_delay_s
    while time.monotonic() < deadline:
        api.commit_transaction(create_empty_put(bucket, "m1", overwrite=True))
        time.sleep(0.5)
    if is_version_2:
        query["continuation-token"] = find_elements(first_page, "NextContinuationToken")[0]
    else:
        query["marker"] = find_elements(first_page, "NextMarker")[0]
    second_page = client.send_request("GET", f"/{bucket}", query=query)
    keys = find_elements(first_page, "Key") + find_elements(second_page.body, "Key")
    return keys if second_page.status == 200 else None


CASES = {"version 1": (False, 0), "version 2 after gc-retention": (True, 6 * RETENTION_S)}
findings = []
with Deployment() as deployment:
    node = deployment.start_node("server", "--gc-retention", str(RETENTION_S), "--gc-interval", "1")
    for index, (name, case) in enumerate(
        ({"version 2": (True, 0)} if IS_CONTROL else CASES).items()
    ):
        keys = list_beside_merge(node, f"table-{index}", *case)
        print(f"{name}: {keys}")
        if keys is not None and ("source" in keys) == ("a_output" in keys):
            findings.append(f"{name} lists {keys}, with neither the source nor the output")
report_findings(findings, "each listing shows one instant, or has failed")
