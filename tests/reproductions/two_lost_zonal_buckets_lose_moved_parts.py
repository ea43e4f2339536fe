#!/usr/bin/env python3
"""X3: if two zonal buckets are lost, only "the parts and changes that had not moved to the standard
bucket" may be lost.

The parts of this script were published before `deed zonal enable`, so they were never in a zonal
bucket. With --control, only one bucket is lost. With --recreate, the lost buckets return empty.
"""

import sys

from _deployment import publish_part, read_part, report_findings
from _log import IS_CONTROL, ZONAL_BUCKETS, LogDeployment, require_setup, stop_node

NODE_OPTIONS = ("--gc-interval", "1")

with LogDeployment() as deployment:
    node = deployment.start_node("server-a", *NODE_OPTIONS)
    require_setup(
        publish_part(node, "events", "old_part", b"in the standard bucket")[0] == 200,
        "the publish failed",
    )
    stop_node(node)
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    node = deployment.start_node("server-a", *NODE_OPTIONS)
    require_setup(
        publish_part(node, "events", "recent_part", b"may be lost")[0] == 200, "the publish failed"
    )
    deployment.run_checked_command("gc", "run", "--rounds", "2")

    lost_buckets = ZONAL_BUCKETS[: 1 if IS_CONTROL else 2]
    for bucket in lost_buckets:
        deployment.delete_zonal_bucket(bucket)
        if "--recreate" in sys.argv:
            deployment.create_zonal_bucket(bucket)

    def run_recovery_command(*arguments):
        exit_code, output = deployment.run_bounded_command(
            *arguments, "--timeout", "10", timeout_s=40
        )
        print(f"deed {' '.join(arguments)}: exit code {exit_code}: {output[:160]}")

    # Every documented remedy, first while the leader still runs, and again after its restart.
    run_recovery_command("zonal", "disable")
    for bucket in lost_buckets:
        run_recovery_command("zonal", "forget", bucket)
    run_recovery_command("repair", "--discard-lost")
    stop_node(node)
    node = deployment.start_node("server-a", *NODE_OPTIONS)
    run_recovery_command("repair", "--discard-lost")

    findings = []
    status, body = read_part(node, "events", "old_part")
    if (status, body) != (200, b"in the standard bucket"):
        findings.append(
            f"old_part, which was never in a zonal bucket, is unreadable: {status} {body[:140]}"
        )
    status, outcome = publish_part(node, "events", "new_part", b"new")
    if status != 200:
        findings.append(f"a new publish is {outcome.get('outcome')}")
    exit_code, output = deployment.run_bounded_command(
        "gc", "run", "--rounds", "1", "--max-duration", "20"
    )
    if exit_code != 0:
        findings.append(f"the collector commits no round: {output[:160]}")
    report_findings(
        findings, "the parts in the standard bucket are readable, and the pool works again"
    )
