"""Operation ids. Store one before its mutation to find the outcome after a crash."""

import os
import time
import uuid
from collections.abc import Sequence

from .mutations import Mutation, RequireProperties, get_home_namespace, get_mutated_names

_PLAIN_VERSION = 7
_ALIGNED_VERSION = 10


def _compute_crc32c_entry(value: int) -> int:
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value


_CRC32C_TABLE = [_compute_crc32c_entry(byte) for byte in range(256)]


def _hash_name(name: str) -> bytes:
    crc = 0xFFFFFFFF
    for byte in name.encode(errors="surrogatepass"):  # The node rejects an invalid name.
        crc = _CRC32C_TABLE[crc & 0xFF ^ byte] ^ crc >> 8
    return ((crc ^ 0xFFFFFFFF) * 0x9E3779B1 >> 16 & 0xFFFF).to_bytes(2, "big")


def _format_id(timestamp_ms: int | None, version: int, suffix: bytes) -> str:
    if timestamp_ms is None:
        timestamp_ms = time.time_ns() // 1_000_000
    id_bytes = bytearray(timestamp_ms.to_bytes(6, "big") + os.urandom(10 - len(suffix)) + suffix)
    id_bytes[6] = version << 4 | id_bytes[6] & 0x0F
    id_bytes[8] = 0x80 | id_bytes[8] & 0x3F  # The variant.
    return str(uuid.UUID(bytes=bytes(id_bytes)))


def create_operation_id(timestamp_ms: int | None = None) -> str:
    """Returns a plain UUIDv7, for a caller that does not know the namespace yet."""
    return _format_id(timestamp_ms, _PLAIN_VERSION, b"")


def create_aligned_id(home_namespace: str, shard_key: str, timestamp_ms: int | None = None) -> str:
    """Returns an id that nodes reject for an operation with another home.

    `shard_key` is the operation's first name, or any part of it. It only makes equal ids rarer.
    """
    suffix = _hash_name(home_namespace) + _hash_name(shard_key)
    return _format_id(timestamp_ms, _ALIGNED_VERSION, suffix)


def get_first_name(mutations: Sequence[Mutation]) -> str:
    """Returns the `first_name` for a wait or an abort: that of `mutations` in their home."""
    home_namespace = get_home_namespace(mutations)
    names = (
        name
        for mutation in mutations
        for namespace, name in get_mutated_names(mutation)
        if namespace == home_namespace and not isinstance(mutation, RequireProperties)
    )
    return next(names, "")


def create_transaction_id(mutations: Sequence[Mutation], timestamp_ms: int | None = None) -> str:
    """Returns the aligned id for a commit of `mutations`."""
    return create_aligned_id(get_home_namespace(mutations), get_first_name(mutations), timestamp_ms)
