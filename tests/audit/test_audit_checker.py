"""The checker accepts correct records, and reports the cause for each falsified one."""

import dataclasses

import pytest
from audit_checker import check_record
from audit_record import (
    TAG_ATTRIBUTE,
    Answer,
    Call,
    ObservedPart,
    concatenate_contents,
    get_target,
    hash_files,
    read_calls,
    write_calls,
)
from audit_report import check_events

A, B, SIBLING, COPY = ("t", "a"), ("u", "b"), ("t", "b"), ("u", "a")
RETENTION_S = 5
PUT = {"type": "put", "namespace": "t", "name": "a"}
OVERWRITE = PUT | {"overwrite": True}
REMOVE = PUT | {"type": "remove"}
RENAME = PUT | {"type": "rename", "to_namespace": "u", "to_name": "b"}
CLONE = RENAME | {"type": "clone"}
CONCATENATE = RENAME | {"type": "concatenate", "sources": [{"name": "a"}, {"name": "b"}]}
SNAPSHOT = {"type": "snapshot", "namespace": "t", "to_namespace": "u"}
DROP = {"type": "drop", "namespace": "t"}
ABORTED = Answer("refused", "aborted", action="abort")
NOT_LINEARIZABLE = "not linearizable"


def hash_text(text):
    return hash_files({"data": text.encode()})


def create_call(kind, start_s, answers, duration_s=0.5, **fields):
    answers = [dataclasses.replace(answer, end_s=start_s + duration_s) for answer in answers]
    return Call(0, kind, "http", start_s, answers=answers, **fields)


def create_commit(*versions):
    return Answer("committed", versions=[*versions], evidence="attempt", server_id="server")


def create_operation(start_s, mutations, *answers, **fields):
    """By default it commits. Its start time is also its id, its content and each version."""
    name = str(start_s)
    answers = answers or [create_commit(*(name for m in mutations if get_target(m)))]
    fields = {"operation_id": name, "mutations": mutations, "content": hash_text(name)} | fields
    return create_call(mutations[0]["type"], start_s, answers, **fields)


def create_read(start_s, version, key=A, text=None, **fields):
    """An empty `version` is an absent part. By default, the content is that of the version."""
    parts = [ObservedPart(key[1], version, content=hash_text(text or version), **fields)]
    return create_call("read", start_s, [Answer("ok", parts=parts if version else [])], key=key)


def create_failed_read(start_s, result, kind="read", **fields):
    return create_call(kind, start_s, [Answer(result)], key=A, **fields)


# Each record follows a put of A at time 0, and maps to the beginning of the expected message.
VIOLATIONS = {
    "lost part": (NOT_LINEARIZABLE, [create_read(1, "")]),
    "stale read": (NOT_LINEARIZABLE, [create_operation(1, [OVERWRITE]), create_read(2, "0")]),
    "non-monotonic reads": (
        NOT_LINEARIZABLE,
        [create_operation(1, [OVERWRITE], duration_s=9), create_read(2, "1"), create_read(3, "0")],
    ),
    "stale listing": (NOT_LINEARIZABLE, [create_call("list", 1, [Answer("ok")], key=("t", ""))]),
    "wrong bytes": (NOT_LINEARIZABLE, [create_read(1, "0", text="other")]),
    "wrong size": (NOT_LINEARIZABLE, [create_read(1, "0", size=7)]),
    "second owner": (NOT_LINEARIZABLE, [create_operation(1, [PUT])]),
    "ignored condition": (NOT_LINEARIZABLE, [create_operation(1, [PUT | {"if_version": "7"}])]),
    "ignored requirement": (
        NOT_LINEARIZABLE,
        [create_operation(1, [PUT | {"type": "require", "name": "b"}, OVERWRITE])],
    ),
    "false conflict": (
        NOT_LINEARIZABLE,
        [create_operation(1, [RENAME], Answer("refused", "already_exists"))],
    ),
    "wrong mutation index": (
        NOT_LINEARIZABLE,
        [create_operation(1, [PUT, REMOVE], Answer("refused", "already_exists", 1))],
    ),
    "rename that keeps its source": (
        NOT_LINEARIZABLE,
        [create_operation(1, [RENAME]), create_read(2, "0")],
    ),
    "rename with both names visible": (
        NOT_LINEARIZABLE,
        [
            create_operation(1, [RENAME], duration_s=9),
            create_read(2, "1", B, "0"),
            create_read(3, "0"),
        ],
    ),
    "aborted rename that removes its source": (
        NOT_LINEARIZABLE,
        [create_operation(1, [RENAME], ABORTED), create_read(2, "")],
    ),
    "rename that loses the attributes": (
        NOT_LINEARIZABLE,
        [
            create_operation(1, [OVERWRITE | {"attributes": {TAG_ATTRIBUTE: "tag"}}]),
            create_operation(2, [RENAME]),
            create_read(3, "2", B, "1", tag=""),
        ],
    ),
    "retry that executes again": (
        NOT_LINEARIZABLE,
        [create_operation(1, [REMOVE]), create_operation(2, [PUT]), create_read(3, "")],
    ),
    "clone of a replaced version": (
        NOT_LINEARIZABLE,
        [
            create_operation(1, [OVERWRITE]),
            create_operation(2, [CLONE], content=()),
            create_read(3, "2", B, "0"),
        ],
    ),
    "derived clone without its upload": (
        NOT_LINEARIZABLE,
        [create_operation(1, [CLONE]), create_read(2, "1", B, "0")],
    ),
    "concatenation in the wrong order": (
        NOT_LINEARIZABLE,
        [
            create_operation(1, [PUT | {"name": "b"}]),
            create_operation(2, [CONCATENATE]),
            create_read(3, "2", B, "10"),
        ],
    ),
    "partial drop": (NOT_LINEARIZABLE, [create_operation(1, [DROP]), create_read(2, "0")]),
    "snapshot of two instants": (
        NOT_LINEARIZABLE,
        [
            create_operation(1, [SNAPSHOT], duration_s=3),
            create_operation(2, [RENAME | {"to_namespace": "t"}]),
            create_read(5, "8", COPY, "0"),
            create_read(6, "9", B, "0"),
        ],
    ),
    "snapshot into a namespace with parts": (
        NOT_LINEARIZABLE,
        [create_operation(1, [RENAME]), create_operation(2, [SNAPSHOT])],
    ),
    "expired current version": (
        NOT_LINEARIZABLE,
        [create_failed_read(9, "expired", version="0", resolved_s=1)],
    ),
    "early expiry": (
        "expired within",
        [
            create_operation(2, [REMOVE]),
            create_failed_read(3, "expired", version="0", resolved_s=1),
        ],
    ),
    "absent retained version": ("another version", [create_failed_read(1, "ok", version="0")]),
    "changed replaced version": (
        "changed",
        [create_read(1, "0"), dataclasses.replace(create_read(2, "0", text="x"), version="0")],
    ),
    "one manifest id for two contents": (
        "changed",
        [
            create_read(1, "0", manifest_id="m"),
            create_operation(2, [OVERWRITE]),
            create_read(3, "2", manifest_id="m"),
        ],
    ),
    "reused version": ("version reused", [create_operation(1, [OVERWRITE], create_commit("0"))]),
    "wrong owner": ("wrong owner", [create_read(1, "0", operation_id="0", owner="other")]),
    "wrong operation id": ("wrong operation id", [create_read(1, "0", operation_id="7")]),
    "two outcomes": ("tries disagree", [create_operation(1, [REMOVE], create_commit(), ABORTED)]),
    "two versions": (
        "tries disagree",
        [create_operation(1, [OVERWRITE], create_commit("1"), create_commit("2"))],
    ),
    "no outcome": ("never resolved", [create_operation(1, [RENAME], Answer("unresolved"))]),
    "no evidence": ("no evidence", [create_operation(1, [REMOVE], Answer("committed"))]),
    "no version": ("wrong number", [create_operation(1, [OVERWRITE], create_commit())]),
    "spontaneous abort": (
        "aborted without",
        [create_operation(1, [REMOVE], Answer("refused", "aborted"))],
    ),
    "accepted reuse of an id": (
        "reused id accepted",
        [create_operation(1, [REMOVE], create_commit(), Answer("committed", action="reuse"))],
    ),
    "commit after exit code 1": (
        "committed after",
        [
            create_operation(
                1,
                [REMOVE],
                Answer("unresolved", "unchanged"),
                dataclasses.replace(create_commit(), action="abort"),
            )
        ],
    ),
    "deleted blob": ("unexpected error", [create_failed_read(1, "error")]),
    "unavailable part": ("unreadable", [create_failed_read(1, "unresolved", "final_read")]),
    "unlisted namespace": ("namespaces not", [create_failed_read(1, "ok", "list_namespaces")]),
}

