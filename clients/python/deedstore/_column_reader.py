"""Reads of columnar files that run ahead within each column, across row groups and parts.

pyarrow makes only one read of a Python file at a time, and opens only a few files at once. Without
this read-ahead, a scan would wait for one round trip per column chunk.
"""

import bisect
import collections
import itertools
import os
import threading
import weakref
from collections.abc import Callable, Hashable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Generic, TypeVar

from .client import Client
from .parts import FileRange, PartInfo

T = TypeVar("T")

_THREAD_COUNT = 32
_CACHE_BYTES = 256 << 20
_MAX_BATCH_BYTES = 4 << 20
_MAX_READ_AHEAD_BYTES = 32 << 20  # For each column.
# The parts of a group share the request for their footers, and their batches.
_MAX_GROUP_PART_COUNT = 256
_MAX_GROUP_BYTES = 8 << 30
_MAX_GROUP_METADATA_BYTES = 4 << 20
_READ_AHEAD_GROUP_COUNT = 3


@dataclass(frozen=True)
class ColumnarFile:
    part: PartInfo
    footer_offset: int
    footer: bytes
    """All bytes from `footer_offset` on."""
    columns_by_offset: dict[int, str]
    """The start of each column chunk. It only guides the read-ahead, so it may be wrong."""


@dataclass(frozen=True)
class _Segment:
    """A range of a file, and its position among the batches of its column."""

    offset: int
    column: str
    batch_index: int
    range_index: int


_Batch = list[tuple[PartInfo, list[FileRange]]]


