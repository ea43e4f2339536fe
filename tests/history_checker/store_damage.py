"""Selects an object that a fault removes for some time. No answer may be false meanwhile."""

import contextlib
import http.client
import itertools
import random
import re
import time

from _deployment import STORE_CREDENTIALS, send_s3_request
from cluster import ENDPOINT

# The loss of a log's last segments can go unreported (README.md, Known issues).
PROTECTED_SEGMENT_COUNT = 20


def send_store_request(method, key, body=b"", query=None):
    """Repeats the request while other faults fail it. Returns None for an absent key."""
    for _ in range(600):
        with contextlib.suppress(OSError, http.client.HTTPException):
            status, content = send_s3_request(
                ENDPOINT, STORE_CREDENTIALS, method, f"/deed/{key}", body, query
            )
            if status in (200, 204, 404):
                return None if status == 404 else content
        time.sleep(0.1)
    raise TimeoutError(f"{method} of {key} has not succeeded")


def list_keys(prefix):
    keys = []
    while True:
        query = {"list-type": "2", "prefix": prefix, "start-after": keys[-1] if keys else ""}
        if not (
            page := re.findall(
                "<Key>(.*?)</Key>", send_store_request("GET", "", query=query).decode()
            )
        ):
            return keys
        keys += page


def select_immutable_key(log_id):
    segments = list_keys(f"pool/logs/{log_id}/0")[:-PROTECTED_SEGMENT_COUNT]
    groups = [segments, segments[-20:], list_keys(f"pool/logs/{log_id}/checkpoints/")[-2:]]
    groups.append(list(itertools.chain(list_keys("pool/packs/"), list_keys("pool/blobs/"))))
    groups.append(list_keys("pool/gc/0")[-8:])
    return random.choice(random.choice(groups) or [None])


def select_object(log_id):
    """Returns the key and the content of an object that a takeover of the log may need."""
    key = select_immutable_key(log_id)
    if key and (content := send_store_request("GET", key)):
        return {key: content}
    return {}
