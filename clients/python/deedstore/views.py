"""Views, drops that can be undone, and the results of restores."""

from dataclasses import dataclass


@dataclass(frozen=True)
class View:
    """Keeps the parts of `revision` listable and readable. Any node can renew or release it."""

    namespace: str
    view_id: str
    revision: str
    lease_ms: int
    renewal_time_ms: int
    opening_time_ms: int = 0


@dataclass(frozen=True)
class RestorableDrop:
    operation_id: str
    prefixes: list[str]
    time_ms: int
    expiry_time_ms: int


@dataclass(frozen=True)
class ViewList:
    views: list[View]
    drops: list[RestorableDrop]


@dataclass(frozen=True)
class RestoreReport:
    revision: str
    part_count: int
    size: int
    skipped_part_count: int
    """The parts whose names the target already had."""
    copied_part_count: int
    """The replaced parts that neither a drop nor a view retained. Only their bytes are copied."""
    copied_bytes: int
    state_time_ms: int | None = None
    """The time of the state's last change, for `at` or a logged cut of a split namespace."""
