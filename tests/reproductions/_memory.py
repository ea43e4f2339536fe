"""Shared code of the scripts about memory-limit."""

import re
from pathlib import Path

from _deployment import report_findings

MEMORY_LIMIT_MIB = 256
MEMORY_LIMIT_OPTIONS = ("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB")


def report_peak_memory(node):
    status = Path(f"/proc/{node['process'].pid}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
    message = f"the peak resident memory is {peak_mib} MiB, and the limit {MEMORY_LIMIT_MIB} MiB"
    report_findings([message] if peak_mib > MEMORY_LIMIT_MIB else [], message)
