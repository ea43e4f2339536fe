"""Seeded schedules of store, process and network faults."""

import dataclasses
import enum
import itertools
import random
from collections.abc import Callable, Mapping, Sequence

FaultSettings = Mapping[str, object]


class Action(enum.Enum):
    SET_STORE_FAULTS = enum.auto()
    KILL = enum.auto()
    RESTART = enum.auto()
    PAUSE = enum.auto()
    RESUME = enum.auto()
    # Makes a node send LIST requests, which the load alone hardly does.
    LIST_NAMESPACES = enum.auto()
    # `node_index` selects one of the `deed gc run` loops.
    KILL_ACTOR = enum.auto()
    PAUSE_ACTOR = enum.auto()
    RESUME_ACTOR = enum.auto()
    KILL_STORE = enum.auto()
    RESTART_STORE = enum.auto()
    SET_PARTITION = enum.auto()
    # The remaining actions delay the later steps until their writes have committed.
    MEASURE_HALVES = enum.auto()
    MEASURE_RESTART = enum.auto()
    MEASURE_KILLED_LEADER = enum.auto()
    MEASURE_PAUSED_LEADER = enum.auto()


@dataclasses.dataclass(frozen=True)
class Partition:
    """The packets that are dropped silently. Clients reach every node."""

    # (source, target): the connections that `source` opens to `target`.
    blocked_peers: frozenset[tuple[int, int]] = frozenset()
    nodes_without_store_requests: frozenset[int] = frozenset()
    nodes_without_store_replies: frozenset[int] = frozenset()


@dataclasses.dataclass(frozen=True)
class Step:
    time_s: float
    action: Action
    node_index: int = 0
    store_faults: Sequence[FaultSettings] = ()
    partition: Partition = Partition()
    # The time that a measurement takes without delaying the later steps.
    duration_s: float = 0

    def describe(self) -> str:
        subjects: dict[Action, object] = {
            Action.SET_STORE_FAULTS: self.store_faults,
            Action.SET_PARTITION: self.partition,
        }
        return f"{self.action.name} {subjects.get(self.action, self.node_index)}"


@dataclasses.dataclass(frozen=True)
class Scenario:
    """At the end of `steps`, every node runs, and no fault remains but a lost zonal bucket."""

    steps: list[Step]
    # The emulator must have injected each of these.
    expected_faults: list[str]
    # Whether every node must answer throughout, and no log may be sealed.
    has_healthy_nodes: bool
    # The number of `deed gc run` loops.
    actor_count: int = 0
    needs_network_namespaces: bool = False
    has_zonal_logs: bool = False
    node_arguments: Sequence[str] = ()


ACTOR_COUNT = 3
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


# A round sends only a few DELETE requests. The first rule delays two of them in each phase, before
# any other fault can hit one.
LATE_DELETES = (
    {"methods": ["DELETE"], "late_apply": 1, "late_apply_ms": 4000, "max_fault_count": 2},
    {"methods": ["DELETE"], "late_apply": 0.2, "late_apply_ms": 4000},
)


