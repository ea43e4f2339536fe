#!/usr/bin/env python3
"""TTL2: a server usually removes a part within 3 s of the end of its TTL, and commands "hand such a
table to a server" (docs/tables.md, Empty parts and TTLs).

A healthy server runs with default settings. `deed publish --ttl-ms 2000` creates a marker, and the
same command is repeated every second until it commits again. With --control, the commands go
through the server with --node. --no-gc starts the server with that option.
"""

import sys
import time
from pathlib import Path

from _deployment import Deployment, report_findings
from _shards import fail_setup

TTL_S = 2
MAX_DELAY_S = 10
TIMEOUT_S = 150

with Deployment() as deployment:
    node = deployment.start_node("server0", *(["--no-gc"] if "--no-gc" in sys.argv else []))
    input_directory = Path(deployment.directory.name, "part")
    input_directory.mkdir()
    (input_directory / "data").write_text("data")
    command = ["publish", "table", "marker", str(input_directory), "--ttl-ms", str(1000 * TTL_S)]
    command += ["--node", node["url"]] if "--control" in sys.argv else []
    if (result := deployment.run_command(*command)).returncode != 0:
        fail_setup(f"the first publish failed: {result.stderr}")
    start_time = time.monotonic()
    while time.monotonic() < start_time + TIMEOUT_S:
        time.sleep(1)
        result = deployment.run_command(*command)
        if result.returncode == 0:
            break
        if "already_exists" not in result.stdout + result.stderr:
            fail_setup(f"a publish failed: {result.stdout} {result.stderr}")
    lifetime_s = time.monotonic() - start_time
verb = "ended" if result.returncode == 0 else "still refused a publish"
summary = f"a marker with a TTL of {TTL_S} s {verb} after {lifetime_s:.0f} s"
report_findings([summary] * (lifetime_s > TTL_S + MAX_DELAY_S), summary)
