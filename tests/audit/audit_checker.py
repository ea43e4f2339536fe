"""Checks a record of client calls against the promises. It shares no code with src/history.

Names form groups that no operation spans. Each group must be linearizable as a map from a name to
a content digest and a version, which covers promises 1, 2, 4 and 5. The tries of an operation must
agree, which together with that covers promise 3.
"""

import collections
import dataclasses
from collections.abc import Iterator

Key = tuple[str, str]  # The namespace and the name.
Value = tuple[str, str]  # The content digest and the version.
State = dict[Key, Value]

MAX_SEARCH_STATE_COUNT = 2_000_000
# These refusals say nothing about the names. "unchanged" is an exit code of 1 or 2.
UNCONDITIONAL_REFUSALS = ("aborted", "upload_lost", "unchanged")


@dataclasses.dataclass
class Answer:
    """The reply to one try. `result` is committed, refused, unresolved, ok or error."""

    result: str
    reason: str = ""
    version: str = ""
    content: str = ""
    listing: dict[str, str] = dataclasses.field(default_factory=dict)
    end_s: float = 0


@dataclasses.dataclass
class Call:
    """One operation or read, with the answers to all its tries.

    `kind` is put, remove, rename, merge, clone, read or list. `source` is read or removed, and
    `target` is bound. `if_version` applies to the source if there is one, otherwise to the target.
    """

    group: int
    kind: str
    interface: str
    start_s: float
    source: Key | None = None
    target: Key | None = None
    content: str = ""
    if_version: str = ""
    overwrite: bool = False
    operation_id: str = ""
    answers: list[Answer] = dataclasses.field(default_factory=list)

    def find_final_answer(self) -> Answer | None:
        return next((a for a in self.answers if a.result in ("committed", "refused", "ok")), None)


@dataclasses.dataclass
class Step:
    """An atomic step of a call. A clone has two: it reads its source, and later binds."""

    call: Call
    answer: Answer
    is_source_read: bool = False


def find_refusals(state: State, call: Call, source: Key | None) -> set[str]:
    """Returns the reasons for which `call` may be refused in `state`."""
    reasons = set()
    conditional_key = source or (call.target if call.if_version else None)
    if conditional_key and conditional_key not in state:
        reasons.add("not_found")
    elif conditional_key and call.if_version not in ("", state[conditional_key][1]):
        reasons.add("version_mismatch")
    if call.target in state and not call.overwrite and conditional_key != call.target:
        reasons.add("already_exists")
    return reasons


def matches_read(state: State, call: Call, answer: Answer) -> bool:
    assert call.source
    if call.kind == "list":
        versions = {name: v[1] for (space, name), v in state.items() if space == call.source[0]}
        return versions == answer.listing
    return state.get(call.source, ("", "")) == (answer.content, answer.version)


def apply_step(state: State, step: Step) -> State | None:
    """Returns the state after `step`, or None if its answer is impossible in `state`."""
    call, answer, source = step.call, step.answer, step.call.source
    if answer.result == "ok":
        return state if matches_read(state, call, answer) else None
    if call.kind == "clone" and answer.result == "committed":
        source = ("", call.operation_id)  # Holds the value between the two steps.
        if step.is_source_read:
            return state | {source: state[call.source]} if call.source in state else None
    reasons = find_refusals(state, call, source)
    if answer.result == "refused":
        # The gateway's 412 names no reason.
        return state if answer.reason in reasons or (reasons and not answer.reason) else None
    is_idempotent_delete = call.kind == "remove" and call.interface == "s3"
    if reasons and not is_idempotent_delete:
        return None
    new_state = {key: value for key, value in state.items() if key != source}
    if call.target:
        moved_content = state[source][0] if source else ""
        new_state[call.target] = (call.content or moved_content, answer.version)
    return new_state


def list_steps(calls: list[Call]) -> list[Step]:
    steps = []
    for call in sorted(calls, key=lambda call: call.start_s):
        answer = call.find_final_answer()
        if answer and answer.reason not in UNCONDITIONAL_REFUSALS:
            if call.kind == "clone" and answer.result == "committed":
                steps.append(Step(call, answer, is_source_read=True))
            steps.append(Step(call, answer))
    return steps


def check_group(calls: list[Call]) -> Iterator[str]:
    """Searches depth first for an order of the steps that respects real time."""
    stack: list[tuple[tuple[int, ...], State]] = []
    steps = list_steps(calls)
    stack.append((tuple(range(len(steps))), {}))
    visited: set[object] = set()
    deepest = stack[0]
    while stack:
        remaining, state = stack.pop()
        if not remaining:
            return
        if len(visited) > MAX_SEARCH_STATE_COUNT:
            yield f"undecided: group {calls[0].group} exceeds {MAX_SEARCH_STATE_COUNT} states"
            return
        deepest = min(deepest, (remaining, state), key=lambda entry: len(entry[0]))
        for entry in list_successors(steps, remaining, state):
            identity = (entry[0], frozenset(entry[1].items()))
            if identity not in visited:
                visited.add(identity)
                stack.append(entry)
    blocked = min((steps[index] for index in deepest[0]), key=lambda step: step.answer.end_s)
    yield f"not linearizable: state {deepest[1]} cannot explain {blocked.call}"


def list_successors(
    steps: list[Step], remaining: tuple[int, ...], state: State
) -> list[tuple[tuple[int, ...], State]]:
    first_end_s = min(steps[index].answer.end_s for index in remaining)
    successors = []
    for position, index in enumerate(remaining):
        if steps[index].call.start_s > first_end_s:
            break
        if (new_state := apply_step(state, steps[index])) is not None:
            successors.append((remaining[:position] + remaining[position + 1 :], new_state))
            if steps[index].answer.result != "committed":
                return successors[-1:]  # It changes nothing, so taking it first excludes no order.
    return successors


def check_answers(call: Call) -> Iterator[str]:
    outcomes = {
        (answer.result, answer.reason, answer.version)
        for answer in call.answers
        if answer.result in ("committed", "refused")
    }
    if len(outcomes) > 1:
        yield f"tries disagree: {call}"
    if call.operation_id and not outcomes:
        yield f"never resolved: {call}"
    if any(answer.result == "error" for answer in call.answers):
        yield f"unexpected error: {call}"


def check_versions(calls: list[Call]) -> Iterator[str]:
    owners: dict[tuple[str, str], Call] = {}
    for call in calls:
        answer = call.find_final_answer()
        if call.target and answer and answer.result == "committed":
            owner = owners.setdefault((call.target[0], answer.version), call)
            if owner is not call:
                yield f"version reused: {owner} and {call}"


def check_record(calls: list[Call]) -> list[str]:
    """Returns a description of each violation."""
    violations = list(check_versions(calls))
    groups = collections.defaultdict(list)
    for call in calls:
        violations += check_answers(call)
        groups[call.group].append(call)
    for group_calls in groups.values():
        violations += check_group(group_calls)
    return violations
