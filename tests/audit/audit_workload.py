"""Creates random calls. Names form groups that no call spans, so each is checked on its own.

Two of three groups have a prefix in long-lived namespaces. The others have namespaces of their
own, and so can take snapshots. In an even group every part is one file, which the gateway reads.
"""

import random
from collections.abc import Container

import harness
from audit_deployment import CHUNK_BYTES, PACK_THRESHOLD_BYTES
from audit_record import TAG_ATTRIBUTE, Call, Files, Json, Key, hash_files

SHARED_NAMESPACE_COUNT = 7
NAME_SUFFIXES = ("all_1_1_0", "all_2_2_0", "größe 日本+%2F&<x>")
ACTIVE_GROUP_COUNT = 12  # One group starts every second.
RECURRING_CHUNK_COUNT = 1000
LARGE_FILE_BYTES = 5 << 20  # The least size of a multipart upload's part.
READ_WEIGHTS = {"read": 8, "list": 3}
S3_WEIGHTS = {"put": 6, "remove": 2, "remove_many": 1, "clone": 2}
NATIVE_WEIGHTS = {"put": 6, "remove": 1, "rename": 3, "merge": 2, "clone": 1, "derive": 1}
NATIVE_WEIGHTS |= {"concatenate": 1, "guarded_put": 1, "swap": 1, "drop": 1}
SNAPSHOT_WEIGHTS = {"snapshot": 1, "drop_and_snapshot": 1}


def has_own_namespaces(group: int) -> bool:
    return group % 3 == 2


def list_namespaces(group: int) -> list[str]:
    if has_own_namespaces(group):
        return [f"audit-{group}-a", f"audit-{group}-b"]
    return [f"audit-shared-{(group + offset) % SHARED_NAMESPACE_COUNT}" for offset in (0, 1)]


def list_keys(group: int) -> list[Key]:
    return [
        (space, f"{group}/{name}") for space in list_namespaces(group) for name in NAME_SUFFIXES
    ]


def list_active_groups(time_s: float) -> range:
    return range(int(time_s), int(time_s) + ACTIVE_GROUP_COUNT)


def create_data(generator: random.Random, chunk_count: int) -> bytes:
    """Returns unique bytes. Their leading chunks recur, so deleted blobs are needed again."""
    seeds = [generator.randrange(RECURRING_CHUNK_COUNT) for _ in range(chunk_count)]
    chunks = [random.Random(seed).randbytes(CHUNK_BYTES) for seed in seeds]
    return b"".join(chunks) + generator.randbytes(generator.randint(16, 4000))


def create_files(generator: random.Random, group: int) -> Files:
    """Returns a part for a segment, or with blobs, or rarely one that is large or needs packs."""
    large_count = LARGE_FILE_BYTES // CHUNK_BYTES
    chunk_count = generator.choices((0, 1, 3, large_count), (70, 20, 9, 1))[0]
    files = {"data": create_data(generator, chunk_count)}
    if group % 2 and generator.random() < 0.5:
        files |= {"empty": b"", "spalte/ü.bin": generator.randbytes(8000)}
    if group % 2 and generator.random() < 0.02:
        files |= {f"c{index}": generator.randbytes(PACK_THRESHOLD_BYTES - 1) for index in range(70)}
    return files


