#!/usr/bin/env python3
"""WRK4: `deed backup --follow` exits only for an error that needs an operator.

A takeover restarts the leases of the views that earlier runs have left, so a table of the backup
can reach its limit of 10,000 views. The script opens those views directly, since the runs would
take 17 minutes. The follower starts after the end of their original leases. With --control, the
leader of the backup is not killed.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _backups_helpers import BACKUP_COMMAND
from _deployment import report_findings, wait_until
from _leads_helpers import IS_CONTROL, commit_mutations, create_put, get_json, has_part
from _repair import OperatorDeployment, kill_node, require

LEASE_S, VIEW_COUNT = 40, 10_000
OPEN_TARGET = f"/v1/namespaces/t/views?lease_ms={LEASE_S * 1000}"

with OperatorDeployment() as deployment:
    source_node = deployment.start_node("source")
    commit_mutations(source_node, create_put("t", "first"))
    require(deployment.run_json(*BACKUP_COMMAND)[0] == 0, "the first run failed")
    backup_node = deployment.start_node("a", prefix="backup")
    start_time = time.monotonic()
    with ThreadPoolExecutor(64) as executor:
        list(executor.map(lambda _: get_json(backup_node, OPEN_TARGET, "POST"), range(VIEW_COUNT)))
    end_time = time.monotonic() + LEASE_S
    require(time.monotonic() < start_time + LEASE_S - 5, "the views were opened too slowly")
    if not IS_CONTROL:
        kill_node(backup_node)
        backup_node = deployment.start_node("b", prefix="backup")
    time.sleep(end_time + 2 - time.monotonic())
    commit_mutations(source_node, create_put("t", "second"))
    follower = deployment.start_command(
        *BACKUP_COMMAND, "--follow", "--interval", "0.1", "--undo-period", str(LEASE_S)
    )
    wait_until(
        lambda: follower.poll() is not None or has_part(backup_node, "t", "second"),
        "the update of the backup",
        3 * LEASE_S,
    )
    try:
        errors = follower.communicate(timeout=1)[1]
        findings = [f"the follower exited with {follower.returncode}: {errors[-300:]}"]
    except subprocess.TimeoutExpired:
        findings = []
report_findings(findings, "the follower has updated the backup, and still runs")
