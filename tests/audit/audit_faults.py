"""Seeded schedules of faults: those of one local node, and those of the store."""

import contextlib
import random
import signal
import threading

from audit_deployment import Deployment
from audit_record import Json, append_event
from processes import Process

NODE_FAULTS = ("kill", "terminate", "pause")
CLIENT_FAULTS = {"cut_off": "error_before_apply", "lose_replies": "error_after_apply"}
WRITE_FAULTS = (
    "drop_reply",
    "reset_after_apply",
    "error_after_apply",
    "error_before_apply",
    "late_apply",
    "duplicate_apply",
    "spurious_412",
)
READ_FAULTS = ("read_error", "corrupt_read", "truncated_read", "short_list", "incomplete_list")
BROWNOUT = dict.fromkeys((*WRITE_FAULTS, *READ_FAULTS, "throttle", "delete_key_error"), 0.015)
BROWNOUT_PERIOD_S = 12
BROWNOUT_DURATION_S = 8
CLIENT_FAULT_PERIOD_S = 10
NODE_FAULT_INTERVAL_S = 4  # The mean time between two faults, over all nodes.
FAULT_DURATION_RANGE_S = (1, 7)
POLL_INTERVAL_S = 0.2


class Supervisor:
    """Runs one node, restarts it whenever it exits, and injects faults until the load ends."""

    def __init__(self, deployment: Deployment, server_id: str, command: list[str]) -> None:
        self.deployment, self.server_id = deployment, server_id
        self.stop = threading.Event()
        description = {"command": command, "env": deployment.get_environment(server_id)}
        self.process = Process(description, deployment.output_directory / f"{server_id}.log")

    def record_event(self, kind: str, **fields: object) -> None:
        time_s = self.deployment.get_time_s()
        append_event(
            self.deployment.output_directory, self.server_id, kind, time_s=time_s, **fields
        )

    def supervise_until(self, end_s: float) -> None:
        while not self.stop.wait(POLL_INTERVAL_S) and self.deployment.get_time_s() < end_s:
            if self.process.wait_for_exit(0):
                self.record_event("exit", exit_code=self.process.get_exit_code())
                self.process.restart()

    def inject_fault(self, kind: str, duration_s: float) -> None:
        self.record_event(kind)
        signals = {"kill": signal.SIGKILL, "terminate": signal.SIGTERM, "pause": signal.SIGSTOP}
        self.process.send_signal_if_running(signals[kind])
        self.stop.wait(duration_s)
        self.process.send_signal_if_running(signal.SIGCONT)

    def run_schedule(self) -> None:
        """Kills the node and returns once `stop` is set."""
        generator = random.Random(f"{self.deployment.seed} {self.server_id}")
        server_ids = self.deployment.list_server_ids()
        period_s = NODE_FAULT_INTERVAL_S * len(server_ids)
        try:
            # One fault in each period. A restarted supervisor skips those that are in the past.
            for index in range(int(self.deployment.duration_s / period_s) + 1):
                start_s = (index + generator.uniform(0.1, 1)) * period_s
                duration_s = generator.uniform(*FAULT_DURATION_RANGE_S)
                kind = NODE_FAULTS[(index + server_ids.index(self.server_id)) % len(NODE_FAULTS)]
                if self.deployment.get_time_s() < start_s < self.deployment.duration_s:
                    self.supervise_until(start_s)
                    self.inject_fault(kind, duration_s)
            self.supervise_until(float("inf"))
        finally:
            self.process.stop()


def list_store_rules(deployment: Deployment, time_s: float) -> dict[str, Json]:
    """Returns the emulator's rules at `time_s`, by the kind of fault."""
    rules: dict[str, Json] = {}
    index, offset_s = divmod(time_s, CLIENT_FAULT_PERIOD_S)
    generator = random.Random(f"{deployment.seed} store {index}")
    if index and offset_s < generator.uniform(*FAULT_DURATION_RANGE_S):
        kind, setting = list(CLIENT_FAULTS.items())[int(index) % len(CLIENT_FAULTS)]
        server_id = generator.choice(deployment.list_server_ids())
        rules[kind] = {"client": server_id, setting: 1, "read_error": 1}
    if time_s % BROWNOUT_PERIOD_S > BROWNOUT_PERIOD_S - BROWNOUT_DURATION_S:
        rules["brownout"] = BROWNOUT | {"latency_multiplier": 2}
    return rules if time_s < deployment.duration_s else {}


def run_store_faults(deployment: Deployment, stop: threading.Event) -> None:
    """Sets the rules repeatedly, because a store that restarts forgets them and its statistics."""
    directory, time_s = deployment.output_directory, 0.0
    endpoint, caller = deployment.get_access().endpoint, deployment.get_access().create_caller()
    active_kinds: set[str] = set()
    while (time_s < deployment.duration_s or active_kinds) and not stop.wait(0.5):
        time_s = deployment.get_time_s()
        rules = list_store_rules(deployment, time_s)
        with contextlib.suppress(OSError):
            caller.configure_emulator(endpoint, "faults", [*rules.values()])
            for kind in rules.keys() - active_kinds:
                append_event(directory, "store", kind, time_s=time_s, rule=rules[kind])
            active_kinds = set(rules)
            statistics = caller.get_store_statistics(endpoint)
            counts = {f"store.{name}": count for name, count in statistics["faults"].items()}
            for prefix, values in statistics["prefixes"].items():
                counts[f"deleted.{prefix}"] = values["deleted_object_count"]
            append_event(directory, "store", "statistics", time_s=time_s, counts=counts)
