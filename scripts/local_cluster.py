"""An emulator and nodes on this machine, described by a cluster.json."""

import json
import threading
from collections.abc import Mapping, Sequence
from pathlib import Path

from cluster_access import HttpCaller
from deed_processes import TIMEOUT_S, create_environment, run_deed
from processes import JsonObject, NodeProcess, Process


class LocalCluster:
    """Keeps cluster.json and the logs in `directory`. Call stop, also if start fails."""

    command_timeout_s: float | None = None

    def __init__(
        self, deed_path: Path, directory: Path, env: Mapping[str, str] | None = None
    ) -> None:
        self.deed_path = deed_path
        self.directory = directory
        self.log_directory = directory / "logs"
        self.environment = create_environment(env)
        self.description: JsonObject = {}
        self.emulator: Process | None = None
        self.nodes: list[NodeProcess] = []

    def start(self, arguments: Sequence[object]) -> None:
        """`arguments` are options of `deed cluster up`."""
        self.run_deed("cluster", "up", "--dir", str(self.directory), *arguments)
        self.description = json.loads((self.directory / "cluster.json").read_text())
        self.nodes = [NodeProcess(node, self.log_directory) for node in self.description["nodes"]]
        if "emulator_pid" in self.description:
            emulator = {name: self.description[f"emulator_{name}"] for name in ("pid", "command")}
            emulator["env"] = self.description["env"]
            self.emulator = Process(emulator, self.log_directory / "emulator.log")

    def run_deed(self, *arguments: object) -> bytes:
        """Returns the standard output. Raises RuntimeError unless the exit code is 0."""
        return run_deed(
            *arguments,
            env=self.environment,
            timeout_s=self.command_timeout_s,
            executable=self.deed_path,
        ).stdout

    def run_on_pool(self, *arguments: str) -> JsonObject:
        """Runs `deed` with an embedded node, and returns its result."""
        common_arguments = ["--json", f"--dir={self.directory}", f"--timeout={TIMEOUT_S}"]
        result: JsonObject = json.loads(self.run_deed(*arguments, *common_arguments))
        return result

    def create_caller(self) -> HttpCaller:
        return HttpCaller(self.environment.get("DEED_TOKEN"))

    def fetch_bytes(self, url: str, method: str = "GET", body: bytes | None = None) -> bytes:
        return self.create_caller().fetch_bytes(url, method, body)

    def send_request(self, url: str, method: str = "GET", body: bytes | None = None) -> JsonObject:
        return dict(self.create_caller().fetch_json(url, method, body))

    def get_status(self, node: NodeProcess) -> JsonObject:
        return self.send_request(node.url + "/v1/status")

    def restart_process(self, process: Process) -> None:
        process.restart()
        self.write_description()

    def write_description(self) -> None:
        """Records the current pids, by which `deed cluster down` ends an interrupted run."""
        if self.emulator:
            self.description["emulator_pid"] = self.emulator.description["pid"]
        temporary_path = self.directory / f"cluster.json.{threading.get_ident()}"
        temporary_path.touch(0o600)
        temporary_path.write_text(json.dumps(self.description))
        temporary_path.replace(self.directory / "cluster.json")

    def set_store_faults(self, rules: Sequence[Mapping[str, object]]) -> None:
        self.create_caller().configure_emulator(self.description["endpoint"], "faults", rules)

    def get_store_statistics(self) -> JsonObject:
        return self.create_caller().get_store_statistics(self.description["endpoint"])

    def stop(self) -> None:
        for process in [*self.nodes, self.emulator]:
            if process:
                process.stop()
