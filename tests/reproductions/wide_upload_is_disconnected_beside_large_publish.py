"""A large publish makes the node disconnect hundreds of files of another client's open upload.

One thread appends to 5,000 files in turn, at 20 MB/s in total. Each PUT reserves 16 KiB and is far
below 256 KiB/s, so the node counts them as slow clients once the publish waits for the store. With
--control, there is no large publish.
"""

import http.client
import os
import resource
import sys
import threading
import time

from _clients_helpers import WideUpload, exit_with_setup_error
from _deployment import Deployment, report_findings

sys.path.insert(0, "clients/python")
from deedstore import Client, Committed  # noqa: E402

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 5000
BLOCK_BYTES = 512
BYTES_PER_SECOND = 20_000_000


def publish_large_part(url, outcomes):
    files = {f"column{index}": os.urandom(64 << 20) for index in range(12)}
    outcomes.append(Client(url, timeout_s=60).publish("merged", "large", files))


def main():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < 3 * FILE_COUNT:
        exit_with_setup_error(f"the descriptor limit is {hard_limit}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with Deployment() as deployment:
        deployment.endpoint = deployment.start_process(
            ["deed-emulator", "--listen", "127.0.0.1:0", "--client-bandwidth", "100MiB"]
        )["endpoint"]
        node = deployment.start_node("server", environment={"TMPDIR": deployment.directory.name})
        paths = [f"column{index:04}" for index in range(FILE_COUNT)]
        upload = WideUpload(node["url"], paths)
        outcomes = []
        publisher = threading.Thread(target=publish_large_part, args=(node["url"], outcomes))
        if not IS_CONTROL:
            publisher.start()
        errors = {}
        start_time = time.monotonic()
        for round_index in range(1, 81):
            for path in paths:
                try:
                    upload.append_bytes(path, os.urandom(BLOCK_BYTES))
                except OSError as error:
                    errors.setdefault(path, repr(error))
            duration_s = round_index * FILE_COUNT * BLOCK_BYTES / BYTES_PER_SECOND
            time.sleep(max(0, start_time + duration_s - time.monotonic()))
        if not IS_CONTROL:
            publisher.join()
            if not outcomes or not isinstance(outcomes[0], Committed):
                exit_with_setup_error(f"the large publish has the outcomes {outcomes}")
        for path, connection in upload.connections.items():
            try:
                connection.send(b"0\r\n\r\n")
                response = connection.getresponse()
                if response.status != 200:
                    errors[path] = f"{response.status} {response.read().decode().strip()}"
            except (OSError, http.client.HTTPException) as error:
                errors.setdefault(path, repr(error))
    findings = []
    if errors:
        findings.append(f"{len(errors)} of {FILE_COUNT} PUTs fail, such as: {min(errors.values())}")
    report_findings(findings, f"all {FILE_COUNT} PUTs succeed")


main()
