#!/usr/bin/env python3
"""ZON3: the buckets of an inactive set may be deleted once `deed zonal status` shows no segments in
them.

The status ignores logs that are still open in those buckets. Such a log can never be read or sealed
afterwards. With --control, the script waits until the server has replaced its log before it asks
for the status.
"""

import time

from _deployment import publish_part, read_part, report_findings, wait_until
from _log import IS_CONTROL, ZONAL_BUCKETS, LogDeployment, get_status, require_setup, stop_node

# These only shorten the time until an idle pool has no segments in its zonal buckets.
NODE_OPTIONS = ("--gc-interval", "1", "--gc-retention", "30")


def has_no_segments(deployment):
    return not any(
        bucket["holds_segments"] or bucket["error"] for bucket in deployment.get_zonal_buckets()
    )


with LogDeployment() as deployment:
    stop_node(deployment.start_node("server-a", *NODE_OPTIONS))
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    node = deployment.start_node("server-a", *NODE_OPTIONS)
    require_setup(
        publish_part(node, "events", "part_1", b"acknowledged")[0] == 200, "the publish failed"
    )
    deployment.run_checked_command(
        "gc", "erase"
    )  # docs/zonal-logs.md: "`deed gc erase` gets there sooner."
    wait_until(lambda: has_no_segments(deployment), "the move of part_1 to the standard bucket", 45)

    zonal_log_id = get_status(node)["log_id"]
    deployment.run_checked_command("zonal", "disable")
    if IS_CONTROL:
        wait_until(
            lambda: get_status(node)["log_id"] not in ("", zonal_log_id),
            "the replacement of the log",
            30,
        )
    wait_until(lambda: has_no_segments(deployment), "a status without segments", 45)
    print(deployment.run_checked_command("zonal", "status"), end="")
    for bucket in ZONAL_BUCKETS:
        deployment.delete_zonal_bucket(bucket)

    time.sleep(16)
    acknowledged = {"part_1": b"acknowledged"}
    if publish_part(node, "events", "part_2", b"acknowledged later")[0] == 200:
        acknowledged["part_2"] = b"acknowledged later"
    stop_node(node)
    node = deployment.start_node("server-a", *NODE_OPTIONS)
    for arguments in [("zonal", "forget", bucket) for bucket in ZONAL_BUCKETS] + [
        ("repair", "--timeout", "5")
    ]:
        exit_code, output = deployment.run_bounded_command(*arguments)
        print(f"deed {' '.join(arguments)}: exit code {exit_code}: {output[:160]}")

    findings = []
    for name, content in acknowledged.items():
        status, body = read_part(node, "events", name)
        if (status, body) != (200, content):
            findings.append(f"the acknowledged {name} is unreadable: {status} {body[:140]}")
    status, outcome = publish_part(node, "events", "part_3", b"new")
    if status != 200:
        findings.append(f"a new publish is {outcome.get('outcome')}")
    report_findings(findings, "all parts are readable after the buckets were deleted")
