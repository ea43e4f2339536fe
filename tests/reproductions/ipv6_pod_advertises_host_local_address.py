#!/usr/bin/env python3
"""ops/kubernetes.yml: in an IPv6 cluster, replacing 0.0.0.0 with [::] gives a working pool.

Three nodes run in network namespaces that resemble the pods of an IPv6 cluster of Amazon EKS on
three hosts. They reach each other over IPv6. They reach the store, which has only an IPv4 address,
from a host-local address in 169.254.172.0/22. `deed bench` then writes through all three. With
--control, each node has its IPv6 address as `peer-advertise`.
"""

import contextlib
import ctypes
import os
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import yaml
from _deployment import BIN_DIRECTORY, Deployment, report_findings, wait_until

IS_CONTROL = "--control" in sys.argv
STORE_ADDRESS = "192.0.2.1"
STORE_PORT = 9000
TOKEN = "token-of-this-test-0123456789abcdef"

if "--isolated" not in sys.argv:
    isolation_command = ["unshare", "--map-root-user", "--net", sys.executable]
    os.execvp("unshare", [*isolation_command, *sys.argv, "--isolated"])


def run_ip_commands(commands, prefix=()):
    result = subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True)
    if result.returncode != 0:
        print("SETUP ERROR: cannot configure the network namespaces")
        sys.exit(2)


def create_store_listener(namespace_path):
    """Moves the calling thread into that network namespace."""
    with open(namespace_path, "rb") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
    return socket.create_server((STORE_ADDRESS, STORE_PORT), backlog=1024)


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while chunk := source.recv(1 << 16):
            destination.sendall(chunk)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def forward_connections(listener, port):
    """Stands for the host's NAT."""
    while True:
        client, _ = listener.accept()
        server = socket.create_connection(("127.0.0.1", port))
        for pair in ((client, server), (server, client)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def read_manifest_arguments(pod_address):
    """Returns the manifest's arguments that use the pod's address."""
    documents = yaml.safe_load_all(Path("ops/kubernetes.yml").read_text())
    [stateful_set] = [document for document in documents if document["kind"] == "StatefulSet"]
    container = stateful_set["spec"]["template"]["spec"]["containers"][0]
    return [
        argument.replace(f"$({variable['name']})", pod_address)
        for variable in container["env"]
        for argument in container["args"]
        if "status.podIP" in str(variable) and f"$({variable['name']})" in argument
    ]


def start_pod(deployment, number):
    holder = subprocess.Popen(["unshare", "--net", "sleep", "600"])
    deployment.processes.append(holder)
    namespace_path = f"/proc/{holder.pid}/ns/net"
    wait_until(
        lambda: os.readlink(namespace_path) != os.readlink("/proc/self/ns/net"), "a namespace"
    )
    prefix = ["/usr/bin/nsenter", f"--net={namespace_path}"]
    pod_address = f"2001:db8::{number}"
    host_local_address = "169.254.172.2"  # Each host assigns these addresses from the start.
    run_ip_commands(
        [f"link add pod{number} up master pods type veth peer name eth0 netns {holder.pid}"]
    )
    run_ip_commands(
        [
            "link set lo up",
            "link set eth0 up",
            f"address add {pod_address}/64 dev eth0 nodad",
            f"address add {host_local_address}/32 dev lo",
            f"route add local {STORE_ADDRESS}/32 dev lo src {host_local_address}",
        ],
        prefix,
    )
    with ThreadPoolExecutor(1) as executor:
        listener = executor.submit(create_store_listener, namespace_path).result()
    store_port = urlsplit(deployment.endpoint).port
    threading.Thread(target=forward_connections, args=(listener, store_port), daemon=True).start()
    node = deployment.start_process(
        [*prefix, BIN_DIRECTORY / "deed", "node", "--server-id", f"pod-{number}"]
        + ["--pool", "s3://deed/pool", "--endpoint", f"http://{STORE_ADDRESS}:{STORE_PORT}"]
        + ["--listen", "[::]:9100", "--peer-listen", "[::]:9101"]
        + (
            ["--peer-advertise", f"[{pod_address}]"]
            if IS_CONTROL
            else read_manifest_arguments(pod_address)
        )
    )
    return node | {"url": f"http://[{pod_address}]:9100"}


run_ip_commands(
    ["link set lo up", "link add pods up type bridge", "address add 2001:db8::ff/64 dev pods nodad"]
)
with Deployment() as deployment:
    deployment.environment["DEED_TOKEN"] = TOKEN
    nodes = [start_pod(deployment, number) for number in (1, 2, 3)]
    bench = subprocess.run(
        [BIN_DIRECTORY / "deed", "bench", "--rate", "40", "--duration", "20"]
        + [f"--node={node['url']}" for node in nodes],
        env=deployment.environment,
        capture_output=True,
        text=True,
        check=False,
    )
    status = deployment.run_command("status")
    warning_count = sum(node["log_path"].read_text().count("level=warning") for node in nodes)
print(bench.stdout, bench.stderr, status.stdout, sep="")
if bench.returncode != 0:
    print(f"SETUP ERROR: deed bench has exited with {bench.returncode}")
    sys.exit(2)
addresses = sorted({node["peer_address"] for node in nodes})
message = f"the nodes advertise {addresses}, and log {warning_count} warnings in 20 s"
report_findings([message] * (status.returncode != 0), message)
