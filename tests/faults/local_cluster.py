"""Controls the processes of a cluster that `deed cluster up` started."""

import json
import os
import select
import signal
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

TIMEOUT_S = 120
JsonObject = dict[str, Any]

# The cluster is on loopback, so the caller's proxy settings do not apply.
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def request_json(url: str, method: str = "GET", body: JsonObject | None = None) -> JsonObject:
    """Raises OSError unless the response has a 2xx status."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, method=method)
    with _OPENER.open(request, timeout=TIMEOUT_S) as response:
        result: JsonObject = json.loads(response.read() or "{}")
    return result


class NodeProcess:
    """One node. Signals go through a pidfd, so they cannot reach a process that reuses the pid."""

    def __init__(self, description: JsonObject, log_path: Path) -> None:
        self.description = description
        self.server_id: str = description["server_id"]
        self.url: str = description["url"]
        self.log_path = log_path
        self._pidfd = os.pidfd_open(description["pid"])
        self._child: subprocess.Popen[bytes] | None = None

    def wait_for_exit(self, timeout_s: float) -> bool:
        """Returns whether the process has exited."""
        has_exited = bool(select.select([self._pidfd], [], [], timeout_s)[0])
        if has_exited and self._child:
            self._child.wait()
        return has_exited

    def check_running(self) -> None:
        if self.wait_for_exit(0):
            # Only the parent of a process learns its exit code.
            code = self._child.returncode if self._child else "unknown"
            raise RuntimeError(f"{self.server_id} exited with code {code}; see {self.log_path}")

    def send_signal(self, signal_number: signal.Signals) -> None:
        self.check_running()
        signal.pidfd_send_signal(self._pidfd, signal_number)

    def restart(self, environment: dict[str, str]) -> None:
        """Starts a killed node on its ports, without waiting until it is ready."""
        if not self.wait_for_exit(TIMEOUT_S):
            raise RuntimeError(f"{self.server_id} still runs {TIMEOUT_S} s after SIGKILL")
        os.close(self._pidfd)
        with self.log_path.open("ab") as log:
            self._child = subprocess.Popen(
                self.description["command"],
                env=environment | self.description["env"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # A paused member of the caller's process group gets SIGHUP when its shell exits.
                start_new_session=True,
            )
        self._pidfd = os.pidfd_open(self._child.pid)
        self.description["pid"] = self._child.pid

    def close(self) -> None:
        self.wait_for_exit(TIMEOUT_S)
        os.close(self._pidfd)


class LocalCluster:
    """An emulator and nodes in `directory`. `arguments` are options of `deed cluster up`."""

    def __init__(self, deed_path: Path, directory: Path, arguments: list[str]) -> None:
        self.deed_path = deed_path
        self.directory = directory
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("AWS_", "DEED_"))
        } | {"AWS_EC2_METADATA_DISABLED": "true"}
        self.run_deed("cluster", "up", "--dir", str(directory), *arguments)
        self._description: JsonObject = json.loads((directory / "cluster.json").read_text())
        self.nodes = [
            NodeProcess(node, directory / "logs" / f"{node['server_id']}.log")
            for node in self._description["nodes"]
        ]

    def run_deed(self, *arguments: str) -> bytes:
        """Returns the standard output. Raises RuntimeError unless the exit code is 0."""
        result = subprocess.run(
            [self.deed_path, *arguments], env=self.environment, capture_output=True
        )
        if result.returncode != 0:
            output = (result.stdout + result.stderr).decode(errors="replace")
            raise RuntimeError(f"deed {' '.join(arguments)} exited {result.returncode}: {output}")
        return result.stdout

    def restart_node(self, node: NodeProcess) -> None:
        node.restart(self.environment)
        # `deed cluster down` finds the new process by this file.
        (self.directory / "cluster.json").write_text(json.dumps(self._description))

    def set_store_faults(self, settings: JsonObject) -> None:
        request_json(self._description["endpoint"] + "/_emulator/faults", "PUT", settings)

    def get_store_statistics(self) -> JsonObject:
        return request_json(self._description["endpoint"] + "/_emulator/stats")

    def stop(self) -> None:
        self.run_deed("cluster", "down", "--dir", str(self.directory))
        for node in self.nodes:
            node.close()
