"""The matching arguments of deed-seed and deed-emulator for a seeded pool."""

from dataclasses import dataclass
from typing import Self

PARTS_PER_TABLE = 30_000
BLOBS_PER_PART = 10


@dataclass(frozen=True)
class SeededPool:
    table_count: int
    parts_per_table: int
    blobs_per_part: int
    files_per_blob: int = 1
    random_hash_bytes: int = 32

    @classmethod
    def from_blob_count(cls, blob_count: int) -> Self:
        """Rounds `blob_count` down, so that all tables have the same size."""
        part_count = max(1, blob_count // BLOBS_PER_PART)
        table_count = max(1, part_count // PARTS_PER_TABLE)
        return cls(table_count, part_count // table_count, BLOBS_PER_PART)

    def get_emulator_arguments(self) -> list[str]:
        blob_count = self.table_count * self.parts_per_table * self.blobs_per_part
        return [f"--synthetic-blobs={blob_count}", f"--synthetic-extents={self.files_per_blob}"]

    def get_seed_arguments(self) -> list[str]:
        return [
            f"--tables={self.table_count}",
            f"--parts-per-table={self.parts_per_table}",
            f"--blobs-per-part={self.blobs_per_part}",
            f"--files-per-blob={self.files_per_blob}",
            f"--random-hash-bytes={self.random_hash_bytes}",
        ]

    def get_part_name(self, part_index: int) -> str:
        return f"part_{part_index * ((2**64 - 1) // self.parts_per_table):016x}"
