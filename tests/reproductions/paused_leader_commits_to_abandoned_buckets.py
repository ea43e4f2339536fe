#!/usr/bin/env python3
"""B1, B2, ZON5: a paused leader commits nothing in a set of zonal buckets that a repair abandoned.

The leader is paused like a virtual machine, whose clocks do not advance meanwhile. Two zonal
buckets are unreachable, and the operator follows "Two lost buckets" in docs/zonal-logs.md. Another
node then commits a name. The buckets return, and the leader resumes with a publish of that name and
one of a new name. With --control, the leader's clocks advance during the pause. Needs cc.
"""

import math
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import publish_part, read_part, report_findings
from _log import ZONAL_BUCKETS, LogDeployment, require_setup
from _stores_helpers import IS_CONTROL, FakeClock

findings = []
with LogDeployment("--latency", "s3") as deployment, ThreadPoolExecutor() as executor:
    successor = deployment.start_node("successor")
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    clock = FakeClock(deployment, "leader")
    leader = deployment.start_node("leader", environment=clock.environment)
    for index in range(20):
        status, outcome = publish_part(leader, "table", f"earlier_{index}", b"data")
        require_setup(status == 200, f"a publish got {status}: {outcome}")
    leader["process"].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    pause_time = time.monotonic()

    lost_buckets = ZONAL_BUCKETS[:2]
    deployment.set_faults(
        *({"bucket": name, "error_before_apply": 1, "read_error": 1} for name in lost_buckets)
    )
    deployment.run_checked_command("zonal", "disable")
    for name in lost_buckets:
        deployment.run_checked_command("zonal", "forget", name)
    exit_code, output = deployment.run_bounded_command("repair", "--discard-lost", timeout_s=100)
    print(f"deed repair exited with {exit_code}: {output[:600]}")
    status, outcome = publish_part(successor, "table", "name", b"of the successor")
    require_setup(status == 200, f"the publish after the repair got {status}: {outcome}")
    deployment.set_faults()

    publishes = {
        name: executor.submit(publish_part, leader, "table", name, b"of the leader")
        for name in ("name", "new_name")
    }
    time.sleep(0.3)
    pause_s = math.ceil(time.monotonic() - pause_time)
    time.sleep(pause_time + pause_s - time.monotonic())
    if not IS_CONTROL:
        clock.set_offset(-pause_s, -pause_s)
    leader["process"].send_signal(signal.SIGCONT)
    for name, publish in publishes.items():
        status, outcome = publish.result()
        content = read_part(successor, "table", name)
        print(f"the publish of {name} got {status}, and a later read got {content}")
        if status == 200 and content != (200, b"of the leader"):
            findings.append(
                f"the publish of {name} was committed, and a read gets {content[0]} "
                f"{content[1][:24]}"
            )
report_findings(findings, "the resumed leader acknowledged no part that is lost")
