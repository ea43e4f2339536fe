#!/usr/bin/env python3
"""A revision and a restore point expire within `gc-retention` once 256 later logs have changed the
namespace.

Each `deed publish` in a pool without a running server leads the namespace in a log of its own. With
--control, only 200 commands run.
"""

import json
import sys
import time
from pathlib import Path

from _deployment import Deployment, report_findings

with Deployment() as deployment:

    def run_checked_command(*arguments):
        result = deployment.run_command(*arguments, "--json")
        if result.returncode != 0:
            print(f"SETUP ERROR: deed {' '.join(arguments)}: {result.stderr}")
            sys.exit(2)
        return json.loads(result.stdout)

    directory = Path(deployment.directory.name, "part")
    directory.mkdir()
    (directory / "data").write_bytes(b"data")
    run_checked_command("publish", "table", "first", str(directory))
    start_time = time.monotonic()
    revision = run_checked_command("ls", "table")["revision"]
    removal_id = run_checked_command("rm", "table", "first")["operation_id"]
    for index in range(200 if "--control" in sys.argv else 260):
        run_checked_command("publish", "table", f"part{index}", str(directory))
    results = {
        "ls --revision": deployment.run_command("ls", "table", "--revision", revision),
        "restore --before": deployment.run_command(
            "restore", "table", "--before", removal_id, "--to", "copy"
        ),
    }
    age_s = time.monotonic() - start_time
    if age_s > 480:
        print(f"SETUP ERROR: the commands took {age_s:.0f} s, which exceeds gc-retention")
        sys.exit(2)
    report_findings(
        [
            f"{command} failed after {age_s:.0f} s: {result.stderr.strip()}"
            for command, result in results.items()
            if result.returncode != 0
        ],
        "the revision and the restore point are retained",
    )
