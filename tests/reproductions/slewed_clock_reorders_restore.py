#!/usr/bin/env python3
"""VIEW4, REC1: a restore gives a state that existed, and nodes need no synchronized clocks.

Two of four servers are 100 ms ahead while parts are published one after another into a split
table. Then their clocks lose that time gradually. The state before each part must have exactly the
earlier ones, or be `expired`. A preloaded library shifts the wall clock and the monotonic clock by
the same amount, as Linux does for a time daemon; libfaketime cannot.
With --control, all clocks agree throughout, and no state may be `expired`.
"""

import json
import mmap
import subprocess
import sys
import time
from pathlib import Path

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup, spread_namespace

is_control = "--control" in sys.argv
# The error falls by 50 ms a second, which chrony permits by default, and ends at the time that the
# file states.
LIBRARY_SOURCE = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long convert_to_ns(struct timespec time) { return time.tv_sec * 1000000000 + time.tv_nsec; }

int clock_gettime(clockid_t clock, struct timespec* time) {
  static volatile long* end_time_ns;
  if (!end_time_ns) {
    end_time_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SLEW_END_FILE"), O_RDONLY), 0);
  }
  int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC)) {
    struct timespec now;
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
    long error_ns = (*end_time_ns - convert_to_ns(now)) / 20;
    error_ns = error_ns < 0 ? 0 : error_ns > 100000000 ? 100000000 : error_ns;
    long time_ns = convert_to_ns(*time) + error_ns;
    *time = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
  }
  return result;
}
"""

with Deployment() as deployment:
    library_path = Path(deployment.directory.name, "slew.so")
    end_time_path = Path(deployment.directory.name, "slew_end")
    compiler_command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
    if subprocess.run(compiler_command, input=LIBRARY_SOURCE.encode(), check=False).returncode:
        fail_setup("cc cannot build the library")
    end_time_path.write_bytes((0 if is_control else 2**62).to_bytes(8, sys.byteorder))
    with end_time_path.open("r+b") as end_time_file:
        end_time_ns = memoryview(mmap.mmap(end_time_file.fileno(), 8)).cast("q")
    fast_clock = {"LD_PRELOAD": str(library_path), "SLEW_END_FILE": str(end_time_path)}
    nodes = [
        deployment.start_node(
            f"server{index}", "--split-load", "20", environment=fast_clock if index % 2 else None
        )
        for index in range(4)
    ]
    connection = Connection(nodes[0])
    connection.publish_part("table", "seed")
    spread_namespace(nodes, "table")
    names = [f"part_{index:02}" for index in range(20)]
    operation_ids = [connection.publish_part("table", name)["operation_id"] for name in names]
    time.sleep(2)
    if not is_control:
        end_time_ns[0] = time.monotonic_ns() + 2 * 10**9
    time.sleep(3)
    findings = []
    for index, operation_id in enumerate(operation_ids):
        target = f"restored_{index}"
        status, report = connection.send_json(
            "POST",
            "/v1/namespaces/table/restores",
            json.dumps({"to_namespace": target, "before": operation_id, "prefix": "part_"}),
        )
        if status != 200 and (status != 410 or is_control):
            fail_setup(f"the restore got status {status}, {report}")
        restored_names = [part["name"] for part in connection.list_page(target)["parts"]]
        if status == 200 and restored_names != names[:index]:
            numbers = " ".join(name[-2:] for name in restored_names)
            findings.append(f"the state before {names[index]} has the parts [{numbers}]")
report_findings(findings[:3], "each restore gave the state before its operation, or was expired")