CORRECT_RECORDS = {
    "clone of a version that is replaced during the call": [
        create_operation(1, [CLONE], content=(), duration_s=9),
        create_operation(2, [PUT | {"if_version": "0"}]),
        create_read(3, "", B),
        create_read(4, "1", B, "0"),
    ],
    "commit after an unresolved try": [
        create_operation(1, [REMOVE], Answer("unresolved"), create_commit(), duration_s=9),
        create_read(2, "0"),
        create_read(3, ""),
    ],
    "concatenation": [
        create_operation(1, [PUT | {"name": "b"}]),
        create_operation(2, [CONCATENATE]),
        create_read(3, "2", B, "01", operation_id="2", owner="server"),
        create_read(4, "", SIBLING),
    ],
    "snapshot whose version a read shows": [
        create_operation(1, [SNAPSHOT]),
        create_operation(2, [DROP]),
        create_read(3, "9", COPY, "0"),
        create_operation(4, [REMOVE | {"namespace": "u", "if_version": "9"}]),
    ],
    "expiry after the retention period": [
        create_operation(2, [REMOVE]),
        create_failed_read(9, "expired", version="0", resolved_s=1),
    ],
}


@pytest.mark.parametrize("name", VIOLATIONS)
def test_violation_is_reported(name):
    expected_prefix, calls = VIOLATIONS[name]
    violations = check_record([create_operation(0, [PUT]), *calls], RETENTION_S)
    assert any(violation.startswith(expected_prefix) for violation in violations), violations


@pytest.mark.parametrize("name", CORRECT_RECORDS)
def test_correct_record_is_accepted_after_a_round_trip(name, tmp_path):
    calls = [create_operation(0, [PUT]), *CORRECT_RECORDS[name]]
    write_calls(tmp_path / "test.calls.gz", calls)
    assert read_calls(tmp_path) == calls
    assert check_record(calls, RETENTION_S) == []


def test_digests_of_joined_files():
    first, second = {"a": b"\0x" * 99, "b": b""}, {"a": b"\0" * 61 + b"y", "c": b"z"}
    expected = hash_files(first | second | {"a": first["a"] + second["a"]})
    assert concatenate_contents(map(hash_files, (first, second))) == expected


def test_crash_and_missing_record_are_reported():
    events = [
        {"source": "store", "kind": "deployment", "server_ids": ["server-0", "embedded-0"]},
        {"source": "server-0", "kind": "exit", "exit_code": -9},
        {"source": "server-0", "kind": "exit", "exit_code": -6},
        {"source": "final", "kind": "finished"},
    ]
    assert check_events(events) == [f"node crashed: {events[2]}", "missing record: embedded-0"]
