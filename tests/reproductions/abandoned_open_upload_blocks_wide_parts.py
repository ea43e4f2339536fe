"""One abandoned open upload makes a node with a small memory-limit fail all reads of a wide part.

A client sends 2,000 files of 100 bytes to an open upload, and disappears. From 35 s later, the
script reads a file of a committed part of 30,000 files, and meanwhile publishes a part of 3,000
files. With --control, the client deletes its upload.
"""

import json
import os
import threading
import time

from _deployment import Deployment, build_tar, report_findings, send_request
from _stress_helpers import IS_CONTROL, fail_setup, open_connection

NAMESPACE_PATH = "/v1/namespaces/table"
IDLE_DURATION_S = 35  # Abandoned uploads may block a node for 30 s.


def build_part(file_count):
    return build_tar({f"column_{index}.bin": os.urandom(20) for index in range(file_count)})


def send(node, method, path, body=None):
    """Returns None after a success, and otherwise the status and the message."""
    status, content = send_request(
        node["url"], method, f"{NAMESPACE_PATH}{path}?timeout_ms=15000", body
    )
    return None if status == 200 else f"{status} ({json.loads(content)['message']})"


def read_wide_part(node):
    return send(node, "GET", "/parts/wide/files/column_1.bin")


with Deployment() as deployment:
    node = deployment.start_node("server-0", "--memory-limit=256MiB")
    if error := send(node, "PUT", "/parts/wide", build_part(30_000)) or read_wide_part(node):
        fail_setup(f"the wide part got {error}")
    with open_connection(node) as connection:
        connection.request("POST", f"{NAMESPACE_PATH}/open-uploads")
        path = f"{NAMESPACE_PATH}/uploads/{json.load(connection.getresponse())['upload_id']}"
        for index in range(2000):
            connection.request("PUT", f"{path}/files/column_{index}.bin", os.urandom(100))
            if (response := connection.getresponse()).status >= 300:
                fail_setup(f"a file of the upload got {response.status}")
            response.read()
    if IS_CONTROL:
        send_request(node["url"], "DELETE", path)
    time.sleep(IDLE_DURATION_S)

    errors = {}
    body = build_part(3000)
    reader = threading.Thread(target=lambda: errors.update(read=read_wide_part(node)))
    reader.start()
    time.sleep(1)
    errors["publish"] = send(node, "PUT", "/parts/other", body)
    reader.join()
    report_findings(
        [f"the {call} got {error}" for call, error in errors.items() if error],
        "the read and the publish succeeded",
    )
