"""Shared code of the scripts that reproduce the leads of other tests."""

import json
import os
import subprocess
import time
from urllib.parse import quote

from _deployment import generate_operation_id
from _repair import IS_CONTROL, call_api, commit, get_previous_deed, require

__all__ = ["IS_CONTROL"]


def create_put(namespace, name, **fields):
    return {"type": "put", "namespace": namespace, "name": name, "empty": True} | fields


def create_mutation(mutation_type, namespace, **fields):
    return {"type": mutation_type, "namespace": namespace} | fields


def commit_mutations(node, *mutations, operation_id=None):
    """Returns the outcome. Anything but a commit is a set-up error."""
    status, outcome = commit(node, list(mutations), operation_id, timeout_ms=50_000)
    require(status == 200, f"a transaction with a {mutations[0]['type']} got {status}: {outcome}")
    return outcome


def get_json(node, target, method="GET", body=None):
    status, reply = call_api(node, method, target, body)
    require(status == 200, f"{method} {target} got {status}: {reply}")
    return reply


def has_part(node, namespace, name):
    target = f"/v1/namespaces/{namespace}/parts/{quote(name, safe='')}"
    status, reply = call_api(node, "GET", target)
    require(status in (200, 404), f"the resolve of {name} got {status}: {reply}")
    return status == 200


def get_counter(node, name):
    return get_json(node, "/v1/status")["counters"].get(name, 0)


def restore_state(node, namespace, **fields):
    """Sends the requests of one restore. Returns the status and the body of the last one."""
    path = f"/v1/namespaces/{namespace}/restores"
    headers = {"Idempotency-Key": generate_operation_id()} if fields.get("restart") else {}
    while True:
        status, reply = call_api(node, "POST", path, fields, headers)
        if status != 200 or not reply["truncated"]:
            return status, reply
        fields |= {"start_after": reply["next_start_after"]}


def fill_table(node, namespace, part_count, prefix="part_", **fields):
    """Binds part_count empty parts in transactions of 5,000."""
    for start_index in range(0, part_count, 5000):
        indexes = range(start_index, min(start_index + 5000, part_count))
        commit_mutations(
            node, *(create_put(namespace, f"{prefix}{index:07}", **fields) for index in indexes)
        )


def run_erasure(deployment, *options, max_duration_s=40):
    """Returns the exit code, the output on one line, and the duration of `deed gc erase`."""
    start_time = time.monotonic()
    result = deployment.run_command("gc", "erase", "--max-duration", str(max_duration_s), *options)
    output = " ".join((result.stdout + result.stderr).split())
    return result.returncode, output[-400:], time.monotonic() - start_time


def format_reply(reply):
    return json.dumps(reply, default=str)[:300]


def select_previous_release(directory_name, version):
    """Makes get_previous_deed return the program in build/directory_name, and returns it."""
    os.environ["DEED_PREVIOUS_BIN_DIR"] = f"build/{directory_name}/build/release/bin"
    program = get_previous_deed()
    output = subprocess.run(
        [program, "--version"], capture_output=True, text=True, check=True
    ).stdout
    require(output.strip() == version, f"{program} has version {output.strip()}, not {version}")
    return program
