"""The record of an audit: calls with their answers, and events of the processes and the store."""

import dataclasses
import gzip
import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
Files = dict[str, bytes]
Key = tuple[str, str]  # The namespace and the name.

DIGEST_MODULUS = 2**64 - 59  # A prime.
TAG_ATTRIBUTE = "x-amz-meta-tag"  # The gateway stores this header under the same name.
FINAL_RESULTS = ("committed", "refused", "ok", "expired")


class FileDigest(NamedTuple):
    """`residue` is the file, as one big-endian integer, modulo DIGEST_MODULUS."""

    path: str
    size: int
    residue: int


Content = tuple[FileDigest, ...]  # Sorted by path.


def hash_files(files: Files) -> Content:
    return tuple(
        FileDigest(path, len(data), int.from_bytes(data) % DIGEST_MODULUS)
        for path, data in sorted(files.items())
    )


def concatenate_contents(contents: Iterable[Content]) -> Content:
    """Returns the digests of the files that result from joining those with equal paths."""
    joined: dict[str, FileDigest] = {}
    for content in contents:
        for path, size, residue in content:
            head = joined.get(path, FileDigest(path, 0, 0))
            shifted = head.residue * pow(256, size, DIGEST_MODULUS)
            joined[path] = FileDigest(path, head.size + size, (shifted + residue) % DIGEST_MODULUS)
    return tuple(sorted(joined.values()))


@dataclasses.dataclass
class ObservedPart:
    """What a read or a listing showed of one part. None is a field that its reply lacks."""

    name: str
    version: str
    size: int | None = None
    content: Content | None = None
    tag: str | None = None
    owner: str | None = None
    operation_id: str | None = None
    manifest_id: str | None = None


@dataclasses.dataclass
class Answer:
    """The reply to one try.

    `result` is one of FINAL_RESULTS, unresolved, or error for a reply that the documentation does
    not allow. `action` is submit, wait, abort, reuse (the same id with other mutations), read or
    list. `end_s` is a time of the reference clock after the reply.
    """

    result: str
    reason: str = ""
    mutation_index: int | None = None
    versions: list[str] = dataclasses.field(default_factory=list)
    evidence: str = ""
    parts: list[ObservedPart] = dataclasses.field(default_factory=list)
    action: str = "submit"
    interface: str = "http"
    server_id: str = ""
    end_s: float = 0


@dataclasses.dataclass
class Call:
    """One operation or read, with the answers to all its tries.

    An operation has `mutations` in the form of the HTTP API, and `content` is that of its upload.
    A read has `key`, whose name is a prefix if `kind` is list. A read of `version` follows one
    that began at `resolved_s` and returned it. `start_s` is a time of the reference clock before
    the first try.
    """

    group: int
    kind: str
    interface: str
    start_s: float = 0
    operation_id: str = ""
    mutations: list[Json] = dataclasses.field(default_factory=list)
    content: Content = ()
    key: Key = ("", "")
    version: str = ""
    resolved_s: float | None = None
    answers: list[Answer] = dataclasses.field(default_factory=list)

    def find_final_answer(self) -> Answer | None:
        answers = [a for a in self.answers if a.result in FINAL_RESULTS and a.action != "reuse"]
        return min(answers, key=lambda answer: answer.end_s) if answers else None


def get_target(mutation: Json) -> Key | None:
    """Returns the name that `mutation` binds."""
    if mutation["type"] == "put":
        return mutation["namespace"], mutation["name"]
    return (mutation["to_namespace"], mutation["to_name"]) if "to_name" in mutation else None


def parse_call(fields: Json) -> Call:
    def parse_content(entries: list[list[Any]]) -> Content:
        return tuple(FileDigest(*entry) for entry in entries)

    call = Call(**fields)
    call.key, call.content = (call.key[0], call.key[1]), parse_content(fields["content"])
    call.answers = [Answer(**answer) for answer in fields["answers"]]
    for answer, answer_fields in zip(call.answers, fields["answers"], strict=True):
        answer.parts = [
            ObservedPart(**part | {"content": part["content"] and parse_content(part["content"])})
            for part in answer_fields["parts"]
        ]
    return call


def write_calls(path: Path, calls: list[Call]) -> None:
    with gzip.open(path, "wt", compresslevel=3) as output:
        output.writelines(json.dumps(call, default=vars) + "\n" for call in calls)


def read_calls(directory: Path) -> list[Call]:
    calls: list[Call] = []
    for path in sorted(directory.rglob("*.calls.gz")):
        with gzip.open(path, "rt") as lines:
            calls += (parse_call(json.loads(line)) for line in lines)
    return calls


def append_event(directory: Path, source: str, kind: str, **fields: object) -> None:
    with open(directory / f"{source}.events", "a") as output:
        output.write(json.dumps({"source": source, "kind": kind} | fields) + "\n")


def read_events(directory: Path) -> list[Json]:
    paths = sorted(directory.rglob("*.events"))
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]