def create_store_steps(
    duration_s: float,
    phases: Sequence[tuple[float, FaultSettings]],
    first_rules: Sequence[FaultSettings] = (),
) -> list[Step]:
    """Each phase starts at its fraction of `duration_s`. The faults end at `duration_s`."""
    steps = [
        Step(fraction * duration_s, Action.SET_STORE_FAULTS, store_faults=[*first_rules, faults])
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


def create_actor_steps(duration_s: float, seed: int) -> list[Step]:
    """Kills or pauses one actor at a time, about every 5 s."""
    generator = random.Random(seed)
    steps: list[Step] = []
    time_s = 0.0
    while (time_s := time_s + generator.uniform(1, 5)) < duration_s:
        index = generator.randrange(ACTOR_COUNT)
        if steps and steps[-1].action is Action.KILL_ACTOR:
            steps.append(Step(time_s, Action.PAUSE_ACTOR, index))
            time_s = min(time_s + generator.uniform(0.5, 8), duration_s)
            steps.append(Step(time_s, Action.RESUME_ACTOR, index))
        else:
            steps.append(Step(time_s, Action.KILL_ACTOR, index))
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
    # Every round waits for each killed or paused node. So the last fifth has only store faults and
    # failing actors, and rounds that follow each other at once.
    node_fault_duration_s = 0.8 * duration_s
    steps = create_store_steps(node_fault_duration_s, phases, LATE_DELETES)
    steps[-1] = dataclasses.replace(steps[-1], time_s=duration_s)
    steps += create_process_steps(node_count, node_fault_duration_s, seed)
    steps += create_actor_steps(duration_s, seed)
    steps += [
        Step(i / 2, Action.LIST_NAMESPACES, i % node_count) for i in range(int(2 * duration_s))
    ]
    return Scenario(
        sorted(steps, key=lambda step: step.time_s),
        expected_faults=[*EVERY_FAULT, "max_requests_per_second"],
        has_healthy_nodes=False,
        actor_count=ACTOR_COUNT,
    )


def create_store_scenario(_node_count: int, duration_s: float, seed: int) -> Scenario:
    phases = [(0.0, BROWNOUT), (0.25, LOST_REPLIES), (0.5, OUTAGE), (0.85, BROWNOUT)]
    return Scenario(
        create_store_steps(duration_s, [(start, f | {"seed": seed}) for start, f in phases]),
        expected_faults=[*LOST_REPLIES, *OUTAGE, "throttle"],
        has_healthy_nodes=True,
    )


def create_process_scenario(node_count: int, duration_s: float, seed: int) -> Scenario:
    """Needs no emulator."""
    steps = sorted(create_process_steps(node_count, duration_s, seed), key=lambda s: s.time_s)
    return Scenario(steps, expected_faults=[], has_healthy_nodes=False, actor_count=1)


def create_shard_scenario(node_count: int, duration_s: float, seed: int) -> Scenario:
    """Splits each table that has a few operations per second, and joins it in its next lull."""
    steps = create_store_steps(duration_s, [(0.0, BROWNOUT | {"seed": seed})])
    steps += create_process_steps(node_count, duration_s, seed)
    return Scenario(
        sorted(steps, key=lambda step: step.time_s),
        expected_faults=["throttle"],
        has_healthy_nodes=False,
        actor_count=1,
        node_arguments=("--split-load=6", "--join-delay=1"),
    )


def create_io_thread_scenario(node_count: int, duration_s: float, seed: int) -> Scenario:
    """Every node uses its I/O threads, although its load is low."""
    scenario = create_shard_scenario(node_count, duration_s, seed)
    return dataclasses.replace(scenario, node_arguments=("--io-threshold=0",))


def create_failover_scenario(node_count: int, duration_s: float, _seed: int) -> Scenario:
    actions = (Action.MEASURE_RESTART, Action.MEASURE_KILLED_LEADER, Action.MEASURE_PAUSED_LEADER)
    steps = [
        Step(time_s, actions[index % len(actions)], index % node_count, duration_s=3)
        for index, time_s in enumerate(range(1, int(duration_s), 3))
    ]
    return Scenario(steps, expected_faults=[], has_healthy_nodes=False)


def draw_partitions(node_count: int, seed: int) -> dict[str, Partition]:
    lower, upper = range(node_count // 2), range(node_count // 2, node_count)
    upward = frozenset(itertools.product(lower, upper))
    first, second, third = random.Random(seed).sample(range(node_count), 3)
    others = [index for index in range(node_count) if index != third]
    isolation = frozenset(
        [*itertools.product([third], others), *itertools.product(others, [third])]
    )
    return {
        "halves": Partition(upward | frozenset(itertools.product(upper, lower))),
        "one_way": Partition(upward),
        "store": Partition(isolation, frozenset([first, third]), frozenset([second])),
    }


def create_partition_scenario(node_count: int, duration_s: float, seed: int) -> Scenario:
    partitions = draw_partitions(node_count, seed)
    steps = [
        Step(0.02 * duration_s, Action.MEASURE_HALVES, duration_s=0.05 * duration_s),
        Step(0.08 * duration_s, Action.SET_PARTITION, partition=partitions["halves"]),
        Step(0.08 * duration_s, Action.MEASURE_HALVES, duration_s=0.17 * duration_s),
        Step(0.27 * duration_s, Action.SET_PARTITION, partition=partitions["one_way"]),
        Step(0.42 * duration_s, Action.SET_PARTITION, partition=partitions["store"]),
        Step(0.70 * duration_s, Action.SET_PARTITION),
        Step(0.75 * duration_s, Action.KILL_STORE),
        Step(0.80 * duration_s, Action.RESTART_STORE),
        *create_store_steps(duration_s, [(0.85, BROWNOUT), (0.9, OUTAGE), (0.95, BROWNOUT)]),
    ]
    # Processes fail after the measurements, which need their nodes.
    for step in create_process_steps(node_count, 0.7 * duration_s, seed):
        steps.append(dataclasses.replace(step, time_s=step.time_s + 0.3 * duration_s))
    return Scenario(
        sorted(steps, key=lambda step: step.time_s),
        expected_faults=list(OUTAGE),
        has_healthy_nodes=False,
        needs_network_namespaces=True,
    )


def create_zonal_scenario(node_count: int, duration_s: float, seed: int) -> Scenario:
    """Forces takeovers at slots of which the successor can reach only one copy."""

    def fail_bucket(index: int, *methods: str) -> FaultSettings:
        return {
            "bucket": f"deed--az{index % 3 + 1}--x-s3",
            "methods": methods or ("PUT", "DELETE", "GET", "LIST"),
            "error_before_apply": 1,
        }

    def set_faults(time_s: float, *rules: FaultSettings) -> Step:
        faults = [*rules, BROWNOUT | {"seed": seed}]
        return Step(time_s, Action.SET_STORE_FAULTS, store_faults=faults)

    def kill_at_single_copy(time_s: float, number: int) -> list[Step]:
        return [
            set_faults(time_s, fail_bucket(number, "PUT")),
            Step(time_s + 1, Action.KILL, number % node_count),
            set_faults(time_s + 1, fail_bucket(number + 1)),
            Step(time_s + 3, Action.RESTART, number % node_count),
        ]

    last_time_s = int(duration_s) - 14
    steps = [
        step
        for time_s in range(0, last_time_s, 4)
        for step in kill_at_single_copy(time_s, seed + time_s // 4)
    ]
    steps += [
        set_faults(duration_s - 10, fail_bucket(0), fail_bucket(1)),
        set_faults(duration_s - 6),
    ]
    steps += kill_at_single_copy(duration_s - 4, seed)
    steps.append(Step(duration_s, Action.SET_STORE_FAULTS, store_faults=[fail_bucket(seed + 1)]))
    return Scenario(
        steps,
        ["error_before_apply"],
        has_healthy_nodes=False,
        actor_count=1,
        has_zonal_logs=True,
    )


SCENARIOS: dict[str, Callable[[int, float, int], Scenario]] = {
    "every-fault": create_every_fault_scenario,
    "failover": create_failover_scenario,
    "io-threads": create_io_thread_scenario,
    "partitions": create_partition_scenario,
    "processes": create_process_scenario,
    "shards": create_shard_scenario,
    "store": create_store_scenario,
    "zonal": create_zonal_scenario,
}
