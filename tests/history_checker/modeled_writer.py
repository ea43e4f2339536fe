"""Random transactions of a single writer, whose model predicts every outcome."""

import itertools
import random

from api_client import (
    get_path,
    get_size,
)
from catalog_model import apply_mutations
from min_revision_reads import start_reads_after_commit
from operations import commit_mutations
from recorder import COLUMN_PREFIX, UnsettledError, get_versions


def count_pieces(part):
    """Omits the columns of a wide part, so that such parts are concatenated too."""
    return sum(
        len(pieces) for path, pieces in part.files.items() if not path.startswith(COLUMN_PREFIX)
    )


def align_nested_drops(mutations):
    """A drop cannot differ in `permanent` from a drop of a wider prefix in its transaction."""
    drops = [mutation for mutation in mutations if mutation["type"] == "drop"]
    drops.sort(key=lambda drop: (drop.get("prefix") or "", not drop.get("permanent")))
    for outer, inner in itertools.combinations(drops, 2):
        is_nested = (inner.get("prefix") or "").startswith(outer.get("prefix") or "")
        if is_nested and inner["namespace"] == outer["namespace"]:
            inner["permanent"] = outer.get("permanent", False)


class ModeledWriter:
    """The only writer of `prefix` in `namespaces`."""

    def __init__(self, recorder, index, namespaces, delay_s, idle_s=0):
        self.recorder, self.index, self.namespaces, self.delay_s, self.idle_s = (
            recorder,
            index,
            namespaces,
            delay_s,
            idle_s,
        )
        self.prefix, self.state, self.node = (
            f"o{index}/",
            {},
            random.choice([None, index % recorder.options.nodes, 0]),
        )
        self.checkpoints, self.views, self.timeline = [], [], []
        self.first_transition_time = None

    def generate_name(self):
        return f"{self.prefix}{random.choice('abc')}/{next(self.recorder.serial)}"

    def get_parts(self, namespace, prefix="", state=None):
        return {
            key[1]: part
            for key, part in (self.state if state is None else state).items()
            if key[0] == namespace and key[1].startswith(prefix)
        }

    def generate_mutation(self, state):
        recorder, namespace = (
            self.recorder,
            random.choice(self.namespaces[:1] * 2 + self.namespaces),
        )
        keys = [key for key in state if key[0] == namespace]
        weights = {"create": 5 if len(keys) < 14 else 0.5, "overwrite": 3, "remove": 2, "rename": 3}
        weights |= {"clone": 2, "concatenate": 1, "require": 0.7, "drop": 0.15}
        kind = random.choices(list(weights), list(weights.values()))[0] if keys else "create"
        attributes = (
            {"attributes": {"a": str(next(recorder.serial))}} if random.random() < 0.2 else {}
        )
        if kind == "create":
            name = (
                f"{self.prefix}a/fixed{random.randrange(3)}"
                if random.random() < 0.2
                else self.generate_name()
            )
            return {
                "type": "put",
                "namespace": namespace,
                "name": name,
                "files": recorder.generate_files(),
                **attributes,
            }
        if kind == "drop":
            return {
                "type": "drop",
                "namespace": namespace,
                "prefix": self.prefix + random.choice(["", "a/", "b/"]) or None,
                "permanent": random.random() < 0.5,
            }
        return self.generate_change(kind, state, keys, attributes)

    def generate_change(self, kind, state, keys, attributes):
        """Returns a mutation of one of `keys`, which sometimes has a wrong name or version."""
        recorder, namespace = self.recorder, keys[0][0]

        def select_source(key):
            draw, version = random.random(), state[key].version
            if draw < 0.015:
                return {"name": key[1] + "absent"}
            return {"name": key[1]} | (
                {"if_version": "1-999999999" if draw < 0.03 else version}
                if draw < 0.7 and isinstance(version, str)
                else {}
            )

        key = random.choice(keys)
        mutation = {"type": kind, "namespace": namespace, **select_source(key)}
        target = {
            "to_namespace": random.choice(self.namespaces),
            "to_name": self.generate_name()
            if random.random() < 0.9
            else random.choice(list(state))[1],
        }
        if kind == "overwrite":
            return (
                mutation
                | {"type": "put", "files": recorder.generate_files()}
                | attributes
                | ({} if "if_version" in mutation else {"overwrite": True})
            )
        if kind == "concatenate":
            sources = [
                key
                for key in random.sample(keys, min(len(keys), 3))
                if count_pieces(state[key]) < 8
            ]
            if not sources:
                return mutation | {"type": "remove"}
            return {
                "type": kind,
                "namespace": namespace,
                "sources": [select_source(key) for key in sources],
                **target,
            }
        if kind == "clone":
            return (
                mutation
                | target
                | attributes
                | ({"overwrite": True} if random.random() < 0.3 else {})
                | (
                    {"files": {"extra": ((next(recorder.serial), 40),)}}
                    if random.random() < 0.2
                    else {}
                )
            )
        return mutation | (
            target
            if kind == "rename"
            else {"ignore_missing": True}
            if kind == "remove" and random.random() < 0.2
            else {}
        )

    def record_transition(self, record, new_state):
        record["added"] = [
            (*key, part.version)
            for key, part in new_state.items()
            if self.state.get(key) is not part
        ]
        record["removed"] = [
            (*key, part.version)
            for key, part in self.state.items()
            if new_state.get(key) is not part
        ]
        self.recorder.parts.update({key: new_state[key[:2]] for key in record["added"]})
        self.state = new_state
        self.first_transition_time = self.first_transition_time or record["start"]
        self.timeline = self.timeline[-300:] + [(record["start"], record["end"], new_state)]

    async def commit_checked(self, mutations):
        align_nested_drops(mutations)
        new_state, bound, refusal = apply_mutations(self.state, mutations)
        old_state = self.state
        record = await commit_mutations(self.recorder, mutations, self.node)
        outcome = record["outcome"]
        if outcome["reason"] in ("aborted", "upload_lost"):
            return None
        actual = (
            None
            if outcome["outcome"] == "committed"
            else (outcome["reason"], outcome["mutation_index"])
        )
        if not record["evidence"]:
            raise UnsettledError
        bound_parts = outcome["parts"] or []
        if any(
            mutation["type"] in ("rename_namespace", "exchange_namespaces")
            for mutation in mutations
        ):
            # These also return the versions of properties, which have empty names.
            bound_parts = [part for part in bound_parts if part["name"]]
        if actual != refusal or (
            not actual and [(part["namespace"], part["name"]) for part in bound_parts] != bound
        ):
            self.recorder.report_violation(
                "TX1",
                "outcome differs from the model",
                refusal,
                outcome,
                mutations[:12],
                record["tries"],
                record["id"],
            )
            raise UnsettledError
        if actual:
            return None
        for namespace in {
            key[0] for key, part in new_state.items() if part.version is None
        }:  # Only a listing has a snapshot's versions.
            listed = await self.verify_copies(
                "TX5", namespace, self.get_parts(namespace, state=new_state)
            )
            new_state |= {
                key: part._replace(version=listed[key[1]]["version"])
                for key, part in new_state.items()
                if key[0] == namespace and part.version is None
            }
        self.record_transition(
            record,
            {
                key: part._replace(version=bound_parts[part.version]["version"])
                if isinstance(part.version, int)
                else part
                for key, part in new_state.items()
            },
        )
        self.checkpoints = self.checkpoints[-30:] + [(record, old_state, mutations)]
        recent_names = [
            name
            for earlier_record, _, _ in self.checkpoints[-3:-1]
            for namespace, name, _ in earlier_record["added"][:2] + earlier_record["removed"][:2]
            if namespace == record["home"]
        ]
        start_reads_after_commit(self.recorder, record, recent_names, self.prefix)
        return record

    async def commit_random_transaction(self):
        mutations, state = [], self.state
        for _ in range(random.choice([1] * 6 + [2, 3, 6])):
            mutations.append(self.generate_mutation(state))
            state = apply_mutations(self.state, mutations)[0] or state
        await self.commit_checked(mutations)

    def compare_versions(self, promise, text, listed, expected, *details):
        actual, expected = (
            get_versions(listed),
            {name: part.version for name, part in expected.items()},
        )
        self.recorder.counts[f"compared {text}"] += 1
        if actual != expected:
            self.recorder.report_violation(
                promise,
                f"{text} differs from the model",
                {
                    "unexpected": sorted(actual.items() - expected.items())[:6],
                    "missing": sorted(expected.items() - actual.items())[:6],
                },
                *details,
            )
        return actual == expected

    async def verify_copies(self, promise, namespace, expected, prefix=None):
        """Compares names, sizes, attributes and some bytes. Returns the listing."""
        recorder = self.recorder
        _, listed = await recorder.list_parts(namespace, prefix, is_required=True)
        recorder.counts[f"compared copies {promise}"] += 1
        actual_sizes = {name: entry["size"] for name, entry in listed.items()}
        expected_sizes = {
            name: sum(map(get_size, part.files.values())) for name, part in expected.items()
        }
        if actual_sizes != expected_sizes:
            recorder.report_violation(
                promise,
                "copies differ from the model",
                namespace,
                sorted(actual_sizes.items() ^ expected_sizes.items())[:8],
            )
            raise UnsettledError
        for name in random.sample(list(expected), min(3, len(expected))):
            reply = await recorder.send_until_answered("GET", get_path(namespace, "parts", name))
            if reply.json.get("attributes", {}) != expected[name].attributes:
                recorder.report_violation(
                    "TX7", "attributes of a copy differ", namespace, name, reply
                )
            await recorder.verify_bytes(
                namespace,
                name,
                expected[name]._replace(version=listed[name]["version"]),
                float("inf"),
                promise,
            )
        return listed
