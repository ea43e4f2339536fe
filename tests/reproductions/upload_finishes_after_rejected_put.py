"""An open upload can be finished although the latest PUT of a file has failed.

The node answers 503 to two PUTs, because the token exceeds its rate limit. The manual says that the
finishing request then gets 412. With --control, the token has no limit.
"""

import json
import os
import sys
from pathlib import Path

from _clients_helpers import NAMESPACE_PATH, exit_with_setup_error
from _deployment import Deployment, generate_operation_id, report_findings, send_request

IS_CONTROL = "--control" in sys.argv
SECRET = "ingest-secret-0123456789"


def main():
    with Deployment() as deployment:
        access_path = Path(deployment.directory.name, "access.toml")
        access_path.touch(mode=0o600)
        limit = "" if IS_CONTROL else "bytes-per-second = 100_000\n"
        access_path.write_text(f'[tokens.ingest]\nsecret = "{SECRET}"\nwrite = [""]\n{limit}')
        node = deployment.start_node("server", "--access-file", access_path)

        def send(method, target, body=None, headers=None):
            headers = {"Authorization": f"Bearer {SECRET}", **(headers or {})}
            return send_request(node["url"], method, target, body, headers)

        upload_id = json.loads(send("POST", f"{NAMESPACE_PATH}/open-uploads")[1])["upload_id"]
        target = f"{NAMESPACE_PATH}/uploads/{upload_id}"
        puts = [("id.bin", os.urandom(8 << 20)), ("value.bin", os.urandom(1000))]
        statuses = {
            path: send("PUT", f"{target}/files/{path}?put_number={number}", body)[0]
            for number, (path, body) in enumerate(puts)
        }
        if statuses != {"id.bin": 200, "value.bin": 200 if IS_CONTROL else 503}:
            exit_with_setup_error(f"the PUTs have the statuses {statuses}")
        finish_status = send("POST", target)[0]
        if finish_status != 200:
            finish_status = send("POST", target, json.dumps({"put_numbers": [0, 1]}))[0]
        if finish_status != 200:
            if IS_CONTROL:
                exit_with_setup_error(f"the finishing request gets {finish_status}")
            report_findings([], f"the finishing request gets {finish_status}")
        put = {"type": "put", "namespace": "events", "name": "part", "upload_id": upload_id}
        headers = {"Idempotency-Key": generate_operation_id()}
        send("POST", "/v1/transactions", json.dumps({"mutations": [put]}), headers)
        part = json.loads(send("GET", f"{NAMESPACE_PATH}/parts/part")[1])
        paths = [file["path"] for file in part["files"]]
    findings = []
    if paths != list(statuses):
        findings.append(
            f"the PUT of value.bin got 503, but finishing gets 200, and the part has only {paths}"
        )
    report_findings(findings, "the part has every file")


main()
