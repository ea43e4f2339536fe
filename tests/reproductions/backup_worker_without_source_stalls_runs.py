#!/usr/bin/env python3
"""docs/backup.md: the other workers take the parts of a failed one. The target lag is a minute.

Two followers share a backup. The source's bucket then answers every request of the second one with
503, while its destination works. The first one's listings of the source are slow, so that the
second joins each run before the parts are assigned. With --control, there is no 503.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from _deployment import BIN_DIRECTORY, STORE_CREDENTIALS, report_findings, wait_until
from _repair import IS_CONTROL, OperatorDeployment
from _shards import Connection

MAX_LAG_S = 60
SLOW_LISTINGS = {
    "client": "leader",
    "key_prefix": "pool/",
    "methods": ["LIST"],
    "latency_multiplier": 10,
}
UNREACHABLE_SOURCE = {"client": "worker", "key_prefix": "pool/", "throttle": 1}


def start_follower(deployment, client):
    output_path = Path(deployment.directory.name, f"{client}.json")
    with output_path.open("wb") as output:
        deployment.processes.append(
            subprocess.Popen(
                [
                    *(BIN_DIRECTORY / "deed", "backup", "--follow", "--json"),
                    *("--interval", "1", "--undo-period", "5", "--worker-timeout", "3"),
                    *("--pool", "s3://deed/pool", "--to", "s3://deed/backup"),
                    *("--endpoint", deployment.endpoint),
                ],
                stdout=output,
                stderr=subprocess.DEVNULL,
                env=deployment.environment
                | {"AWS_ACCESS_KEY_ID": f"{STORE_CREDENTIALS[0]}.{client}"},
            )
        )
    wait_until(lambda: get_reported_part_count(output_path) > 0, f"a report of {client}")
    return output_path


def get_reported_part_count(output_path):
    complete_lines = output_path.read_text().split("\n")[:-1]
    return max((json.loads(line).get("parts", 0) for line in complete_lines), default=0)


with OperatorDeployment("--latency", "s3") as deployment:
    connection = Connection(deployment.start_node("server"))
    connection.publish_part("table", "first")
    leader_output_path = start_follower(deployment, "leader")
    start_follower(deployment, "worker")
    deployment.set_faults([SLOW_LISTINGS] + [UNREACHABLE_SOURCE] * (not IS_CONTROL))
    part_count = 1
    for batch_index in range(5):
        for index in range(100):
            connection.publish_part("table", f"part_{batch_index}_{index}", os.urandom(20_000))
            part_count += 1
        deadline = time.monotonic() + MAX_LAG_S
        while get_reported_part_count(leader_output_path) < part_count:
            if time.monotonic() > deadline:
                report_findings([f"no run has copied the new parts after {MAX_LAG_S} s"], "")
            time.sleep(0.1)
    report_findings([], f"each batch was copied within {MAX_LAG_S} s")