class _FileGroup:
    """Divides all bytes before the footers into segments, and those of a column into batches."""

    def __init__(self, files: Sequence[ColumnarFile], path: str) -> None:
        self.files = {file.part.name: file for file in files}
        column_count = len({column for file in files for column in file.columns_by_offset.values()})
        # The cache must hold several batches of every column.
        self.batch_bytes = min(_MAX_BATCH_BYTES, _CACHE_BYTES // (8 * max(1, column_count)))
        self.batches: dict[str, list[_Batch]] = collections.defaultdict(list)
        self._free_bytes: dict[str, int] = collections.defaultdict(int)  # In the last batch.
        self._path = path
        self.segments = {file.part.name: self._add_file(file) for file in files}

    def _add_file(self, file: ColumnarFile) -> list[_Segment]:
        offsets = (offset for offset in file.columns_by_offset if 0 < offset < file.footer_offset)
        segments = []
        for begin, end in itertools.pairwise([0, *sorted(offsets), file.footer_offset]):
            column = file.columns_by_offset.get(begin, "")
            for offset in range(begin, end, self.batch_bytes):
                length = min(self.batch_bytes, end - offset)
                batches = self.batches[column]
                if length > self._free_bytes[column]:
                    batches.append([])
                    self._free_bytes[column] = self.batch_bytes
                self._free_bytes[column] -= length
                segments.append(_Segment(offset, column, len(batches) - 1, len(batches[-1])))
                batches[-1].append((file.part, [FileRange(self._path, offset, length)]))
        return segments


class _FutureCache(Generic[T]):
    """Keeps the most recently used results up to a total weight, but no failure. Thread-safe."""

    def __init__(self, executor: ThreadPoolExecutor, max_weight: int) -> None:
        self._executor = executor
        self._free_weight = max_weight
        self._entries: collections.OrderedDict[Hashable, tuple[Future[T], int]]
        self._entries = collections.OrderedDict()
        self._lock = threading.Lock()

    def __contains__(self, key: Hashable) -> bool:
        return key in self._entries

    def start_load(self, key: Hashable, weight: int, load: Callable[[], T]) -> Future[T]:
        with self._lock:
            future, old_weight = self._entries.pop(key, (None, 0))
            if future is None or (future.done() and (future.cancelled() or future.exception())):
                future = self._executor.submit(load)
            self._entries[key] = (future, weight)
            self._free_weight += old_weight - weight
            while self._free_weight < 0:
                _, (_, evicted_weight) = self._entries.popitem(last=False)
                self._free_weight += evicted_weight
            return future

    def clear(self) -> None:
        with self._lock:
            self._free_weight += sum(weight for _, weight in self._entries.values())
            self._entries.clear()


class ColumnReader:
    """Reads the file `path` of each of `parts`. Thread-safe."""

    def __init__(
        self,
        client: Client,
        parts: Sequence[PartInfo],
        path: str,
        read_footers: Callable[[Sequence[PartInfo]], list[ColumnarFile]],
        metadata_bytes: int,
    ) -> None:
        """`metadata_bytes` is the expected size of the metadata of one file."""
        self._client = client
        self._path = path
        self._read_footers = read_footers
        self._part_groups = _group_parts(parts, metadata_bytes)
        self._group_indexes = {
            part.name: index for index, group in enumerate(self._part_groups) for part in group
        }
        self._used_columns: set[str] = set()
        self._is_closed = False
        self._create_caches()
        _READERS.add(self)

    def _create_caches(self) -> None:
        self._executor = ThreadPoolExecutor(_THREAD_COUNT)
        self._groups = _FutureCache[_FileGroup](self._executor, 2 * _READ_AHEAD_GROUP_COUNT + 2)
        self._batches = _FutureCache[list[list[bytes]]](self._executor, _CACHE_BYTES)

    def close(self) -> None:
        self._is_closed = True
        self._executor.shutdown(wait=False, cancel_futures=True)
        self._groups.clear()
        self._batches.clear()

    def load_file(self, part_name: str) -> ColumnarFile:
        return self._load_group(self._group_indexes[part_name]).files[part_name]

    def read_range(self, part_name: str, offset: int, length: int) -> bytes:
        """The range must be within the file."""
        group_index = self._group_indexes[part_name]
        group = self._load_group(group_index)
        file, all_segments = group.files[part_name], group.segments[part_name]
        end_offset = offset + length
        segments = []
        if offset < file.footer_offset:
            first_index = bisect.bisect_right(all_segments, offset, key=_get_offset) - 1
            end_index = bisect.bisect_left(all_segments, end_offset, key=_get_offset)
            segments = all_segments[first_index:end_index]
        futures = [self._start_batches(group_index, group, segment) for segment in segments]
        pieces = [
            (segment.offset, future.result()[segment.range_index][0])
            for segment, future in zip(segments, futures, strict=True)
        ]
        return b"".join(
            memoryview(content)[max(0, offset - start) : max(0, end_offset - start)]
            for start, content in [*pieces, (file.footer_offset, file.footer)]
        )

    def _load_group(self, group_index: int) -> _FileGroup:
        if self._is_closed:
            raise ValueError("the dataset is used after the end of its `with` block")

        def start_load(index: int) -> Future[_FileGroup]:
            parts = self._part_groups[index]
            return self._groups.start_load(
                index, 1, lambda: _FileGroup(self._read_footers(parts), self._path)
            )

        end_index = min(group_index + 1 + _READ_AHEAD_GROUP_COUNT, len(self._part_groups))
        future, *_ = map(start_load, range(group_index, end_index))
        return future.result()

    def _start_batches(
        self, group_index: int, group: _FileGroup, segment: _Segment
    ) -> Future[list[list[bytes]]]:
        """Returns the batch of `segment`. It reads ahead unless the scan has skipped a batch."""
        batches, first_index = group.batches[segment.column], segment.batch_index
        self._used_columns.add(segment.column)
        batch_count = 1
        if first_index == 0 or (group_index, segment.column, first_index - 1) in self._batches:
            column_share_bytes = _CACHE_BYTES // (2 * len(self._used_columns))
            batch_count += min(_MAX_READ_AHEAD_BYTES, column_share_bytes) // group.batch_bytes

        def start_load(index: int) -> Future[list[list[bytes]]]:
            key = (group_index, segment.column, index)
            return self._batches.start_load(
                key, group.batch_bytes, lambda: self._client.read_ranges(batches[index])
            )

        future, *_ = map(
            start_load, range(first_index, min(first_index + batch_count, len(batches)))
        )
        return future


_READERS: weakref.WeakSet[ColumnReader] = weakref.WeakSet()


def _replace_inherited_caches() -> None:
    """A forked child has none of the threads that run the loads, or that hold their locks."""
    for reader in _READERS:
        reader._create_caches()


os.register_at_fork(after_in_child=_replace_inherited_caches)


def _get_offset(segment: _Segment) -> int:
    return segment.offset


def _group_parts(parts: Sequence[PartInfo], metadata_bytes: int) -> list[list[PartInfo]]:
    max_part_count = min(_MAX_GROUP_PART_COUNT, _MAX_GROUP_METADATA_BYTES // max(1, metadata_bytes))
    groups: list[list[PartInfo]] = []
    size_bytes = 0
    for part in parts:
        if not groups or len(groups[-1]) >= max_part_count or size_bytes > _MAX_GROUP_BYTES:
            groups.append([])
            size_bytes = 0
        groups[-1].append(part)
        size_bytes += part.size
    return groups
