"""The CPU time, memory and network traffic of a host and of its processes."""

import os
import time
from pathlib import Path

from fleet_timeline import Sample

MICROSECONDS_PER_TICK = 10**6 // os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
MEMORY_BYTES = os.sysconf("SC_PHYS_PAGES") * PAGE_BYTES


def sample_host() -> Sample:
    """The CPU time includes what other tenants stole. The traffic is the busiest interface's."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    totals = {
        "host.cpu_us": (sum(ticks) - ticks[3] - ticks[4]) * MICROSECONDS_PER_TICK,
        "host.stolen_cpu_us": ticks[7] * MICROSECONDS_PER_TICK,
    }
    rows = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    for name, column in (("host.received_bytes", 1), ("host.sent_bytes", 9)):
        totals[name] = max((int(row[column]) for row in rows if row[0] != "lo:"), default=0)
    return Sample(0, totals, {})


def read_busiest_thread(pid: int) -> tuple[int, int]:
    """Returns the microseconds for which it has run, and for which it has waited for a core."""
    rows = [path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return max(((int(row[0]) // 1000, int(row[1]) // 1000) for row in rows), default=(0, 0))


def sample_process(kind: str, pid: int) -> Sample:
    """Raises OSError if the process has ended."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_us = (int(fields[11]) + int(fields[12])) * MICROSECONDS_PER_TICK
    resident_bytes = int(fields[21]) * PAGE_BYTES
    run_us, wait_us = read_busiest_thread(pid)
    uptime_us = int(time.clock_gettime(time.CLOCK_BOOTTIME) * 10**6)
    totals = {
        f"{kind}.cpu_us": cpu_us,
        f"{kind}.elapsed_us": uptime_us - int(fields[19]) * MICROSECONDS_PER_TICK,
        f"{kind}.thread_run_us": run_us,
        f"{kind}.thread_wait_us": wait_us,
    }
    return Sample(pid, totals, {f"{kind}.resident_bytes": resident_bytes})
