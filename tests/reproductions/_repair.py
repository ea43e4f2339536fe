"""Shared code of the scripts for fsck, repair, the gc commands and upgrades."""

import json
import os
import subprocess
import sys
import time
import traceback
from pathlib import Path
from urllib.parse import quote

from _deployment import (
    BIN_DIRECTORY,
    STORE_CREDENTIALS,
    Deployment,
    build_tar,
    generate_operation_id,
    send_request,
)

IS_CONTROL = "--control" in sys.argv


def report_exception(*exception):
    """Makes an uncaught exception a set-up error, since exit code 1 means a finding."""
    traceback.print_exception(*exception)
    print(f"SETUP ERROR: {exception[1]!r}", flush=True)
    os._exit(2)


sys.excepthook = report_exception


def fail_setup(message):
    print(f"SETUP ERROR: {message}")
    sys.exit(2)


def require(condition, message):
    if not condition:
        fail_setup(message)


def call_api(node, method, target, body=None, headers=None):
    """Returns (status, decoded JSON). The status is 0 after a connection error."""
    if isinstance(body, (dict, list)):
        body = json.dumps(body)
    try:
        status, content = send_request(node["url"], method, target, body, headers)
    except Exception as error:  # OSError or http.client.HTTPException
        return 0, {"error": repr(error)}
    try:
        return status, json.loads(content)
    except ValueError:
        return status, {"body": content[:200]}


def publish(node, namespace, name, content, operation_id=None, timeout_ms=8000):
    return call_api(
        node,
        "PUT",
        f"/v1/namespaces/{namespace}/parts/{quote(name, safe='')}?timeout_ms={timeout_ms}",
        build_tar({"data": content}),
        {"Idempotency-Key": operation_id or generate_operation_id()},
    )


def commit(node, mutations, operation_id=None, timeout_ms=8000):
    return call_api(
        node,
        "POST",
        f"/v1/transactions?timeout_ms={timeout_ms}",
        {"mutations": mutations},
        {"Idempotency-Key": operation_id or generate_operation_id()},
    )


def list_parts(node, namespace):
    """Returns the parts by name, or None if the listing fails."""
    parts, token = {}, ""
    while True:
        status, page = call_api(
            node, "GET", f"/v1/namespaces/{namespace}/parts?limit=10000&timeout_ms=20000{token}"
        )
        if status != 200:
            return None
        parts |= {part["name"]: part for part in page["parts"]}
        if not page["truncated"]:
            return parts
        token = "&page_token=" + quote(page["next_page_token"], safe="")


def stop_node(node):
    node["process"].terminate()
    node["process"].wait(60)


def kill_node(node):
    node["process"].kill()
    node["process"].wait()


class OperatorDeployment(Deployment):
    """Adds background commands, fault rules and the inspection of stored objects."""

    def __init__(self, *emulator_options):
        self.emulator_options = emulator_options

    def start_process(self, command, environment=None):
        if command[0] == "deed-emulator" and self.emulator_options:
            command = [
                "deed-emulator",
                "--listen",
                "127.0.0.1:0",
                "--threads",
                "2",
                *self.emulator_options,
            ]
        return super().start_process(command, environment)

    def start_command(self, *arguments, prefix="pool", client=None, program=None):
        """`client` is the name that the emulator's fault rules match."""
        environment = self.environment | (
            {"AWS_ACCESS_KEY_ID": f"{STORE_CREDENTIALS[0]}.{client}"} if client else {}
        )
        process = subprocess.Popen(
            [
                program or BIN_DIRECTORY / "deed",
                *arguments,
                "--pool",
                f"s3://deed/{prefix}",
                "--endpoint",
                self.endpoint,
            ],
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.processes.append(process)
        return process

    def run_json(self, *arguments, **options):
        """Returns (exit code, decoded JSON output)."""
        return collect_json(self.start_command(*arguments, "--json", **options))

    def set_faults(self, rules):
        status, body = send_request(self.endpoint, "PUT", "/_emulator/faults", json.dumps(rules))
        require(status in (200, 204), f"fault rules were rejected: {body}")

    def get_collector_state(self):
        return self.run_json("inspect", "gc/state")[1]["metadata"]["value"]

    def find_keys_containing(self, content):
        return [key for key, body in self.download_objects("pool/").items() if content in body]


def collect_json(process, timeout_s=170):
    output, errors = process.communicate(timeout=timeout_s)
    try:
        return process.returncode, json.loads(output)
    except ValueError:
        return process.returncode, {"stdout": output, "stderr": errors[-1500:]}


def archive_receipts(deployment, node):
    """Logs over 4 MiB of receipts, so that the leader archives them. Returns their pack's key."""
    require(publish(node, "table", "base", b"base")[0] == 200, "the first publish failed")
    for _ in range(40):
        names = [os.urandom(480).hex() for _ in range(1000)]
        clones = [
            {"type": "clone", "namespace": "table", "name": "base", "to_name": name}
            for name in names
        ]
        require(commit(node, clones)[0] == 200, "the clones were not committed")
        require(
            commit(
                node, [{"type": "remove", "namespace": "table", "name": name} for name in names]
            )[0]
            == 200,
            "the removals were not committed",
        )
        time.sleep(0.3)
        if keys := deployment.list_keys("pool/packs/"):
            time.sleep(1)
            return keys[0]
    require(False, "the leader archived no receipts")
    return None


def get_previous_deed():
    """Returns the `deed` of release 0.2, which "./run test-upgrade" builds."""
    directory = os.environ.get("DEED_PREVIOUS_BIN_DIR", "build/previous-release/build/release/bin")
    path = Path(directory, "deed").resolve()
    require(path.exists(), f"{path} does not exist; set DEED_PREVIOUS_BIN_DIR")
    return path


def start_previous_node(deployment, server_id, *options, prefix="pool", peer_address="127.0.0.1:0"):
    return deployment.start_process(
        [
            get_previous_deed(),
            "node",
            "--server-id",
            server_id,
            "--pool",
            f"s3://deed/{prefix}",
            "--endpoint",
            deployment.endpoint,
            "--listen",
            "127.0.0.1:0",
            "--peer-listen",
            peer_address,
            "--s3-listen",
            "127.0.0.1:0",
            *options,
        ]
    )


def is_unloaded(deployment, namespace):
    terms = deployment.run_json("inspect", "--namespace", namespace)[1]["metadata"]["value"][
        "terms"
    ]
    return int(terms[-1]["log_id"], 16) == 0
