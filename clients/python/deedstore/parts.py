"""Descriptions of committed parts."""

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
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
    attributes: Mapping[str, str | bytes] | None = field(default=None, kw_only=True, hash=False)
    """None from a listing or the feed, unless the call has `include_attributes`."""
    sequence: int = field(default=0, kw_only=True)
    """Unique within the namespace. It rises in commit order within each shard key."""
    ttl_ms: int | None = field(default=None, kw_only=True)


@dataclass(frozen=True)
class Part(PartInfo):
    files: Mapping[str, int]
    """The size of each file, by path."""
    attributes: Mapping[str, str | bytes] = field(kw_only=True)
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


_ENTRY_FIELD_NAMES = [each.name for each in fields(PartInfo) if not each.kw_only][1:]


def decode_attributes(attributes: dict[str, Any]) -> dict[str, str | bytes]:
    return {
        key: value if isinstance(value, str) else bytes.fromhex(value["hex"])
        for key, value in attributes.items()
    }


def decode_part_info(
    namespace: str, entry: dict[str, Any], include_attributes: bool = False
) -> PartInfo:
    return PartInfo(
        namespace,
        **{name: entry[name] for name in _ENTRY_FIELD_NAMES},
        attributes=decode_attributes(entry["attributes"]) if include_attributes else None,
        sequence=entry.get("sequence", 0),
        ttl_ms=entry.get("ttl_ms"),
    )


def decode_part(namespace: str, body: dict[str, Any]) -> Part:
    return Part(
        namespace,
        **{name: body[name] for name in _ENTRY_FIELD_NAMES},
        files={file["path"]: file["size"] for file in body["files"]},
        attributes=decode_attributes(body.get("attributes", {})),
        sequence=body.get("sequence", 0),
        ttl_ms=body.get("ttl_ms"),
    )
