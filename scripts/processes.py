"""The server processes of tests and benchmarks, which kill, pause and restart them."""

import contextlib
import itertools
import os
import select
import signal
import socket
import subprocess
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

from deed_processes import TIMEOUT_S, create_environment, wait_until

JsonObject = dict[str, Any]

MAX_QUOTED_LOG_LENGTH = 2000


class PortReservations:
    """Keeps other tests from selecting the loopback ports of `command` before its restart.

    A socket that is bound but does not listen refuses connections, and lets the process bind.
    """

    def __init__(self, command: list[str]) -> None:
        self._pending_ports = {
            int(address.rpartition(":")[2])
            for option, address in itertools.pairwise(map(str, command))
            if option.endswith("-listen") and address.startswith("127.0.0.1:")
        }
        self._sockets = contextlib.ExitStack()
        weakref.finalize(self, self._sockets.close)

    def reserve_until(self, has_exited: Callable[[], bool]) -> None:
        """A node that drains closes its listeners at different times, long before it exits."""

        def reserve_closed_ports() -> bool:
            is_last_try = has_exited()
            for port in list(self._pending_ports):
                with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                    reservation = stack.enter_context(socket.socket())
                    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    reservation.bind(("127.0.0.1", port))
                    self._sockets.enter_context(stack.pop_all())
                    self._pending_ports.discard(port)
            return is_last_try or not self._pending_ports

        wait_until(reserve_closed_ports, "closed ports", poll_interval_s=0.002)


class Process:
    """Signals go through a pidfd, so they cannot reach a process that reuses the pid."""

    def __init__(self, description: JsonObject, log_path: Path) -> None:
        """`description` has `command`, `env`, and `pid` if the process runs already."""
        self.description = description
        self.log_path = log_path
        self.child: subprocess.Popen[bytes] | None = None
        self._ports = PortReservations(description["command"])
        if "pid" in description:
            self._open_pidfd()
        else:
            self._start()

    def _start(self) -> None:
        with self.log_path.open("ab") as log:
            self.child = subprocess.Popen(
                self.description["command"],
                env=create_environment(self.description["env"]),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # A paused member of the caller's process group gets SIGHUP when its shell exits.
                start_new_session=True,
            )
        self.description["pid"] = self.child.pid
        self._open_pidfd()

    def _open_pidfd(self) -> None:
        self._pidfd = os.pidfd_open(self.description["pid"])
        self._close_pidfd = weakref.finalize(self, os.close, self._pidfd)

    def wait_for_exit(self, timeout_s: float) -> bool:
        """Returns whether the process has exited."""
        has_exited = bool(select.select([self._pidfd], [], [], timeout_s)[0])
        if has_exited and self.child:
            self.child.wait()
        return has_exited

    def get_exit_code(self) -> int | None:
        """Returns None while the process runs, and if another process started it."""
        return self.child.poll() if self.child else None

    def check_running(self) -> None:
        if self.wait_for_exit(0):
            code = self.get_exit_code()
            log = self.log_path.read_text(errors="replace")[-MAX_QUOTED_LOG_LENGTH:]
            last_line = log.rstrip().rpartition("\n")[2]
            raise RuntimeError(f"{last_line} (exit code {code}; end of {self.log_path}: {log})")

    def wait_until_ready(self, send_request: Callable[[], object]) -> None:
        """Waits until `send_request` raises no OSError. Fails at once if the process exits."""

        def is_ready() -> bool:
            self.check_running()
            send_request()
            return True

        wait_until(is_ready, f"the process of {self.log_path} is ready")

    def send_signal(self, signal_number: signal.Signals) -> None:
        self.check_running()
        self.send_signal_if_running(signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            pidfd = os.dup(self._pidfd)  # A restart closes the original.
            threading.Thread(target=self._reserve_ports, args=[pidfd], daemon=True).start()

    def _reserve_ports(self, pidfd: int) -> None:
        try:
            self._ports.reserve_until(lambda: bool(select.select([pidfd], [], [], 0)[0]))
        finally:
            os.close(pidfd)

    def send_signal_if_running(self, signal_number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._pidfd, signal_number)

    def restart(self) -> None:
        """Starts the process on its ports once it has exited, without waiting until it is ready."""
        if not self.wait_for_exit(TIMEOUT_S):
            raise RuntimeError(f"the process of {self.log_path} did not exit in {TIMEOUT_S} s")
        self._close_pidfd()
        self._start()

    def stop(self) -> None:
        self.send_signal_if_running(signal.SIGKILL)
        self.wait_for_exit(TIMEOUT_S)


class NodeProcess(Process):
    def __init__(self, description: JsonObject, log_directory: Path) -> None:
        self.server_id: str = description["server_id"]
        self.url: str = description["url"]
        super().__init__(description, log_directory / f"{self.server_id}.log")


@contextlib.contextmanager
def run_processes(
    commands: list[list[str]], env: Mapping[str, str] | None = None
) -> Iterator[list[subprocess.Popen[bytes]]]:
    """Runs scripts that clean up at SIGTERM, which they get when the context ends."""
    processes = [
        subprocess.Popen(command, env=env, stdout=subprocess.DEVNULL) for command in commands
    ]
    try:
        yield processes
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()
