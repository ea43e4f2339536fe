#!/usr/bin/env python3
"""REC5, B8: a log segment is sent over ten times through a slow proxy that loses nothing.

Small requests are fast, and the socket buffers accept a whole segment, so its PUT is hedged again
and again while the first copy is still in transfer. With --control, the proxy has 1 GB/s.
"""

import os
import time
from pathlib import Path

from _deployment import report_findings
from _log import IS_CONTROL, LogDeployment, RateLimitingProxy, require_setup, stop_node

BYTES_PER_SECOND = 1_000_000_000 if IS_CONTROL else 1_000_000
PART_BYTES = 200_000
PART_COUNT = 15

with LogDeployment() as deployment:
    stop_node(deployment.start_node("server0"))
    source_directory = Path(deployment.directory.name, "source")
    source_directory.mkdir()
    for index in range(PART_COUNT):
        (source_directory / f"part_{index}").write_bytes(os.urandom(PART_BYTES))
    proxy = RateLimitingProxy(deployment.endpoint, BYTES_PER_SECOND)
    deployment.endpoint = proxy.url
    start_time = time.monotonic()
    exit_code, output = deployment.run_bounded_command(
        "import", "table", source_directory, timeout_s=300
    )
    require_setup(exit_code != 2, output)
upload_ratio = proxy.transferred_bytes["upload"] / (PART_BYTES * PART_COUNT)
summary = (
    f"the import uploaded {upload_ratio:.1f} times its file bytes, and exited with {exit_code} "
    f"after {time.monotonic() - start_time:.0f} s"
)
report_findings([summary] * (upload_ratio > 3), summary)
