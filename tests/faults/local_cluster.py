"""An emulator and nodes on this machine, described by a cluster.json."""

import json
import urllib.request
from collections.abc import Mapping, Sequence
from pathlib import Path

from deed_processes import TIMEOUT_S, create_environment, run_deed
from processes import JsonObject, NodeProcess, Process

# The cluster is on this machine, so the caller's proxy settings do not apply.
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class LocalCluster:
    """Keeps cluster.json and the logs in `directory`. Call stop, also if start fails."""

    def __init__(self, deed_path: Path, directory: Path) -> None:
        self.deed_path = deed_path
        self.directory = directory
        self.log_directory = directory / "logs"
        self.environment = create_environment()
        self.description: JsonObject = {}
        self.emulator: Process | None = None
        self.nodes: list[NodeProcess] = []

    def start(self, arguments: list[str]) -> None:
        """`arguments` are options of `deed cluster up`."""
        self.run_deed("cluster", "up", "--dir", str(self.directory), *arguments)
        self.description = json.loads((self.directory / "cluster.json").read_text())
        self.nodes = [NodeProcess(node, self.log_directory) for node in self.description["nodes"]]
        if "emulator_pid" in self.description:
            emulator = {name: self.description[f"emulator_{name}"] for name in ("pid", "command")}
            emulator["env"] = self.description["env"]
            self.emulator = Process(emulator, self.log_directory / "emulator.log")

    def run_deed(self, *arguments: str) -> bytes:
        """Returns the standard output. Raises RuntimeError unless the exit code is 0."""
        return run_deed(
            *arguments, env=self.environment, timeout_s=None, executable=self.deed_path
        ).stdout

    def run_on_pool(self, *arguments: str) -> JsonObject:
        """Runs `deed` with an embedded node, and returns its result."""
        common_arguments = ["--json", f"--dir={self.directory}", f"--timeout={TIMEOUT_S}"]
        result: JsonObject = json.loads(self.run_deed(*arguments, *common_arguments))
        return result

    def fetch_bytes(self, url: str, method: str = "GET", body: bytes | None = None) -> bytes:
        """Raises OSError unless the response has a 2xx status."""
        token = self.environment.get("DEED_TOKEN")
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        request = urllib.request.Request(url, body, headers, method=method)
        with _OPENER.open(request, timeout=TIMEOUT_S) as response:
            return bytes(response.read())

    def send_request(self, url: str, method: str = "GET", body: bytes | None = None) -> JsonObject:
        result: JsonObject = json.loads(self.fetch_bytes(url, method, body) or "{}")
        return result

    def get_status(self, node: NodeProcess) -> JsonObject:
        return self.send_request(node.url + "/v1/status")

    def restart_process(self, process: Process) -> None:
        process.restart()
        self.write_description()

    def write_description(self) -> None:
        """Records the current pids, by which `deed cluster down` ends an interrupted run."""
        if self.emulator:
            self.description["emulator_pid"] = self.emulator.description["pid"]
        temporary_path = self.directory / "cluster.json.tmp"
        temporary_path.touch(0o600)
        temporary_path.write_text(json.dumps(self.description))
        temporary_path.replace(self.directory / "cluster.json")

    def set_store_faults(self, rules: Sequence[Mapping[str, object]]) -> None:
        url = self.description["endpoint"] + "/_emulator/faults"
        self.send_request(url, "PUT", json.dumps(rules or {}).encode())

    def get_store_statistics(self) -> JsonObject:
        return self.send_request(self.description["endpoint"] + "/_emulator/stats")

    def stop(self) -> None:
        for process in [*self.nodes, self.emulator]:
            if process:
                process.stop()
