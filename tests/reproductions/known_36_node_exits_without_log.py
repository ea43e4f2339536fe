#!/usr/bin/env python3
"""A starting node exits if the store rejects the writes that open its log for 30 s.

With --control, the fault lasts for 5 s instead of 40 s.
"""

import json
import subprocess
import time

from _deployment import BIN_DIRECTORY, publish_part, report_findings
from _log import IS_CONTROL, LogDeployment, stop_node

with LogDeployment() as deployment:
    stop_node(deployment.start_node("server-a"))
    deployment.set_faults({"key_prefix": "pool/logs/", "methods": ["PUT"], "error_before_apply": 1})
    process = subprocess.Popen(
        [
            BIN_DIRECTORY / "deed",
            "node",
            "--server-id",
            "server-a",
            "--pool",
            "s3://deed/pool",
            "--endpoint",
            deployment.endpoint,
            "--listen",
            "127.0.0.1:0",
            "--peer-listen",
            "127.0.0.1:0",
        ],
        env=deployment.environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    deployment.processes.append(process)
    time.sleep(5 if IS_CONTROL else 40)
    deployment.set_faults()

    findings = []
    if not (ready_line := process.stdout.readline()):
        findings.append(
            f"the node exited with code {process.wait()}: "
            f"{process.stderr.read().splitlines()[-1][:160]}"
        )
    elif not any(
        publish_part(json.loads(ready_line), "events", f"part_{index}", b"x")[0] == 200
        for index in range(5)
    ):
        findings.append("the node commits nothing after the fault")
    report_findings(findings, "the node serves after the fault")
