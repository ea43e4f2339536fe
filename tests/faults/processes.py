"""Processes that a fault run kills, pauses and restarts."""

import contextlib
import os
import select
import signal
import subprocess
from pathlib import Path
from typing import Any

from deed_processes import TIMEOUT_S, create_environment

JsonObject = dict[str, Any]


class Process:
    """Signals go through a pidfd, so they cannot reach a process that reuses the pid."""

    def __init__(self, description: JsonObject, log_path: Path) -> None:
        """`description` has `command`, `env`, and `pid` if the process runs already."""
        self.description = description
        self.log_path = log_path
        self._child: subprocess.Popen[bytes] | None = None
        if "pid" in description:
            self._pidfd = os.pidfd_open(description["pid"])
        else:
            self._start()

    def _start(self) -> None:
        with self.log_path.open("ab") as log:
            self._child = subprocess.Popen(
                self.description["command"],
                env=create_environment(self.description["env"]),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # A paused member of the caller's process group gets SIGHUP when its shell exits.
                start_new_session=True,
            )
        self._pidfd = os.pidfd_open(self._child.pid)
        self.description["pid"] = self._child.pid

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
            raise RuntimeError(f"the process of {self.log_path} exited with code {code}")

    def send_signal(self, signal_number: signal.Signals) -> None:
        self.check_running()
        signal.pidfd_send_signal(self._pidfd, signal_number)

    def restart(self) -> None:
        """Starts a killed process on its ports, without waiting until it is ready."""
        if not self.wait_for_exit(TIMEOUT_S):
            raise RuntimeError(f"the process of {self.log_path} survived SIGKILL for {TIMEOUT_S} s")
        os.close(self._pidfd)
        self._start()

    def stop(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._pidfd, signal.SIGKILL)
        self.wait_for_exit(TIMEOUT_S)
        os.close(self._pidfd)


class NodeProcess(Process):
    def __init__(self, description: JsonObject, log_directory: Path) -> None:
        self.server_id: str = description["server_id"]
        self.url: str = description["url"]
        super().__init__(description, log_directory / f"{self.server_id}.log")
