"""The change feed of a namespace."""

from dataclasses import dataclass, field
from typing import Any

from ._connection import Request, Response, format_path
from ._failover import Try
from ._replies import read_result
from .parts import PartInfo, decode_part_info


@dataclass(frozen=True)
class RemovedPart:
    name: str
    version: str


@dataclass(frozen=True)
class Change:
    """The effect of one transaction. A replaced name is in both lists, so apply `removed` first."""

    operation_id: str
    added: tuple[PartInfo, ...]
    removed: tuple[RemovedPart, ...]
    principal: str = field(default="", compare=False)
    """Who has committed it, such as `token:ingest`."""
    commit_time_ms: int = field(default=0, compare=False)


@dataclass(frozen=True)
class ChangePage:
    revision: str
    """The parts of this revision are those of `after` with `changes` applied in order."""
    changes: tuple[Change, ...]


def request_changes(
    current: Try, namespace: str, after: str, wait_s: float, include_attributes: bool
) -> ChangePage:
    """Waits for the first change for `wait_s`, or for the timeout of the try if that is less."""

    def decode_change(entry: Any) -> Change:
        return Change(
            entry["operation_id"],
            tuple(decode_part_info(namespace, part, include_attributes) for part in entry["added"]),
            tuple(RemovedPart(part["name"], part["version"]) for part in entry["removed"]),
            entry.get("principal", ""),
            entry.get("commit_time_ms", 0),
        )

    def read_page(response: Response) -> ChangePage:
        def decode_page(body: Any) -> ChangePage | None:
            page = ChangePage(body["revision"], tuple(map(decode_change, body["changes"])))
            return page if response.get_header("Deed-After") == after else None

        return read_result(response, decode_page)

    timeout_ms = round(1000 * min(wait_s, current.timeout_s))
    query = {"after": after, "timeout_ms": str(timeout_ms)}
    if include_attributes:
        query["include_attributes"] = "true"
    return current.send(Request("GET", format_path(namespace, "changes"), query), read_page)
