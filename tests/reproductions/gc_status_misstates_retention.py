#!/usr/bin/env python3
"""`deed gc status` must state the retention period that keeps `deed gc run` from deleting garbage.

No server has ever opened the pool, as in a backup. With --control, one runs.
"""

import json
import os
import sys
from pathlib import Path

from _deployment import Deployment, report_findings
from _user import exit_with_setup_error


def run_successfully(*arguments):
    result = deployment.run_command(*arguments, "--json")
    if result.returncode != 0:
        exit_with_setup_error(f"deed {arguments[0]}: {result.stderr}")
    return json.loads(result.stdout)


with Deployment() as deployment:
    if "--control" in sys.argv:
        deployment.start_node("server-0")
    part_directory = Path(deployment.directory.name, "part")
    part_directory.mkdir()
    (part_directory / "data").write_bytes(os.urandom(3 << 20))
    run_successfully("publish", "table", "part", part_directory)
    run_successfully("rm", "table", "part")
    run_successfully("gc", "run")
    run_successfully("gc", "run")
    blob_count = len(deployment.list_keys("pool/blobs/"))
    status = run_successfully("gc", "status")
    summary = (
        f"after two runs, {blob_count} removed blob is stored; gc status has retention_ms "
        f"{status['retention_ms']}, reclaimable_bytes {status['reclaimable_bytes']} and blocker "
        f"{status['blocker']!r}"
    )
    is_misstated = blob_count > 0 and (status["retention_ms"] == 0 or not status["blocker"])
    report_findings([summary] if is_misstated else [], summary)
