"""The sequential specification of the pool, as docs/http-api.md and docs/s3-gateway.md give it."""

from typing import NamedTuple

from audit_record import (
    TAG_ATTRIBUTE,
    Answer,
    Call,
    Content,
    Json,
    Key,
    ObservedPart,
    concatenate_contents,
    get_target,
)


class Value(NamedTuple):
    """`version` is None from a snapshot, whose outcome omits versions, until a read shows it."""

    content: Content
    tag: str
    version: str | None


State = dict[Key, Value]


def select_parts(state: State, namespace: str, prefix: str = "") -> dict[str, Value]:
    return {
        name: value
        for (space, name), value in state.items()
        if space == namespace and name.startswith(prefix)
    }


def find_copy_mutation(call: Call) -> Json | None:
    """Returns the call's only clone or snapshot, which may read its source before it commits."""
    return next((m for m in call.mutations if m["type"] in ("clone", "snapshot")), None)


class Transaction:
    """Applies the mutations of `call` to a copy of `state`, and collects each failed condition.

    A clone or a snapshot takes its source from `source_state`.
    """

    def __init__(self, state: State, source_state: State, call: Call, versions: list[str]) -> None:
        self.state = dict(state)
        self.source_state = source_state
        self.upload = call.content
        self.versions = iter(versions)
        self.refusals: set[tuple[int, str]] = set()
        for index, mutation in enumerate(call.mutations):
            self.index = index
            getattr(self, f"apply_{mutation['type']}")(mutation)

    def add_refusal(self, reason: str) -> None:
        self.refusals.add((self.index, reason))

    def require_part(self, state: State, namespace: str, condition: Json) -> Value:
        value = state.get((namespace, condition["name"]))
        if value is None:
            if not condition.get("ignore_missing"):
                self.add_refusal("not_found")
            return Value((), "", None)
        # A client learns a version only from a reply, which would have made `value.version` known.
        if condition.get("if_version", value.version) != value.version:
            self.add_refusal("version_mismatch")
        return value

    def remove_part(self, namespace: str, condition: Json) -> Value:
        value = self.require_part(self.state, namespace, condition)
        self.state.pop((namespace, condition["name"]), None)
        return value

    def bind_target(self, mutation: Json, content: Content, default_tag: str) -> None:
        target = get_target(mutation)
        assert target
        if target in self.state and not mutation.get("overwrite"):
            self.add_refusal("already_exists")
        tag = mutation.get("attributes", {}).get(TAG_ATTRIBUTE, default_tag)
        self.state[target] = Value(content, tag, next(self.versions, ""))

    def apply_put(self, mutation: Json) -> None:
        if "if_version" in mutation:
            self.remove_part(mutation["namespace"], mutation)
        self.bind_target(mutation, self.upload, "")

    def apply_remove(self, mutation: Json) -> None:
        self.remove_part(mutation["namespace"], mutation)

    def apply_require(self, mutation: Json) -> None:
        self.require_part(self.state, mutation["namespace"], mutation)

    def apply_rename(self, mutation: Json) -> None:
        source = self.remove_part(mutation["namespace"], mutation)
        self.bind_target(mutation, source.content, source.tag)

    def apply_clone(self, mutation: Json) -> None:
        source = self.require_part(self.source_state, mutation["namespace"], mutation)
        files = {file.path: file for file in source.content}
        for path in mutation.get("remove_paths", ()):
            if files.pop(path, None) is None:
                self.add_refusal("not_found")
        files |= {file.path: file for file in self.upload}
        self.bind_target(mutation, tuple(sorted(files.values())), source.tag)

    def apply_concatenate(self, mutation: Json) -> None:
        sources = [self.remove_part(mutation["namespace"], s) for s in mutation["sources"]]
        content = concatenate_contents(source.content for source in sources)
        self.bind_target(mutation, content, sources[0].tag)

    def apply_drop(self, mutation: Json) -> None:
        for name in select_parts(self.state, mutation["namespace"], mutation.get("prefix", "")):
            del self.state[mutation["namespace"], name]

    def apply_snapshot(self, mutation: Json) -> None:
        if select_parts(self.state, mutation["to_namespace"]):
            self.add_refusal("already_exists")
        for name, value in select_parts(self.source_state, mutation["namespace"]).items():
            self.state[mutation["to_namespace"], name] = value._replace(version=None)


def is_refusal_possible(state: State, call: Call, answer: Answer) -> bool:
    """The gateway names no mutation, and its 412 names no reason."""
    copy = find_copy_mutation(call)
    if copy and copy["type"] == "snapshot" and answer.reason == "not_found":
        return not select_parts(state, copy["namespace"])  # The source may be unwritten.
    return any(
        answer.mutation_index in (None, index) and answer.reason in ("", reason)
        for index, reason in Transaction(state, state, call, []).refusals
    )


def matches_value(part: ObservedPart, value: Value) -> bool:
    return (
        value.version in (None, part.version)
        and part.content in (None, value.content)
        and part.tag in (None, value.tag)
        and part.size in (None, sum(file.size for file in value.content))
    )


def apply_read(state: State, call: Call, answer: Answer) -> State | None:
    """Returns `state` with the versions that the read showed, or None if they contradict it."""
    namespace, name = call.key
    if call.kind.endswith("read"):
        expected = {name: state[call.key]} if call.key in state else {}
    else:
        expected = select_parts(state, namespace, name)
    if [part.name for part in answer.parts] != sorted(expected):
        return None
    for part in answer.parts:
        value = expected[part.name]
        if not matches_value(part, value):
            return None
        if value.version is None:
            state = state | {(namespace, part.name): value._replace(version=part.version)}
    return state
