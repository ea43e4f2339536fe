"""The mutations of a transaction. docs/http-api.md describes their fields."""

import os
import re
from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any

from ._archive import Archive, Files
from .errors import create_error


class Upload:
    """Files that `Client.stage` has sent to one node.

    A commit consumes the staged copy, so only one try gets it. Every other sends the files again.
    That of an `OpenUpload` has no `archive`, so all tries use the staged copy.
    """

    def __init__(
        self,
        archive: Archive | None,
        node_url: str | None = None,
        upload_id: str | None = None,
        namespace: str = "_",
    ) -> None:
        self.archive = archive
        self.node_url = node_url
        self.namespace = namespace
        # By process id, since a fork copies this. Unlike a lock, an atomic pop is safe in a fork.
        self._staged_ids = {os.getpid(): upload_id}

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_staged_ids": {}}  # Only the original may use the staged copy.

    @property
    def upload_id(self) -> str | None:
        """None unless this process has staged the files on `node_url`, and no try took them."""
        return self._staged_ids.get(os.getpid())

    def take_upload_id(self, node_url: str) -> str | None:
        """Returns the id of the copy on `node_url`, to at most one caller."""
        upload_id = self._staged_ids.pop(os.getpid(), None)
        return upload_id if node_url == self.node_url else None


@dataclass(frozen=True)
class Put:
    """Binds a name to new files; by default only if it is absent."""

    namespace: str
    name: str
    files: Files | Upload | None
    """None binds a part without files, which needs no upload."""
    _: KW_ONLY
    if_version: str | None = None
    overwrite: bool = False
    attributes: Mapping[str, str | bytes] | None = None
    ttl_ms: int | None = None
    """A server removes the part after this time. To renew it, put it again with `if_version`."""
    sequence: int | None = None
    """For the copy of a table: the part gets this sequence, and later parts get higher ones."""
    background: bool | None = None
    """Marks work that no client waits for, such as a merge, so that it delays no other publish."""


@dataclass(frozen=True)
class Remove:
    namespace: str
    name: str
    _: KW_ONLY
    if_version: str | None = None
    ignore_missing: bool = False


@dataclass(frozen=True)
class Require:
    """Changes nothing, but refuses the transaction unless the part exists."""

    namespace: str
    name: str
    _: KW_ONLY
    if_version: str | None = None


@dataclass(frozen=True)
class Rename:
    namespace: str
    name: str
    to_name: str
    _: KW_ONLY
    to_namespace: str | None = None
    if_version: str | None = None


@dataclass(frozen=True)
class Clone:
    """Binds `to_name` to the files of a part, with `files` added and `remove_paths` left out."""

    namespace: str
    name: str
    to_name: str
    _: KW_ONLY
    to_namespace: str | None = None
    if_version: str | None = None
    files: Files | Upload | None = None
    remove_paths: Sequence[str] | None = None
    overwrite: bool = False
    attributes: Mapping[str, str | bytes] | None = None
    sequence: int | None = None


@dataclass(frozen=True)
class Source:
    name: str
    if_version: str | None = None


@dataclass(frozen=True)
class Concatenate:
    """Replaces the sources with one part, joining files with equal paths in order."""

    namespace: str
    sources: Sequence[Source]
    to_name: str
    _: KW_ONLY
    to_namespace: str | None = None
    overwrite: bool = False


@dataclass(frozen=True)
class Drop:
    """Removes all parts, or those whose name starts with `prefix`."""

    namespace: str
    _: KW_ONLY
    prefix: str | None = None
    permanent: bool | None = None
    """If true, the parts are not kept for `Client.restore`."""


@dataclass(frozen=True)
class Snapshot:
    """Clones all parts into the empty `to_namespace`."""

    namespace: str
    to_namespace: str


@dataclass(frozen=True)
class SetProperties:
    """Replaces all properties; by default only if there are none.

    `Committed.parts` has their version under an empty name.
    """

    namespace: str
    attributes: Mapping[str, str | bytes] | None = None
    _: KW_ONLY
    max_shards: int | None = None
    shard_key_delimiter: str | None = None
    undo_period_ms: int | None = None
    if_version: str | None = None
    overwrite: bool = False


@dataclass(frozen=True)
class RequireProperties:
    """Changes nothing, but refuses the transaction unless the namespace has properties."""

    namespace: str
    _: KW_ONLY
    if_version: str | None = None


@dataclass(frozen=True)
class DeleteNamespace:
    """Removes all parts and the properties. New parts are refused until a SetProperties."""

    namespace: str
    _: KW_ONLY
    if_version: str | None = None
    """Of the properties."""
    permanent: bool | None = None


@dataclass(frozen=True)
class RenameNamespace:
    """Moves all parts and the properties to `to_namespace`, and deletes the source."""

    namespace: str
    to_namespace: str


@dataclass(frozen=True)
class ExchangeNamespaces:
    """Exchanges all parts and the properties of two existing namespaces."""

    namespace: str
    to_namespace: str


Mutation = (
    Put
    | Remove
    | Require
    | Rename
    | Clone
    | Concatenate
    | Drop
    | Snapshot
    | SetProperties
    | RequireProperties
    | DeleteNamespace
    | RenameNamespace
    | ExchangeNamespaces
)


def get_mutated_names(mutation: Mutation) -> list[tuple[str, str]]:
    """Returns the namespace and the name of the target, and then of a source that is not copied."""
    names = []
    if isinstance(
        mutation, Rename | Clone | Concatenate | Snapshot | RenameNamespace | ExchangeNamespaces
    ):
        names.append(
            (mutation.to_namespace or mutation.namespace, getattr(mutation, "to_name", ""))
        )
    if isinstance(mutation, Drop):
        names.append((mutation.namespace, mutation.prefix or ""))
    elif not isinstance(mutation, Clone | Snapshot):
        names.append((mutation.namespace, getattr(mutation, "name", "")))
    return names


def get_home_namespace(mutations: Sequence[Mutation]) -> str:
    """Returns the namespace that keeps the operation's outcome: the least one that it mutates."""
    if not mutations:
        raise create_error("invalid_argument", "mutations must not be empty")
    # Code point order equals the byte order of UTF-8.
    return min(namespace for mutation in mutations for namespace, _ in get_mutated_names(mutation))


def get_upload(mutation: Mutation) -> Upload | None:
    """Returns the new files of a mutation, which may not be staged yet."""
    files = mutation.files if isinstance(mutation, Put | Clone) else None
    return files if files is None or isinstance(files, Upload) else Upload(Archive(files))


def encode_mutation(mutation: Mutation, upload_id: str | None) -> dict[str, Any]:
    encoded: dict[str, Any] = {**vars(mutation), "files": None}
    encoded["type"] = re.sub(r"\B(?=[A-Z])", "_", type(mutation).__name__).lower()
    encoded["empty"] = True if isinstance(mutation, Put) and mutation.files is None else None
    encoded["upload_id"] = upload_id
    if isinstance(mutation, Concatenate):
        encoded["sources"] = [vars(source) for source in mutation.sources]
    if isinstance(mutation, Put | Clone | SetProperties) and mutation.attributes is not None:
        encoded["attributes"] = {
            key: {"hex": value.hex()} if isinstance(value, bytes) else value
            for key, value in mutation.attributes.items()
        }
    return {name: value for name, value in encoded.items() if value is not None}
