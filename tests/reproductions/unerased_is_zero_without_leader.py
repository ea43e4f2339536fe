#!/usr/bin/env python3
"""`deed gc status` of a backup must not report zero garbage while the bytes of removed parts are
stored.

With --control, `deed gc erase` replaces the `deed gc run --retention 0` of docs/backup.md.
"""

import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, publish_part, report_findings, send_request
from _user import exit_with_setup_error

contents = [os.urandom(20_000) for _ in range(200)]


def run_successfully(*arguments, prefix="pool"):
    result = deployment.run_command(*arguments, "--json", prefix=prefix)
    if result.returncode != 0:
        exit_with_setup_error(f"deed {' '.join(arguments)}: {result.stderr}")
    return json.loads(result.stdout)


with Deployment() as deployment, ThreadPoolExecutor(8) as executor:
    node = deployment.start_node("server-0")
    replies = executor.map(
        lambda index: publish_part(node, "table", f"part_{index}", contents[index]), range(200)
    )
    if any(status != 200 for status, _ in replies):
        exit_with_setup_error("a publish was not committed")
    run_successfully("backup", "--to", "s3://deed/backup")
    removed_indexes = [index for index in range(200) if index % 5 != 0]
    for index in removed_indexes:
        send_request(node["url"], "DELETE", f"/v1/namespaces/table/parts/part_{index}")
    run_successfully("backup", "--to", "s3://deed/backup", "--undo-period", "0")
    run_successfully(
        "gc", "erase" if "--control" in sys.argv else "run", "--retention", "0", prefix="backup"
    )
    stored_objects = deployment.download_objects("backup/").values()
    stored_bytes = 20_000 * sum(
        any(contents[index][:64] in stored for stored in stored_objects)
        for index in removed_indexes
    )
    status = run_successfully("gc", "status", prefix="backup")
    usage = run_successfully("du", prefix="backup")["pool"]
    summary = (
        f"{stored_bytes} bytes of removed parts are stored; gc status has unerased_bytes "
        f"{status['unerased_bytes']} and reclaimable_bytes {status['reclaimable_bytes']}; du has "
        f"{usage}"
    )
    is_understated = status["unerased_bytes"] + status["reclaimable_bytes"] < stored_bytes / 4
    report_findings([summary] if is_understated else [], summary)