class MutationBuilder:
    """Each build_KIND method returns the mutations of one call.

    `versions` has the last version that this process saw of each present name. It provides the
    conditions, and makes a present source and an absent target likely. A condition is used only in
    `conditional_namespaces`, if that is not None.
    """

    def __init__(
        self,
        generator: random.Random,
        group: int,
        versions: dict[Key, str],
        conditional_namespaces: Container[str] | None,
    ) -> None:
        self.generator, self.group, self.versions = generator, group, versions
        self.conditional_namespaces = conditional_namespaces
        keys = sorted(list_keys(group), key=lambda key: (key in versions) + 2 * generator.random())
        self.target, self.source = keys[0], keys[-1]
        self.sibling = next(key for key in reversed(keys[1:-1]) if key[0] == self.source[0])

    def describe_part(self, mutation_type: str, key: Key, condition_share: float = 0.4) -> Json:
        mutation = {"type": mutation_type, "namespace": key[0], "name": key[1]}
        is_allowed = self.conditional_namespaces is None or key[0] in self.conditional_namespaces
        version = self.versions.get(key)
        if version and is_allowed and self.generator.random() < condition_share:
            mutation["if_version"] = version
        return mutation

    def describe_move(self, mutation_type: str, source: Key, target: Key, share: float) -> Json:
        destination = {"to_namespace": target[0], "to_name": target[1]}
        return self.describe_part(mutation_type, source, share) | destination

    def choose_overwrite(self) -> Json:
        return {"overwrite": True} if self.generator.random() < 0.4 else {}

    def choose_attributes(self) -> Json:
        attributes = {TAG_ATTRIBUTE: self.generator.randbytes(4).hex()}
        return {"attributes": attributes} if self.generator.random() < 0.5 else {}

    def build_put(self) -> list[Json]:
        put = self.describe_part("put", self.target) | {"upload_id": ""} | self.choose_attributes()
        return [put if "if_version" in put else put | self.choose_overwrite()]

    def build_remove(self) -> list[Json]:
        if self.conditional_namespaces is None:
            return [self.describe_part("remove", self.source)]
        return self.build_remove_many()[:1]  # The gateway's DELETE takes no condition.

    def build_remove_many(self) -> list[Json]:
        keys = (self.source, self.sibling)
        return [self.describe_part("remove", key, 0) | {"ignore_missing": True} for key in keys]

    def build_rename(self) -> list[Json]:
        return [self.describe_move("rename", self.source, self.target, 0.4)]

    def build_merge(self) -> list[Json]:
        keys = (self.source, self.sibling)[: self.generator.randint(1, 2)]
        return self.build_put() + [self.describe_part("remove", key, 0.6) for key in keys]

    def build_clone(self) -> list[Json]:
        return [
            self.describe_move("clone", self.source, self.target, 0.3) | self.choose_overwrite()
        ]

    def build_derive(self) -> list[Json]:
        clone = self.build_clone()[0] | {"upload_id": ""} | self.choose_attributes()
        if self.group % 2 and self.generator.random() < 0.3:
            clone["remove_paths"] = ["empty"]
        return [clone, *self.build_remove()][: self.generator.randint(1, 2)]

    def build_concatenate(self) -> list[Json]:
        parts = (self.describe_part("", key) for key in (self.source, self.sibling))
        sources = [{f: part[f] for f in ("name", "if_version") if f in part} for part in parts]
        mutation = self.describe_move("concatenate", self.source, self.target, 0)
        del mutation["name"]
        return [mutation | {"sources": sources} | self.choose_overwrite()]

    def build_guarded_put(self) -> list[Json]:
        return [self.describe_part("require", self.source, 0.6), *self.build_put()]

    def build_swap(self) -> list[Json]:
        first, second, temporary = self.source, self.sibling, self.target
        moves = ((first, temporary), (second, first), (temporary, second))
        return [self.describe_move("rename", source, target, 0) for source, target in moves]

    def build_drop(self) -> list[Json]:
        prefix = {"prefix": f"{self.group}/{self.generator.choice(('', 'all'))}"}
        is_whole = has_own_namespaces(self.group) and self.generator.random() < 0.7
        return [{"type": "drop", "namespace": self.target[0]} | ({} if is_whole else prefix)]

    def build_snapshot(self) -> list[Json]:
        target = next(space for space in list_namespaces(self.group) if space != self.source[0])
        return [{"type": "snapshot", "namespace": self.source[0], "to_namespace": target}]

    def build_drop_and_snapshot(self) -> list[Json]:
        snapshot = self.build_snapshot()[0]
        return [{"type": "drop", "namespace": snapshot["to_namespace"]}, snapshot]


def choose_kind(generator: random.Random, group: int, interface: str) -> str:
    weights = READ_WEIGHTS | (S3_WEIGHTS if interface == "s3" else NATIVE_WEIGHTS)
    if interface != "s3" and has_own_namespaces(group):
        weights |= SNAPSHOT_WEIGHTS
    return generator.choices(list(weights), list(weights.values()))[0]


def create_operation(
    group: int, kind: str, interface: str, mutations: list[Json], files: Files
) -> Call:
    operation_id = harness.create_operation_id()
    return Call(group, kind, interface, 0, operation_id, mutations, hash_files(files))
