#!/usr/bin/env python3
"""An acknowledged DELETE has removed its object, also if the bucket is renamed at that moment.

Eight clients delete the objects of a bucket, one key for each request, while an operator renames
its namespace. A DELETE precedes the rename and removes the object, or it follows the rename and
gets 404 NoSuchBucket. So no key whose DELETE got 204 may be in the renamed bucket. There is no
fault. With --control, the clients wait during the rename.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import report_findings
from _gateway import IS_CONTROL, S3Client, find_elements, require_setup
from _gateway_helpers import ApiClient, create_empty_put, create_transfer
from _log import LogDeployment

CLIENT_COUNT = 8
KEY_COUNT = 400
TRIAL_COUNT = 5


def delete_keys(node, bucket, keys, is_running):
    """Returns the keys whose DELETE got 204 before the first 404."""
    client, deleted_keys = S3Client(node["s3_url"]), []
    for key in keys:
        is_running.wait()
        response = client.send_request("DELETE", f"/{bucket}/{key}")
        if response.status == 404:
            break
        require_setup(response.status == 204, f"a DELETE got {response}")
        deleted_keys.append(key)
    return deleted_keys


findings = []
with LogDeployment("--latency", "s3") as deployment, ThreadPoolExecutor(CLIENT_COUNT) as executor:
    node = deployment.start_node("server")
    api = ApiClient(node)
    keys = [f"key-{index:03}" for index in range(KEY_COUNT)]
    for trial in range(TRIAL_COUNT):
        bucket = f"events-{trial}"
        api.commit_transaction(*(create_empty_put(bucket, key) for key in keys))
        is_running = threading.Event()
        is_running.set()
        futures = [
            executor.submit(delete_keys, node, bucket, keys[index::CLIENT_COUNT], is_running)
            for index in range(CLIENT_COUNT)
        ]
        time.sleep(1)
        if IS_CONTROL:
            is_running.clear()
            time.sleep(1)
        api.commit_transaction(create_transfer("rename_namespace", bucket, f"{bucket}-new"))
        is_running.set()
        deleted_keys = {key for future in futures for key in future.result()}
        listing = S3Client(node["s3_url"]).send_request("GET", f"/{bucket}-new")
        require_setup(listing.status == 200 and deleted_keys, f"the listing got {listing.status}")
        if remaining_keys := sorted(deleted_keys & set(find_elements(listing.body, "Key"))):
            findings.append(f"{bucket}-new has {remaining_keys}, whose DELETE got 204")
report_findings(findings, "the renamed buckets have no object whose DELETE was acknowledged")
