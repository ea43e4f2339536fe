"""A seekable view of one file of a part."""

import io
from collections.abc import Callable
from typing import Any


class PartFile(io.RawIOBase):
    """Each read is one call of `read_range(offset, length)`."""

    def __init__(self, size: int, read_range: Callable[[int, int], bytes]) -> None:
        self._size = size
        self._read_range = read_range
        self._position = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        origins = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self._size}
        if whence not in origins or origins[whence] + offset < 0:
            raise ValueError(f"offset {offset} with whence {whence} is not a position in the file")
        self._position = origins[whence] + offset
        return self._position

    def readall(self) -> bytes:
        return self._read_next(self._size)

    def readinto(self, buffer: Any) -> int:
        view = memoryview(buffer).cast("B")
        content = self._read_next(len(view))
        view[: len(content)] = content
        return len(content)

    def _read_next(self, max_length: int) -> bytes:
        length = min(max_length, self._size - self._position)
        content = self._read_range(self._position, length) if length > 0 else b""
        self._position += len(content)
        return content
