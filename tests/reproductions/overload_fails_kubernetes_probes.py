#!/usr/bin/env python3
"""docs/operations.md: a node that gets more requests than it can serve keeps working.

`deed bench` overloads one node for 55 s. The script sends the liveness and readiness probes of
ops/kubernetes.yml as a kubelet does: each on a new connection, with the manifest's settings or the
defaults of Kubernetes. With --control, the load is far below the node's capacity.
"""

import contextlib
import http.client
import json
import re
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import yaml
from _deployment import BIN_DIRECTORY, Deployment, report_findings

IS_CONTROL = "--control" in sys.argv
DURATION_S = 55
PARTS_PER_SECOND = 500 if IS_CONTROL else 50_000
PROBE_DEFAULTS = {"periodSeconds": 10, "timeoutSeconds": 1, "failureThreshold": 3}
WORKLOAD = {"files_per_part": 1, "part_median_bytes": 100, "part_p99_bytes": 200}


def read_probes():
    documents = yaml.safe_load_all(Path("ops/kubernetes.yml").read_text())
    [stateful_set] = [document for document in documents if document["kind"] == "StatefulSet"]
    container = stateful_set["spec"]["template"]["spec"]["containers"][0]
    return {
        name: PROBE_DEFAULTS | container[name]
        for name in ("livenessProbe", "readinessProbe")
        if {"tcpSocket", "httpGet"} & container.get(name, {}).keys()
    }


def send_probe(probe, node):
    """Returns False after a timeout or an error. Any response counts as a success."""
    port = (probe.get("tcpSocket") or probe["httpGet"])["port"]
    urls = {"api": node["url"], "peer": f"//{node['peer_address']}", "health": node["health_url"]}
    address = urlsplit(urls[port])
    with (
        contextlib.suppress(OSError),
        socket.create_connection((address.hostname, address.port), probe["timeoutSeconds"]) as peer,
    ):
        if "httpGet" not in probe:
            return True
        peer.sendall(f"GET {probe['httpGet']['path']} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode())
        return bool(peer.recv(100))
    return False


def run_probes(probe, node, deadline):
    """Returns a character for each probe: "." for a success, and "F" for a failure."""
    results = ""
    while (start_time := time.monotonic()) < deadline:
        results += "." if send_probe(probe, node) else "F"
        time.sleep(max(0, min(deadline, start_time + probe["periodSeconds"]) - time.monotonic()))
    return results


def read_metrics(connection):
    connection.request("GET", "/metrics")
    return connection.getresponse().read().decode()


def get_commit_count(metrics):
    return int(re.search(r'deed_operations_total{outcome="committed"} (\d+)', metrics)[1])


probes = read_probes()
with Deployment() as deployment, ThreadPoolExecutor() as executor:
    node = deployment.start_node("server", "--health-listen", "127.0.0.1:0")
    connection = http.client.HTTPConnection(urlsplit(node["url"]).netloc, timeout=30)
    read_metrics(connection)
    workload_path = Path(deployment.directory.name, "workload.json")
    workload_path.write_text(json.dumps(WORKLOAD))
    deployment.processes.append(
        subprocess.Popen(
            [BIN_DIRECTORY / "deed", "bench", "--node", node["url"], "--workload", workload_path]
            + ["--rate", str(PARTS_PER_SECOND), "--duration", str(2 * DURATION_S)],
            env=deployment.environment,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )
    deadline = time.monotonic() + DURATION_S
    futures = {
        name: executor.submit(run_probes, probe, node, deadline) for name, probe in probes.items()
    }
    time.sleep(DURATION_S - 10)
    earlier_commit_count = get_commit_count(read_metrics(connection))
    time.sleep(10)
    commit_rate = (get_commit_count(read_metrics(connection)) - earlier_commit_count) // 10
    results = {name: future.result() for name, future in futures.items()}
print(f"{commit_rate} commits a second in the last 10 s; probes: {results}")
if commit_rate == 0 or (not IS_CONTROL and commit_rate > 0.9 * PARTS_PER_SECOND):
    print("SETUP ERROR: the node is idle, or the load is below its capacity")
    sys.exit(2)
findings = [
    f"{name} fails {probe['failureThreshold']} times in a row at {commit_rate} commits a second"
    for name, probe in probes.items()
    if "F" * probe["failureThreshold"] in results[name]
]
report_findings(
    findings, "a kubelet would neither restart the node nor remove it from its services"
)
