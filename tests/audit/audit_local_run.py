"""Runs every role of an audit on this machine, on loopback."""

import secrets
import subprocess
import sys
from pathlib import Path

from cluster_access import find_free_ports
from processes import run_processes

CLIENT_COUNT = 2
SERVER_PORT_COUNT = 3


def record_locally(directory: Path, seed: int, duration_s: float, server_count: int) -> None:
    ports = find_free_ports(2 + CLIENT_COUNT + SERVER_PORT_COUNT * server_count)
    store, clock, *addresses = (f"127.0.0.1:{port}" for port in ports)
    options = [f"--store={store}", f"--clock={clock}", f"--secret={secrets.token_hex(16)}"]
    options += ["--clients=" + ",".join(addresses[:CLIENT_COUNT])]
    options += ["--servers=" + ",".join(addresses[CLIENT_COUNT::SERVER_PORT_COUNT])]
    options += [f"--seed={seed}", f"--duration={duration_s}", f"--directory={directory}"]

    def build_command(role: str, *arguments: str) -> list[str]:
        script = Path(__file__).with_name("run_audit.py")
        return [sys.executable, str(script), role, *options, *arguments]

    store_command = build_command("store", "--emulator-arguments=--latency express --threads 2")
    servers = [build_command("server", f"--index={index}") for index in range(server_count)]
    clients = [build_command("client", f"--index={index}") for index in range(CLIENT_COUNT)]
    with run_processes([store_command, build_command("coordinator")]):
        with run_processes(servers), run_processes(clients) as client_processes:
            for process in client_processes:
                process.wait()
        with run_processes(servers):
            subprocess.run(build_command("final-reads"), check=True)
