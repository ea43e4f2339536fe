#!/usr/bin/python3
"""DeleteObjects takes 12 ms for each key, as on a Ceph RGW 16.2 with hard disks, which deletes the
keys in sequence.

A proxy adds that time to the emulator's DeleteObjects, and changes nothing else. With --control it
adds 2 ms.
"""

import os
import time

from _assumptions import IS_CONTROL, StoreDeployment, StoreProxy, require_setup
from _deployment import publish_part, report_findings

KEY_DELAY_S = 0.002 if IS_CONTROL else 0.012
PART_COUNT = 1100
MAX_ERASE_S = 110


class SlowDeleteProxy(StoreProxy):
    key_counts = []

    def handle_exchange(self, method, target, headers, body):
        reply = self.forward_request(method, target, headers, body)
        if method == "POST":
            self.key_counts.append(body.count(b"<Key>"))
            time.sleep(KEY_DELAY_S * body.count(b"<Key>"))
        return reply


with StoreDeployment("emulator") as deployment:
    node = deployment.start_node("server-a")
    for index in range(PART_COUNT):
        require_setup(
            publish_part(node, "events", f"part-{index}", os.urandom(100))[0] == 200,
            "a publish failed",
        )
    deployment.run_json_command("drop", "events", "--permanent")
    node["process"].terminate()
    node["process"].wait()
    proxy = SlowDeleteProxy(deployment.endpoint)
    deployment.endpoint = proxy.url
    start_time = time.monotonic()
    erasure = deployment.run_command("gc", "erase", "--max-duration", str(MAX_ERASE_S))
    duration_s = time.monotonic() - start_time
    findings = []
    if erasure.returncode != 0:
        status = deployment.run_json_command("gc", "status")
        findings.append(
            f"deed gc erase exited with {erasure.returncode} after {duration_s:.0f} s and "
            f"{proxy.key_counts.count(1000)} requests of 1,000 keys; backlog of "
            f"{status['backlog_object_count']} objects, "
            f"{len(deployment.list_keys('pool/logs/'))} keys "
            f"under logs/: {erasure.stderr.strip()[-260:]}"
        )
    report_findings(
        findings,
        f"the erasure took {duration_s:.0f} s, with up to {max(proxy.key_counts)} keys per request",
    )
