#!/usr/bin/env python3
"""MIG1, REC7: a repeated import fails on a link on which a first import of its parts succeeds.

Each skipped part enlarges the window of PartPipeline although it uploads nothing, so the remaining
parts start at once. With --control, the source lacks the parts that were already imported. With
--defaults, the run has the default --timeout and a slower link.
"""

import os
import sys
import time
from pathlib import Path

from _deployment import report_findings
from _log import IS_CONTROL, LogDeployment, RateLimitingProxy, require_setup

USES_DEFAULTS = "--defaults" in sys.argv
BYTES_PER_SECOND = 100_000 if USES_DEFAULTS else 1_000_000
PART_BYTES = 200_000
IMPORTED_PART_COUNT = 300
REMAINING_PART_COUNT = 100

with LogDeployment() as deployment:
    source_directory = Path(deployment.directory.name, "source")
    source_directory.mkdir()
    paths = [
        source_directory / f"part_{index:03}"
        for index in range(IMPORTED_PART_COUNT + REMAINING_PART_COUNT)
    ]
    for path in paths[:IMPORTED_PART_COUNT]:
        path.write_bytes(os.urandom(PART_BYTES))
    exit_code, output = deployment.run_bounded_command("import", "table", source_directory)
    require_setup(exit_code == 0, output)
    for path in paths[IMPORTED_PART_COUNT:]:
        path.write_bytes(os.urandom(PART_BYTES))
    if IS_CONTROL:
        for path in paths[:IMPORTED_PART_COUNT]:
            path.unlink()
    proxy = RateLimitingProxy(deployment.endpoint, BYTES_PER_SECOND)
    deployment.endpoint = proxy.url
    options = ["--timeout", "3"] * (not USES_DEFAULTS)
    start_time = time.monotonic()
    exit_code, output = deployment.run_bounded_command(
        "import", "table", source_directory, *options, timeout_s=700
    )
    require_setup(exit_code != 2, output)
    print(output[-500:])
summary = (
    f"exit code {exit_code} after {time.monotonic() - start_time:.0f} s and "
    f"{proxy.transferred_bytes['upload'] / 1e6:.0f} MB of uploads"
)
report_findings([f"the repeated import failed: {summary}"] * (exit_code != 0), summary)
