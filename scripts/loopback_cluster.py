"""An emulator, servers and their load on loopback. Each may come from another version."""

import contextlib
import functools
import json
import secrets
import shutil
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Self

from cluster_access import ClusterAccess, create_certificate, find_free_ports
from processes import JsonObject, Process

# For the settlement, the verification and the check that follow the load.
REPORT_TIMEOUT_S = 600


def get_cpu_time_ns(process: Process) -> int:
    return time.clock_gettime_ns((~process.description["pid"] << 3) | 2)  # See clock_getcpuclockid.


class LoopbackCluster(contextlib.ExitStack):
    """A context that kills its processes and removes their files when it ends."""

    def __init__(
        self,
        bin_directory: Path,
        has_tls_store: bool = False,
        store_thread_count: int | None = None,
    ) -> None:
        """`bin_directory` has the emulator, with its default threads, and the load generator."""
        super().__init__()
        self._bin_directory, self._has_tls_store = bin_directory, has_tls_store
        self._store_thread_count = store_thread_count
        self.processes: defaultdict[str, list[Process]] = defaultdict(list)  # By role.
        self.node_urls: list[str] = []

    def __enter__(self) -> Self:
        try:
            self.directory = Path(tempfile.mkdtemp())
            self.callback(shutil.rmtree, self.directory)
            self._start_emulator()
        except BaseException:
            self.close()
            raise
        return self

    def start_process(
        self, role: str, command: Iterable[object], environment: Mapping[str, str]
    ) -> Process:
        processes = self.processes[role]
        description = {"command": list(map(str, command)), "env": environment}
        processes.append(Process(description, self.directory / f"{role}-{len(processes)}.log"))
        self.callback(processes[-1].stop)
        return processes[-1]

    def start_nodes(
        self, node_count: int, command: list[object], environment: Mapping[str, str] | None = None
    ) -> None:
        """`command` must accept --server-id and --listen, as `deed node` does."""
        for index, port in enumerate(find_free_ports(node_count)):
            self.start_process(
                "node",
                [*command, f"--server-id=server-{index}", f"--listen=127.0.0.1:{port}"],
                {**self.access.get_environment(f"server-{index}"), **(environment or {})},
            )
            self.node_urls.append(f"http://127.0.0.1:{port}")
            if index in (0, node_count - 1):  # The first node creates the pool.
                for node, url in zip(self.processes["node"], self.node_urls, strict=True):
                    node.wait_until_ready(functools.partial(self.get_status, url))

    def get_status(self, node_url: str) -> JsonObject:
        return dict(self.caller.fetch_json(node_url + "/v1/status"))

    def start_load(self, workload: Mapping[str, object], arguments: Iterable[object]) -> None:
        """Starts `deed bench`. `workload` has the changes to the reference workload."""
        path = self.directory / "workload.json"
        path.write_text(json.dumps(workload))
        command = [self._bin_directory / "deed", "bench", "--json", f"--workload={path}"]
        command += [
            f"--endpoint={self.access.endpoint}",
            *(f"--node={url}" for url in self.node_urls),
        ]
        self.start_process("generator", [*command, *arguments], self.access.get_environment())

    def wait_for_report(self) -> JsonObject:
        generator = self.processes["generator"][-1]
        generator.wait_for_exit(REPORT_TIMEOUT_S)
        lines = generator.log_path.read_text().splitlines()
        if not lines or not lines[-1].startswith("{"):
            raise RuntimeError(f"deed bench printed no report: {lines[-1:]}")
        return dict(json.loads(lines[-1]))

    def measure_load(
        self, workload: Mapping[str, object], warmup_s: int, duration_s: int, arguments: list[str]
    ) -> JsonObject:
        """Returns the report of `deed bench`, with the busy cores of each role as `ROLE_cores`."""
        roles = list(self.processes)
        limits = ["--verify-parts=1000", "--settle-timeout=20", "--verify-timeout=120"]
        self.start_load(
            workload, [f"--warmup={warmup_s}", f"--duration={duration_s}", *limits, *arguments]
        )
        samples_ns = []
        for period_s in (warmup_s, duration_s):
            time.sleep(period_s)
            samples_ns.append([sum(map(get_cpu_time_ns, self.processes[role])) for role in roles])
        return self.wait_for_report() | {
            f"{role}_cores": (end_ns - start_ns) / 1e9 / duration_s
            for role, start_ns, end_ns in zip(roles, *samples_ns, strict=True)
        }

    def _start_emulator(self) -> None:
        address = f"127.0.0.1:{find_free_ports(1).start}"
        self.access = ClusterAccess(f"http://{address}", secrets.token_hex(16))
        arguments = ["--random-etags"]
        if self._store_thread_count:
            arguments.append(f"--threads={self._store_thread_count}")
        if self._has_tls_store:
            certificate, key = create_certificate(self.directory, "store")
            self.access = ClusterAccess(f"https://{address}", self.access.secret, certificate)
            arguments += [f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"]
        self.caller = self.access.create_caller()
        description = self.access.describe_emulator(self._bin_directory, address, arguments)
        emulator = self.start_process("emulator", description["command"], description["env"])
        emulator.wait_until_ready(lambda: self.caller.get_store_statistics(self.access.endpoint))
