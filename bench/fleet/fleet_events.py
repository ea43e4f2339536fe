"""The events that a run can contain, and their schedule."""

from dataclasses import dataclass
from typing import Literal, NamedTuple

# Publishes that are in flight when an event starts belong to neither period.
GAP_S = 1
FULL_NODE_COUNT = 300


class EventKind(NamedTuple):
    duration_s: int
    recovery_s: int
    # Whose callers count as affected. The busiest node or host is the one that uploads most.
    target: Literal["none", "busiest-node", "busiest-host", "last-zone"] = "none"
    # The writes and the reads per second of the whole bucket, for FULL_NODE_COUNT nodes.
    request_limits: tuple[int, int] | None = None


EVENT_KINDS = {
    "brownout": EventKind(20, 10),
    "slow-cpu": EventKind(20, 20, "busiest-host"),
    "slow-store": EventKind(20, 20, "busiest-host"),
    "throttle": EventKind(20, 20, request_limits=(3500, 5500)),
    "throttle-1000": EventKind(20, 20, request_limits=(1000, 5500)),
    "burst": EventKind(20, 30),
    "kill-leader": EventKind(10, 10, "busiest-node"),
    "pause-leader": EventKind(10, 10, "busiest-node"),
    "rolling-restart": EventKind(30, 60),
    "restart-all": EventKind(10, 10),
    "bucket-outage": EventKind(20, 10),
    "zone-loss": EventKind(15, 20, "last-zone"),
}


@dataclass(frozen=True)
class Event:
    """Its times are seconds from the start of the measurement."""

    name: str
    start_s: int
    end_s: int
    recovery_end_s: int

    @property
    def kind(self) -> EventKind:
        return EVENT_KINDS[self.name]

    def get_request_limits(self, node_count: int) -> dict[str, float]:
        names = ("writes_per_second", "reads_per_second")
        limits = zip(names, self.kind.request_limits or (), strict=False)
        return {name: rate * node_count / FULL_NODE_COUNT for name, rate in limits}


def schedule_events(specifications: list[str], healthy_duration_s: int) -> list[Event]:
    """Each specification is NAME[:DURATION_S[:RECOVERY_S]]."""
    events: list[Event] = []
    for specification in specifications:
        name, *texts = specification.split(":")
        if name not in EVENT_KINDS:
            raise ValueError(f"event {name!r} is none of {', '.join(EVENT_KINDS)}")
        if len(texts) > 2 or not all(text.isdecimal() and int(text) > 0 for text in texts):
            raise ValueError(f"event {specification!r} can have at most two positive durations")
        defaults = [EVENT_KINDS[name].duration_s, EVENT_KINDS[name].recovery_s]
        duration_s, recovery_s = [*map(int, texts), *defaults[len(texts) :]]
        start_s = (events[-1].recovery_end_s if events else healthy_duration_s) + GAP_S
        events.append(Event(name, start_s, start_s + duration_s, start_s + duration_s + recovery_s))
    return events
