#!/usr/bin/env python3
"""REC7: an import fails on a link that carries each of its parts in a third of the timeout.

The first slow part above 128 KiB makes the window of PartPipeline underflow, so all other parts
start at once. With --control, the run has --concurrency 1. With --defaults, it has the default
--timeout and a slower link.
"""

import os
import sys
import time
from pathlib import Path

from _deployment import report_findings
from _log import IS_CONTROL, LogDeployment, RateLimitingProxy, require_setup, stop_node

USES_DEFAULTS = "--defaults" in sys.argv
BYTES_PER_SECOND = 100_000 if USES_DEFAULTS else 1_000_000
PART_BYTES = 1_000_000
PART_COUNT = 30

with LogDeployment() as deployment:
    stop_node(deployment.start_node("server0"))
    source_directory = Path(deployment.directory.name, "source")
    source_directory.mkdir()
    for index in range(PART_COUNT):
        (source_directory / f"part_{index}").write_bytes(os.urandom(PART_BYTES))
    proxy = RateLimitingProxy(deployment.endpoint, BYTES_PER_SECOND)
    deployment.endpoint = proxy.url
    options = ["--timeout", "3"] * (not USES_DEFAULTS) + ["--concurrency", "1"] * IS_CONTROL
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
report_findings([f"the import failed: {summary}"] * (exit_code != 0), summary)
