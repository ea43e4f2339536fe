"""Descriptions of committed parts."""

from collections.abc import Mapping
from dataclasses import dataclass, fields
from typing import Any


@dataclass(frozen=True)
class PartInfo:
    """One version of a part. Reads that take it return that version, also after a replacement."""

    namespace: str
    name: str
    version: str
    owner: str
    operation_id: str
    manifest_id: str
    size: int
    commit_time_ms: int


@dataclass(frozen=True)
class Part(PartInfo):
    files: Mapping[str, int]
    """The size of each file, by path."""
    attributes: Mapping[str, str | bytes]
    """A value is `bytes` only if it is not UTF-8."""


@dataclass(frozen=True)
class FileRange:
    """Bytes of one file. A range that extends past the end of the file is shortened."""

    path: str
    offset: int = 0
    length: int | None = None


@dataclass(frozen=True)
class CommonPrefix:
    """Stands for the names of a listing that are equal up to a delimiter."""

    name: str


_ENTRY_FIELD_NAMES = [field.name for field in fields(PartInfo)][1:]


def decode_part_info(namespace: str, entry: dict[str, Any]) -> PartInfo:
    return PartInfo(namespace, **{name: entry[name] for name in _ENTRY_FIELD_NAMES})


def decode_part(namespace: str, body: dict[str, Any]) -> Part:
    return Part(
        **vars(decode_part_info(namespace, body)),
        files={file["path"]: file["size"] for file in body["files"]},
        attributes={
            key: value if isinstance(value, str) else bytes.fromhex(value["hex"])
            for key, value in body.get("attributes", {}).items()
        },
    )
