"""Seeded schedules of store and process faults."""

import dataclasses
import enum
import random
from collections.abc import Callable

FaultSettings = dict[str, float]


class Action(enum.Enum):
    SET_STORE_FAULTS = enum.auto()
    KILL = enum.auto()
    RESTART = enum.auto()
    PAUSE = enum.auto()
    RESUME = enum.auto()
    # Makes a node send LIST requests, which the load alone hardly does.
    LIST_NAMESPACES = enum.auto()


@dataclasses.dataclass(frozen=True)
class Step:
    time_s: float
    action: Action
    node_index: int = 0
    store_faults: FaultSettings = dataclasses.field(default_factory=dict)


@dataclasses.dataclass(frozen=True)
class Scenario:
    """At the end of `steps`, no fault remains and every node runs."""

    steps: list[Step]
    # The emulator must have injected each of these.
    expected_faults: list[str]
    # Whether every node must answer throughout, and no log may be sealed.
    has_healthy_nodes: bool


AMBIGUOUS_WRITES = (
    "drop_reply",
    "reset_after_apply",
    "error_after_apply",
    "error_before_apply",
    "late_apply",
    "duplicate_apply",
    "spurious_412",
)
BROWNOUT = dict.fromkeys(AMBIGUOUS_WRITES, 0.02 / len(AMBIGUOUS_WRITES)) | {
    "throttle": 0.01,
    "read_error": 0.01,
    "latency_multiplier": 2.0,
}
LOST_REPLIES = {"drop_reply": 0.1, "reset_after_apply": 0.1, "duplicate_apply": 0.1}
OUTAGE = {"error_before_apply": 1.0, "read_error": 1.0}
EVERY_FAULT = (
    dict.fromkeys(AMBIGUOUS_WRITES, 0.01)
    | dict.fromkeys(("throttle", "read_error", "corrupt_read", "truncated_read"), 0.01)
    | dict.fromkeys(("short_list", "incomplete_list", "delete_key_error"), 0.3)
)


def create_store_steps(duration_s: float, phases: list[tuple[float, FaultSettings]]) -> list[Step]:
    """Each phase starts at its fraction of `duration_s`. The faults end at `duration_s`."""
    steps = [
        Step(fraction * duration_s, Action.SET_STORE_FAULTS, store_faults=faults)
        for fraction, faults in phases
    ]
    return [*steps, Step(duration_s, Action.SET_STORE_FAULTS)]


def create_process_steps(node_count: int, duration_s: float, seed: int) -> list[Step]:
    """Kills and pauses alternately, about every 2 s. A third of the restarts are immediate."""
    generator = random.Random(seed)
    steps: list[Step] = []
    recovery_times_s = [0.0] * node_count
    time_s = 0.0
    while (time_s := time_s + generator.uniform(0.5, 3.5)) < duration_s:
        running_indexes = [i for i, end_s in enumerate(recovery_times_s) if end_s < time_s]
        if len(running_indexes) < 2:
            continue
        index = generator.choice(running_indexes)
        if len(steps) % 4 == 0:
            fault, recovery, length_s = Action.KILL, Action.RESTART, generator.uniform(-3, 6)
        else:
            fault, recovery, length_s = Action.PAUSE, Action.RESUME, generator.uniform(0.2, 12)
        recovery_times_s[index] = min(time_s + max(length_s, 0), duration_s)
        steps += [Step(time_s, fault, index), Step(recovery_times_s[index], recovery, index)]
    return steps


def create_every_fault_scenario(node_count: int, duration_s: float, seed: int) -> Scenario:
    faults = EVERY_FAULT | {"seed": seed}
    phases = [
        (0.0, faults | {"late_apply_ms": 500}),
        (0.3, faults | {"late_apply_ms": 10_000}),
        (0.5, faults | {"max_requests_per_second": 2 * node_count}),
        (0.55, faults | {"latency_multiplier": 3}),
        (0.7, faults | {"late_apply_ms": 3000}),
    ]
    steps = create_store_steps(duration_s, phases)
    steps += create_process_steps(node_count, duration_s, seed)
    steps += [
        Step(i / 2, Action.LIST_NAMESPACES, i % node_count) for i in range(int(2 * duration_s))
    ]
    return Scenario(
        sorted(steps, key=lambda step: step.time_s),
        expected_faults=[*EVERY_FAULT, "max_requests_per_second"],
        has_healthy_nodes=False,
    )


def create_store_scenario(_node_count: int, duration_s: float, seed: int) -> Scenario:
    phases = [(0.0, BROWNOUT), (0.25, LOST_REPLIES), (0.5, OUTAGE), (0.85, BROWNOUT)]
    return Scenario(
        create_store_steps(duration_s, [(start, f | {"seed": seed}) for start, f in phases]),
        expected_faults=[*LOST_REPLIES, *OUTAGE, "throttle"],
        has_healthy_nodes=True,
    )


SCENARIOS: dict[str, Callable[[int, float, int], Scenario]] = {
    "every-fault": create_every_fault_scenario,
    "store": create_store_scenario,
}
