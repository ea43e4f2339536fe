"""Runs `deed gc run` in a loop, in competition with the collector of the nodes."""

import collections
import json
import signal
import subprocess
import threading

from deed_processes import TIMEOUT_S
from local_cluster import LocalCluster

SUMMED_FIELDS = ("authored_round_count", "contested_marker_count", "deleted_object_count")
# What a run may report while the store fails.
TRANSIENT_ERRORS = ("unavailable", "deadline_exceeded", "overloaded")


class CollectorActor:
    def __init__(self, cluster: LocalCluster, name: str) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.failures: list[str] = []
        self._cluster = cluster
        self._log_path = cluster.log_directory / f"{name}.log"
        self._is_stopping = False
        self._lock = threading.Lock()
        self._process = self._start_run()
        self._thread = threading.Thread(target=self._repeat_runs, daemon=True)
        self._thread.start()

    def _start_run(self) -> subprocess.Popen[bytes]:
        command = [str(self._cluster.deed_path), "gc", "run", "--json", "--rounds=2"]
        with self._log_path.open("ab") as log:
            return subprocess.Popen(
                [*command, f"--dir={self._cluster.directory}"],
                env=self._cluster.environment,
                stdout=subprocess.PIPE,
                stderr=log,
                start_new_session=True,
            )

    def _repeat_runs(self) -> None:
        while True:
            output = self._process.communicate()[0]
            self._record_run(self._process.returncode, output)
            with self._lock:
                if self._is_stopping:
                    return
                self._process = self._start_run()

    def _record_run(self, exit_code: int, output: bytes) -> None:
        result = json.loads(output or "{}")
        self.counts.update({field: result.get(field, 0) for field in SUMMED_FIELDS})
        if exit_code == 0:
            self.counts["completed_run_count"] += 1
        elif exit_code == -signal.SIGKILL:
            self.counts["killed_run_count"] += 1
        elif exit_code == 1 and result.get("error") in TRANSIENT_ERRORS:
            self.counts["failed_run_count"] += 1
        else:
            self.failures.append(f"deed gc run exited {exit_code}: {result}; see {self._log_path}")

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signals the current run. The next one starts when it has exited."""
        with self._lock:
            self._process.send_signal(signal_number)

    def finish_run(self) -> None:
        """Waits for the current run, so that its report counts, and starts no other."""
        with self._lock:
            self._is_stopping = True
        self._thread.join(TIMEOUT_S)
        if self._thread.is_alive():
            self.failures.append(f"deed gc run still runs {TIMEOUT_S} s after the last fault")

    def stop(self) -> None:
        with self._lock:
            self._is_stopping = True
            self._process.kill()
        self._thread.join(TIMEOUT_S)
