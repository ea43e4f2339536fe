"""The properties of a namespace."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from .parts import decode_attributes


@dataclass(frozen=True)
class Properties:
    version: str
    attributes: Mapping[str, str | bytes] = field(hash=False)
    max_shards: int | None = None
    shard_key_delimiter: str | None = None
    undo_period_ms: int | None = None


def decode_properties(body: dict[str, Any]) -> Properties:
    return Properties(
        body["version"],
        decode_attributes(body["attributes"]),
        body.get("max_shards"),
        body.get("shard_key_delimiter"),
        body.get("undo_period_ms"),
    )
