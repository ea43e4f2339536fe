"""The three outcomes of a mutation."""

from dataclasses import dataclass, field
from typing import Any, NoReturn


@dataclass(frozen=True)
class BoundName:
    namespace: str
    name: str
    version: str
    sequence: int = field(default=0, compare=False)


@dataclass(frozen=True)
class Evidence:
    """The stored segment that holds an outcome, and the attempt id that proves its author."""

    segment_key: str
    attempt_id: str


@dataclass(frozen=True)
class _Outcome:
    operation_id: str
    namespace: str
    """The operation's home, which `wait_for_operation` and `abort_operation` take.

    If no reply names the home to such a call, this is the namespace that the call was given. It is
    empty if a plain id was aborted, because an abort cannot tell whether it has reached the home.
    """

    def __bool__(self) -> NoReturn:
        raise TypeError(
            "an outcome has no truth value: it is Committed, Refused or Unresolved; "
            "use match or isinstance"
        )


@dataclass(frozen=True)
class Committed(_Outcome):
    """Durable, and proven to be this operation's."""

    parts: tuple[BoundName, ...]
    evidence: Evidence | None = None
    revision: str | None = None
    """A read of the home namespace with this `min_revision` sees the commit."""
    principal: str = field(default="", compare=False)
    """Who has sent the try that decided the outcome, such as `token:ingest`."""


@dataclass(frozen=True)
class Refused(_Outcome):
    """Proven never to take effect."""

    reason: str
    message: str
    mutation_index: int | None = None
    evidence: Evidence | None = None
    principal: str = field(default="", compare=False)


@dataclass(frozen=True)
class Unresolved(_Outcome):
    """Not proven either way. Repeat the call with `operation_id`, wait for it, or abort it."""

    reason: str
    message: str
    horizon_ms: int | None = None
    first_name: str | None = field(default=None, compare=False)
    """For `wait_for_operation` and `abort_operation`, if it is known."""


Outcome = Committed | Refused | Unresolved


def decode_outcome(body: dict[str, Any], operation_id: str, home_namespace: str) -> Outcome:
    is_aborted = body.get("reason") == "aborted"
    home_namespace = body.get("namespace") or ("" if is_aborted else home_namespace)
    evidence = body.get("evidence")
    evidence = evidence and Evidence(evidence["segment_key"], evidence["attempt_id"])
    if body["outcome"] == "committed":
        parts = (
            BoundName(p["namespace"], p["name"], p["version"], p.get("sequence", 0))
            for p in body["parts"]
        )
        return Committed(
            operation_id,
            home_namespace,
            tuple(parts),
            evidence,
            body.get("revision") or None,
            body.get("principal", ""),
        )
    fields = (operation_id, home_namespace, body["reason"], body["message"])
    if body["outcome"] == "refused":
        return Refused(*fields, body.get("mutation_index"), evidence, body.get("principal", ""))
    return Unresolved(*fields, body.get("horizon_ms"))
