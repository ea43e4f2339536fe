"""The emulator shard, the nodes and the generator of one host, and their use of its resources."""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def read_network_bytes() -> dict[str, int]:
    """Returns the counters of the busiest interface other than loopback, for each direction."""
    rows = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    rows = [row for row in rows if row[0] != "lo:"]
    return {
        direction: max((int(row[column]) for row in rows), default=0)
        for direction, column in (("received", 1), ("sent", 9))
    }


class HostProcesses:
    def __init__(self, output_directory: Path, environment: dict[str, str]) -> None:
        self._output_directory = output_directory
        self._environment = os.environ | environment
        self._commands: dict[str, list[str]] = {}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_process(self, name: str, command: list[str] | None = None) -> None:
        """Appends the output to NAME.log. Without `command`, repeats the previous one."""
        command = self._commands.setdefault(name, command or [])
        with open(self._output_directory / f"{name}.log", "ab") as log:
            self._processes[name] = subprocess.Popen(
                command, env=self._environment, stdout=log, stderr=log, stdin=subprocess.DEVNULL
            )

    def kill_processes(self, names: list[str] | None = None) -> None:
        """Sends SIGKILL to the named processes, or to all, and waits until they have exited."""
        killed = [
            self._processes.pop(name)
            for name in list(self._processes)
            if names is None or name in names
        ]
        for process in killed:
            process.kill()
        for process in killed:
            process.wait()

    def get_exit_code(self, name: str) -> int | None:
        return self._processes[name].poll()

    def get_exited_names(self) -> list[str]:
        return [name for name in self._processes if self.get_exit_code(name) is not None]

    def sample_usage(self) -> str:
        """Returns a JSON line with the cumulative CPU time and the memory of host and processes."""
        ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
        idle_ticks = ticks[3] + ticks[4]
        cpu_s = {"host": (sum(ticks) - idle_ticks) / TICKS_PER_SECOND}
        cpu_s["steal"] = ticks[7] / TICKS_PER_SECOND
        resident_bytes = {}
        for name, process in list(self._processes.items()):
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
                cpu_s[name] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
                resident_bytes[name] = int(fields[21]) * PAGE_BYTES
        sample = {"cpu_s": cpu_s, "resident_bytes": resident_bytes, "network": read_network_bytes()}
        return json.dumps({"time": time.time(), **sample})
