#!/usr/bin/env python3
"""REC7: the timeout of "the uploads of an HTTP transaction" counts from their last progress.

The node's link to the store needs 6 s for an upload of 4 MiB. A transaction with a timeout of 3 s
adds that upload to a part with a `clone`. With --control, it binds the upload with a `put`.
"""

import os
import time

from _deployment import Deployment, build_tar, report_findings
from _log import IS_CONTROL, RateLimitingProxy, require_setup
from _shards import Connection

FILE_BYTES = 4 << 20
TIMEOUT_S = 3

with Deployment() as deployment:
    proxy = RateLimitingProxy(deployment.endpoint, FILE_BYTES // (2 * TIMEOUT_S))
    deployment.endpoint = proxy.url
    connection = Connection(deployment.start_node("server0"))
    connection.publish_part("table", "source")
    status, upload = connection.send_json(
        "POST", "/v1/namespaces/table/uploads", build_tar({"column": os.urandom(FILE_BYTES)})
    )
    require_setup(status == 200, f"the upload got status {status}")
    mutation = (
        {"type": "put", "name": "target"}
        if IS_CONTROL
        else {"type": "clone", "name": "source", "to_name": "target"}
    )
    start_time, start_bytes = time.monotonic(), proxy.transferred_bytes["upload"]
    status, outcome = connection.send_transaction(
        [mutation | upload | {"namespace": "table"}], timeout_ms=1000 * TIMEOUT_S
    )
    description = (
        f"the {mutation['type']} is {outcome.get('outcome')} (status {status}) after "
        f"{time.monotonic() - start_time:.1f} s, in which the node sent "
        f"{(proxy.transferred_bytes['upload'] - start_bytes) >> 10} KiB to the store"
    )
report_findings([description] * (status != 200), description)
