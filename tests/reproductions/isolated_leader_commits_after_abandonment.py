#!/usr/bin/env python3
"""B1, B2, ZON5: a leader acknowledges no part in zonal buckets that a repair has abandoned.

No clock is changed and no process is paused. The leader loses its route to the zonal buckets, gets
a publish, and a second later loses the standard bucket too. Two zonal buckets are unreachable for
all processes, and the operator follows "Two lost buckets" in docs/zonal-logs.md. Another node then
commits the same name. The zonal buckets return, and the leader reaches them before the standard
bucket. With --control, it reaches the standard bucket first.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import (
    build_tar,
    generate_operation_id,
    publish_part,
    read_part,
    report_findings,
    send_request,
)
from _log import IS_CONTROL, ZONAL_BUCKETS, LogDeployment, require_setup

CONTENT = b"of the leader"


def create_outage_rules(buckets, **filters):
    return [
        {"bucket": name, "error_before_apply": 1, "read_error": 1, **filters} for name in buckets
    ]


def publish_with_long_timeout(node):
    status, body = send_request(
        node["url"],
        "PUT",
        "/v1/namespaces/table/parts/name?timeout_ms=55000",
        build_tar({"data": CONTENT}),
        {"Idempotency-Key": generate_operation_id()},
    )
    return status, json.loads(body)


findings = []
with LogDeployment() as deployment, ThreadPoolExecutor() as executor:
    deployment.start_node("creator")
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    leader = deployment.start_client_node("leader")
    for index in range(3):
        status, outcome = publish_part(leader, "table", f"earlier_{index}", b"data")
        require_setup(status == 200, f"a publish got {status}: {outcome}")
    time.sleep(0.5)
    lost_buckets = ZONAL_BUCKETS[:2]
    zonal_rules = create_outage_rules(ZONAL_BUCKETS, client="leader")
    standard_rules = create_outage_rules(["deed"], client="leader")
    deployment.set_faults(*zonal_rules, *create_outage_rules(lost_buckets))
    publish = executor.submit(publish_with_long_timeout, leader)
    time.sleep(1)
    deployment.set_faults(*zonal_rules, *standard_rules, *create_outage_rules(lost_buckets))

    deployment.run_checked_command("zonal", "disable")
    for name in lost_buckets:
        deployment.run_checked_command("zonal", "forget", name)
    exit_code, output = deployment.run_bounded_command("repair", "--discard-lost", timeout_s=100)
    print(f"deed repair exited with {exit_code}: {output[:400]}")
    successor = deployment.start_node("successor")
    status, outcome = publish_part(successor, "table", "name", b"of the successor")
    require_setup(status == 200, f"the publish after the repair got {status}: {outcome}")
    require_setup(not publish.done(), "the leader has answered before the buckets returned")

    deployment.set_faults(*(zonal_rules if IS_CONTROL else standard_rules))
    time.sleep(10)
    deployment.set_faults()
    status, outcome = publish.result()
    content = read_part(successor, "table", "name")
    print(f"the publish on the leader got {status}, and a later read got {content}")
    if status == 200 and content != (200, CONTENT):
        findings.append(f"two creates of one name were committed, and a read gets {content[1]}")
report_findings(findings, "the leader acknowledged no part that is lost")
