"""Checks a record of client calls against the promises. It shares no code with src/history.

Names form groups that no operation spans. Each group must be linearizable, which covers promises
1, 2, 4 and 5. The tries of an operation must agree, which together with that covers promise 3.
"""

import collections
from collections.abc import Callable, Iterable, Iterator

from audit_linearizability import check_group
from audit_record import Call, ObservedPart, get_target

MapFunction = Callable[[Callable[[list[Call]], list[str]], list[list[Call]]], Iterable[list[str]]]


def check_operation(call: Call) -> Iterator[str]:
    tries = [answer for answer in call.answers if answer.action != "reuse"]
    finals = [answer for answer in tries if answer.result in ("committed", "refused")]
    if len(tries) < len(call.answers):
        reuses = (answer for answer in call.answers if answer.action == "reuse")
        if any(answer.result != "unresolved" for answer in reuses):
            yield "reused id accepted"
    if not finals:
        yield "never resolved"
        return
    if len({(a.result, a.reason, a.mutation_index, *a.versions, a.evidence) for a in finals}) > 1:
        yield "tries disagree"
    outcome = finals[0]
    if outcome.reason == "aborted" and all(answer.action != "abort" for answer in tries):
        yield "aborted without a request"
    if outcome.result != "committed":
        return
    if all(answer.reason == "unchanged" for answer in tries if answer.action == "submit"):
        yield "committed after exit code 1"
    if len(outcome.versions) != sum(get_target(m) is not None for m in call.mutations):
        yield "wrong number of bound names"
    if call.interface != "s3" and not outcome.evidence:
        yield "no evidence"


def check_answers(call: Call, retention_s: float) -> Iterator[str]:
    if call.operation_id:
        yield from check_operation(call)
    resolved_s = call.start_s if call.resolved_s is None else call.resolved_s
    for answer in call.answers:
        if answer.result == "error":
            yield "unexpected error"
        if answer.result == "expired" and answer.end_s - resolved_s < retention_s:
            yield "expired within the retention period"
        versions = [part.version for part in answer.parts]
        if call.version and answer.result == "ok" and versions != [call.version]:
            yield "another version than the requested one"
    if call.kind.startswith("final_") and call.answers[-1].result != "ok":
        yield "unreadable after the faults"


def list_observations(calls: list[Call]) -> Iterator[tuple[Call, ObservedPart]]:
    for call in calls:
        for answer in call.answers:
            yield from ((call, part) for part in answer.parts)


def check_ownership(calls: list[Call]) -> Iterator[str]:
    """Each version has one author, and reads name that operation and a node that received it."""
    authors: dict[tuple[str, str], Call] = {}
    for call in calls:
        if call.operation_id and (answer := call.find_final_answer()):
            targets = filter(None, map(get_target, call.mutations))
            for (namespace, _), version in zip(targets, answer.versions, strict=False):
                if (namespace, version) in authors:
                    yield f"version reused: {authors[namespace, version]} and {call}"
                authors[namespace, version] = call
    snapshots = {c.operation_id: c for c in calls if c.mutations and c.kind.endswith("snapshot")}
    for call, part in list_observations(calls):
        if part.operation_id is None:
            continue
        author = authors.get((call.key[0], part.version)) or snapshots.get(part.operation_id)
        # The gateway derives an operation's id from the invocation id.
        if not author or (author.interface != "s3" and author.operation_id != part.operation_id):
            yield f"wrong operation id: {part} was bound by {author}"
        elif part.owner not in [a.server_id for a in author.answers if a.action == "submit"]:
            yield f"wrong owner: {part} was bound by {author}"


def check_immutability(calls: list[Call]) -> Iterator[str]:
    """All reads of one version agree, and a manifest id determines the files."""
    first_values: dict[tuple[str, ...], object] = {}
    for call, part in list_observations(calls):
        values = {(call.key[0], part.version, name): value for name, value in vars(part).items()}
        if part.manifest_id:
            values["", part.manifest_id, "content"] = part.content
        for identity, value in values.items():
            if value is not None and first_values.setdefault(identity, value) != value:
                yield f"changed: {identity} was {first_values[identity]} before {call}"


def check_namespace_listings(calls: list[Call]) -> Iterator[str]:
    for listing in (call for call in calls if call.kind == "list_namespaces"):
        listed = {part.name for answer in listing.answers for part in answer.parts}
        written = {
            target[0]
            for call in calls
            if (answer := call.find_final_answer()) and answer.end_s < listing.start_s
            for target in map(get_target, call.mutations)
            if target and answer.result == "committed" and "/" not in target[0]
        }
        if written - listed:
            yield f"namespaces not listed: {sorted(written - listed)}"


def list_group_violations(calls: list[Call]) -> list[str]:
    if any(call.operation_id and not call.find_final_answer() for call in calls):
        return []  # check_operation reports it, and the effect of that operation is unknown.
    return list(check_group(calls))


def check_record(
    calls: list[Call], retention_s: float, map_function: MapFunction = map
) -> list[str]:
    """Returns a description of each violation. `map_function` may check groups in parallel."""
    violations = [
        f"{text}: {call}"
        for call in calls
        for text in sorted(set(check_answers(call, retention_s)))
    ]
    violations += check_namespace_listings(calls)
    calls = [call for call in calls if call.kind != "list_namespaces"]
    violations += [*check_ownership(calls), *check_immutability(calls)]
    groups = collections.defaultdict(list)
    for call in calls:
        groups[call.group].append(call)
    for group_violations in map_function(list_group_violations, list(groups.values())):
        violations += group_violations
    return violations
