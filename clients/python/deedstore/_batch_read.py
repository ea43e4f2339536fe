"""Reads of ranges of many parts, in requests that a node can answer within its timeout."""

import itertools
import json
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, Self

from ._connection import ConnectError, NodeError, Request, Response, format_path
from ._failover import Try
from ._replies import ReplyMismatchError, read_error
from .errors import DeedError, UnavailableError
from .parts import FileRange, Part, PartInfo

Ranges = Sequence[str | FileRange]

# These stay within the limits in docs/http-api.md. A node is silent until it has read a batch.
_MAX_CONTENT_BYTES = 64 << 20
_MAX_RANGE_COUNT = 160_000
_MAX_PART_COUNT = 10_000
_MAX_JSON_BYTES = 15 << 20


def _convert_ranges(ranges: Ranges) -> list[FileRange]:
    if isinstance(ranges, str):
        raise TypeError(f"ranges is the string {ranges!r}; pass a list of paths or FileRanges")
    return [FileRange(entry) if isinstance(entry, str) else entry for entry in ranges]


def _estimate_content_bytes(part: PartInfo, ranges: list[FileRange]) -> int:
    """Returns an upper bound."""
    sizes = part.files if isinstance(part, Part) else {}
    total_bytes = 0
    for file_range in ranges:
        size = max(0, sizes.get(file_range.path, part.size) - file_range.offset)
        total_bytes += size if file_range.length is None else min(size, file_range.length)
    return total_bytes


@dataclass
class BatchRead:
    """One request. The ranges of its first part are the default of the others."""

    namespace: str
    default_ranges: str
    reads: list[tuple[PartInfo, list[FileRange]]] = field(default_factory=list)
    entries: list[str] = field(default_factory=list)
    content_bytes: int = 0
    json_bytes: int = 0
    range_count: int = 0

    @classmethod
    def take_reads(cls, reads: Iterable[tuple[PartInfo, Ranges]]) -> Self:
        """Returns the batch of the first of `reads`, which must not be empty."""
        batch, previous_ranges = None, None
        ranges: list[FileRange] = []
        text = ""
        for part, given_ranges in reads:
            if given_ranges != previous_ranges:
                previous_ranges, ranges = given_ranges, _convert_ranges(given_ranges)
                text = json.dumps([vars(file_range) for file_range in ranges])
            batch = batch or cls(part.namespace, text, json_bytes=len(text))
            if not batch._try_append(part, ranges, text):
                break
        assert batch is not None
        return batch

    def run_try(self, current: Try) -> list[list[bytes]]:
        body = f'{{"ranges":{self.default_ranges},"parts":[{",".join(self.entries)}]}}'
        request = Request("POST", format_path(self.namespace, "reads"), body=body.encode())
        return current.send(request, self._receive_contents)

    def _try_append(self, part: PartInfo, ranges: list[FileRange], text: str) -> bool:
        """Always accepts the first part, so that the node reports one that exceeds a limit."""
        own_ranges = "" if text == self.default_ranges else f',"ranges":{text}'
        name, version = json.dumps(part.name), json.dumps(part.version)
        entry = f'{{"name":{name},"version":{version}{own_ranges}}}'
        content_bytes = self.content_bytes + _estimate_content_bytes(part, ranges)
        json_bytes = self.json_bytes + len(entry) + 1
        range_count = self.range_count + len(ranges)
        if self.reads and (
            part.namespace != self.namespace
            or content_bytes > _MAX_CONTENT_BYTES
            or json_bytes > _MAX_JSON_BYTES
            or range_count > _MAX_RANGE_COUNT
        ):
            return False
        self.reads.append((part, ranges))
        self.entries.append(entry)
        self.content_bytes, self.json_bytes = content_bytes, json_bytes
        self.range_count = range_count
        return True

    def _receive_contents(self, response: Response) -> list[list[bytes]]:
        if response.status != 200:
            raise read_error(response)
        body = response.read_all()
        index_bytes = body.find(b"\n") + 1
        try:
            sizes = self._decode_sizes(json.loads(body[:index_bytes]))
            offsets = list(itertools.accumulate(itertools.chain(*sizes), initial=index_bytes))
        except (LookupError, TypeError, ValueError) as error:
            raise ReplyMismatchError(f"its index is invalid: {error}") from error
        if offsets[-1] != len(body):
            raise ReplyMismatchError(f"it has {len(body)} bytes instead of {offsets[-1]}")
        contents = (body[begin:end] for begin, end in itertools.pairwise(offsets))
        return [list(itertools.islice(contents, len(part_sizes))) for part_sizes in sizes]

    def _decode_sizes(self, index: Any) -> list[list[int]]:
        for entry, (part, ranges) in zip(index["parts"], self.reads, strict=True):
            identity = (entry["name"], entry["version"], len(entry["sizes"]))
            if identity != (part.name, part.version, len(ranges)):
                raise ValueError(f"the entry of part {part.name!r} is {entry!r}")
        return [entry["sizes"] for entry in index["parts"]]


class BatchSequence:
    """The requests of one call. A try continues after the last answered one, with smaller ones.

    They grow again while the node answers quickly.
    """

    def __init__(self, reads: Iterable[tuple[PartInfo, Ranges]]) -> None:
        self._reads = [(part, ranges[:]) for part, ranges in reads]
        self._contents: list[list[bytes]] = []
        self._max_part_count = _MAX_PART_COUNT

    def run_try(self, current: Try) -> list[list[bytes]]:
        while (start := len(self._contents)) < len(self._reads):
            batch = BatchRead.take_reads(self._reads[start : start + self._max_part_count])
            start_time = time.monotonic()
            try:
                self._contents += batch.run_try(current)
                current.record_progress()
                if time.monotonic() - start_time < current.timeout_s / 4:
                    self._max_part_count = min(2 * self._max_part_count, _MAX_PART_COUNT)
            except ConnectError:
                raise
            except (NodeError, UnavailableError):
                self._max_part_count = max(1, len(batch.reads) // 4)
                raise
            except DeedError as error:
                if error.code != "too_large" or len(batch.reads) == 1:
                    raise
                self._max_part_count = len(batch.reads) // 2
        return self._contents
