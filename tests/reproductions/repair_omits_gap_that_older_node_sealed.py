#!/usr/bin/env python3
"""A repair reports lost records, and discards them only with --discard-lost.

All three zonal buckets lose slots 5 to 58 of a log. A node of 0.3.0 (in DEED_FORMAT_3_BIN_DIR)
takes the table over before the upgrade. With --control, this build tries the takeover.
"""

import json
import re

from _deployment import publish_part, read_part, report_findings
from _log import (
    ZONAL_BUCKETS,
    LogDeployment,
    get_status,
    kill_node,
    require_setup,
    send_directory_request,
    stop_node,
)
from _older_node import run_older_command, start_older_node

with LogDeployment() as deployment:
    stop_node(start_older_node(deployment, "writer"))
    run_older_command(deployment, "zonal", "enable", *ZONAL_BUCKETS)
    run_older_command(deployment, "gc", "pause")  # A round would retire the sealed log.
    writer = start_older_node(deployment, "writer")
    for index in range(60):
        require_setup(publish_part(writer, "t", f"p{index}", b"x")[0] == 200, "a publish failed")
    log_id = get_status(writer)["log_id"]
    kill_node(writer)
    for bucket in ZONAL_BUCKETS:
        session = deployment.create_session(bucket)
        for key in deployment.list_zonal_objects(bucket):
            slot = re.search(f"logs/{log_id}/(0[0-9a-f]+)$", key)
            if slot and 5 <= int(slot[1], 16) < 59:
                send_directory_request(deployment.endpoint, session, "DELETE", f"/{bucket}/{key}")

    successor = start_older_node(deployment, "successor")
    print("publish after the loss:", publish_part(successor, "t", "later", b"x")[0])
    print("read of the part in the intact last slot:", read_part(successor, "t", "p59")[0])
    stop_node(successor)
    stop_node(deployment.start_node("upgrader"))
    require_setup(deployment.run_command("fsck").returncode != 0, "fsck has found no gap")
    repair = deployment.run_command("repair", "--json", "--timeout", "3")
    print(f"deed repair: exit code {repair.returncode}: {repair.stdout}")
report_findings(
    [] if json.loads(repair.stdout)["losses"] else ["the repair reports no loss"],
    "the repair reports the lost slots",
)
