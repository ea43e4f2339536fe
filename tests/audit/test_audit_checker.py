"""The independent checker accepts a correct record and reports each planted violation."""

import pytest
from audit_checker import Answer, Call, check_record

A, B = ("t", "a"), ("u", "b")


def create_call(kind, start_s, *answers, duration_s=0.5, **fields):
    for answer in answers:
        answer.end_s = start_s + duration_s
    operation_id = "" if kind in ("read", "list") else f"operation-{start_s}"
    return Call(0, kind, "http", start_s, operation_id=operation_id, answers=[*answers], **fields)


def create_put(start_s, version, *later_answers, **fields):
    answers = (Answer("committed", version=version), *later_answers)
    return create_call("put", start_s, *answers, target=A, content=f"bytes {version}", **fields)


def create_read(start_s, version, key=A, content=None):
    content = content or (version and f"bytes {version}")
    return create_call("read", start_s, Answer("ok", version=version, content=content), source=key)


def create_move(kind, start_s, answer):
    return create_call(kind, start_s, answer, source=A, target=B)


VIOLATIONS = {
    "lost part": [create_read(1, "")],
    "stale read": [create_put(1, "2", overwrite=True), create_read(2, "1")],
    "read that goes back": [
        create_put(1, "2", overwrite=True, duration_s=9),
        create_read(2, "2"),
        create_read(3, "1"),
    ],
    "stale listing": [create_call("list", 1, Answer("ok"), source=A)],
    "wrong bytes": [create_read(1, "1", content="other")],
    "second owner": [create_put(1, "2")],
    "ignored condition": [create_put(1, "2", if_version="7")],
    "reused version": [create_put(1, "1", overwrite=True)],
    "false conflict": [create_move("rename", 1, Answer("refused", "already_exists"))],
    "rename that keeps its source": [
        create_move("rename", 1, Answer("committed", version="2")),
        create_read(2, "1"),
    ],
    "refused rename that removes its source": [
        create_move("rename", 1, Answer("refused", "aborted")),
        create_read(2, ""),
    ],
    "clone of other bytes": [
        create_move("clone", 1, Answer("committed", version="2")),
        create_read(2, "2", B),
    ],
    "two outcomes": [create_put(1, "2", Answer("refused", "aborted"), overwrite=True)],
    "no outcome": [create_move("rename", 1, Answer("unresolved"))],
    "deleted blob": [create_call("read", 1, Answer("error", "corrupt"), source=A)],
}


@pytest.mark.parametrize("name", VIOLATIONS)
def test_violation_is_reported(name):
    assert check_record([create_put(0, "1"), *VIOLATIONS[name]])


def test_concurrent_calls_may_take_effect_in_either_order():
    record = [
        create_put(0, "1"),
        create_put(1, "2", if_version="1", duration_s=9),
        create_read(2, "1"),
        create_move("clone", 3, Answer("committed", version="3")),
        create_read(4, "2"),
        create_read(5, "3", B, "bytes 1"),
    ]
    assert check_record(record) == []
