"""A node of `deed cluster up` exits with 1 at its restart, because another listener has its port.

The node is killed, and restarted with the command in cluster.json, as docs/cli.md describes. In
between, this script asks the kernel for a free port, as each process with `--listen HOST:0` and
each `deed gc run` does, and repeats that until it gets one of the node's. With --control, it keeps
no port. The script runs in a private network namespace with the default range of ports.
"""

import contextlib
import json
import os
import select
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

from _deployment import BIN_DIRECTORY, report_findings
from _recovery import enter_network_namespace
from _stress_helpers import IS_CONTROL, fail_setup

MAX_BIND_COUNT = 200_000


def bind_free_port():
    listener = socket.socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(("127.0.0.1", 0))
    return listener


enter_network_namespace()
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
    environment = {
        "PATH": os.environ["PATH"],
        "HOME": directory,
        "AWS_EC2_METADATA_DISABLED": "true",
    }

    def run_cluster_command(*arguments):
        command = [BIN_DIRECTORY / "deed", "cluster", *arguments, f"--dir={directory}"]
        return subprocess.run(command, env=environment, capture_output=True, check=False)

    cleanup.callback(run_cluster_command, "down")
    if (result := run_cluster_command("up", "--nodes=2", "--in-memory")).returncode != 0:
        fail_setup(f"deed cluster up failed: {result.stderr!r}")
    node = json.loads(Path(directory, "cluster.json").read_text())["nodes"][1]
    ports = {int(node[field].rpartition(":")[2]) for field in ("url", "s3_url")}
    process_descriptor = os.pidfd_open(node["pid"])
    signal.pidfd_send_signal(process_descriptor, signal.SIGKILL)
    select.select([process_descriptor], [], [], 10)

    for bind_count in range(1, 1 + (0 if IS_CONTROL else MAX_BIND_COUNT)):
        listener = bind_free_port()
        if listener.getsockname()[1] in ports:
            print(f"request {bind_count} for a free port got {listener.getsockname()[1]}")
            cleanup.enter_context(listener).listen()
            break
        listener.close()

    process = subprocess.Popen(
        node["command"],
        env=environment | node["env"],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    findings = []
    if not process.stdout.readline():
        error = process.stderr.read().strip()
        findings.append(f"the restarted node exited with {process.wait()}: {error}")
    report_findings(findings, "the restarted node is ready")
