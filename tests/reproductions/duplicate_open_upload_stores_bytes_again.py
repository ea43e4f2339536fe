#!/usr/bin/env python3
"""TX10: a duplicate of a part above 2 MiB, with its files opened in the same order, uploads no
bytes.

The requests of the second upload end in the opposite order. With --control, they end in the same.
"""

import json
import os
import time

from _clients_helpers import WideUpload
from _deployment import Deployment, report_findings
from _repair import IS_CONTROL, require

FILES = {f"column{index:02}": os.urandom(200_000) for index in range(60)}


def publish_files(name, closing_order):
    upload = WideUpload(node["url"], FILES)
    time.sleep(0.3)  # The node opens the files.
    for path in closing_order:
        upload.append_bytes(path, FILES[path])
        connection = upload.connections.pop(path)
        connection.send(b"0\r\n\r\n")
        response = connection.getresponse()
        require(response.status == 200, f"the PUT of {path} failed")
        upload.put_numbers.append(json.loads(response.read()).get("put_number"))
        connection.close()
    upload.close_files = lambda: {200}
    require(upload.commit_part(name), f"the commit of {name} failed")
    return len(deployment.list_keys("pool/blobs/"))


with Deployment() as deployment:
    node = deployment.start_node("server")
    first_count = publish_files("first", FILES)
    second_count = publish_files("second", FILES if IS_CONTROL else reversed(FILES))
summary = f"the part has {first_count} blobs, and its duplicate adds {second_count - first_count}"
report_findings([summary] * (second_count > first_count), summary)
