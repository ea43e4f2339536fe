"""Searches for an order of the calls of one group that respects real time and the model."""

import dataclasses
from collections.abc import Iterator
from typing import NamedTuple

from audit_model import (
    State,
    Transaction,
    Value,
    apply_read,
    find_copy_mutation,
    is_refusal_possible,
    select_parts,
)
from audit_record import Answer, Call, Key

MAX_SEARCH_STATE_COUNT = 2_000_000
UNCONDITIONAL_REFUSALS = ("aborted", "upload_lost")  # These say nothing about the names.


@dataclasses.dataclass
class Step:
    """An atomic step. A committed clone or snapshot has two: it reads its source, then commits."""

    call: Call
    answer: Answer
    is_source_read: bool = False


class SearchState(NamedTuple):
    remaining: tuple[int, ...]  # Indexes of the steps not yet taken, by start time.
    state: State
    # For each operation between its two steps, by its id: the parts that it has read.
    sources: dict[str, tuple[tuple[Key, Value], ...]]


def list_steps(calls: list[Call]) -> list[Step]:
    steps = []
    for call in sorted(calls, key=lambda call: call.start_s):
        answer = call.find_final_answer()
        if not answer or answer.reason in UNCONDITIONAL_REFUSALS:
            continue
        if answer.result == "committed" and find_copy_mutation(call):
            steps.append(Step(call, answer, is_source_read=True))
        # A replaced version may be readable, so only its expiry says what is current.
        if bool(call.version) == (answer.result == "expired"):
            steps.append(Step(call, answer))
    return steps


def apply_commit(current: SearchState, step: Step) -> SearchState | None:
    call, sources = step.call, dict(current.sources)
    mutation = find_copy_mutation(call)
    if mutation and step.is_source_read:
        namespace, name = mutation["namespace"], mutation.get("name", "")
        parts = select_parts(current.state, namespace, name)
        if name and name not in parts:
            return None
        sources[call.operation_id] = tuple(((namespace, n), parts[n]) for n in sorted(parts))
        return current._replace(sources=sources)
    if mutation and call.operation_id not in sources:
        return None
    source_state = dict(sources.pop(call.operation_id, ()))
    transaction = Transaction(current.state, source_state, call, step.answer.versions)
    if transaction.refusals:
        return None
    return SearchState(current.remaining, transaction.state, sources)


def apply_step(current: SearchState, step: Step) -> SearchState | None:
    """Returns None if the step's answer is impossible, and `current` if it only observes."""
    call, answer, state = step.call, step.answer, current.state
    if answer.result == "committed":
        return apply_commit(current, step)
    if answer.result == "refused":
        return current if is_refusal_possible(state, call, answer) else None
    if answer.result == "expired":
        return None if call.key in state and state[call.key].version == call.version else current
    new_state = apply_read(state, call, answer)
    if new_state is None:
        return None
    return current if new_state is state else current._replace(state=new_state)


def list_successors(steps: list[Step], current: SearchState) -> list[SearchState]:
    """Returns the states after each possible next step. The step that ends first comes last."""
    successors, first_end_s = [], float("inf")
    for position, index in enumerate(current.remaining):
        step = steps[index]
        if step.call.start_s > first_end_s:
            break
        first_end_s = min(first_end_s, step.answer.end_s)
        if (result := apply_step(current, step)) is not None:
            remaining = current.remaining[:position] + current.remaining[position + 1 :]
            successor = result._replace(remaining=remaining)
            if result is current:
                return [successor]  # It changes nothing, so taking it first excludes no order.
            successors.append((step.answer.end_s, successor))
    return [successor for _, successor in sorted(successors, key=lambda entry: -entry[0])]


def check_group(calls: list[Call]) -> Iterator[str]:
    steps = list_steps(calls)
    stack = [SearchState(tuple(range(len(steps))), {}, {})]
    deepest = stack[0]
    visited: set[int] = set()  # A collision of hashes can only cause a false alarm.
    while stack:
        current = stack.pop()
        if not current.remaining:
            return
        if len(visited) > MAX_SEARCH_STATE_COUNT:
            yield f"undecided: group {calls[0].group} exceeds {MAX_SEARCH_STATE_COUNT} states"
            return
        deepest = min(deepest, current, key=lambda entry: len(entry.remaining))
        for successor in list_successors(steps, current):
            remaining, state, sources = successor
            identity = hash((remaining, frozenset(state.items()), frozenset(sources.items())))
            if identity not in visited:
                visited.add(identity)
                stack.append(successor)
    blocked = min((steps[index] for index in deepest.remaining), key=lambda s: s.answer.end_s)
    versions = {key: value.version for key, value in deepest.state.items()}
    yield f"not linearizable: versions {versions} cannot explain {blocked.call}"
