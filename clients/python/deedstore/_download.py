"""Reads of one version whose tries continue where the previous one broke off.

A node can report a failure in the middle of a body only by a reset. If the cause persists, a later
try gets it as an error, such as "corrupt".
"""

import contextlib
import functools
import re
import tarfile
from collections.abc import Callable, Mapping
from typing import IO, Any

from ._archive import check_path
from ._connection import NodeError, Request, Response, format_path
from ._failover import Try
from ._queries import resolve_part
from ._replies import ReplyMismatchError, read_error
from .parts import Part, PartInfo

OutputOpener = Callable[[str], contextlib.AbstractContextManager[IO[bytes]]]

_PIECE_BYTES = 1 << 20
# A node verifies a range within one aligned window before it responds; see docs/http-api.md.
_VERIFIED_WINDOW_BYTES = 4 << 20
_MAX_END_OFFSET = 1 << 62
_CONTENT_RANGE = re.compile(r"bytes (?:\*|\d+-\d+)/(\d{1,19})")


class PartVersion:
    def __init__(self, part: PartInfo) -> None:
        self.part = part

    def get_file_sizes(self, current: Try) -> Mapping[str, int]:
        if not isinstance(self.part, Part):
            self.part = resolve_part(
                current, self.part.namespace, self.part.name, self.part.version
            )
        return self.part.files

    def create_request(
        self, segments: tuple[str, ...], headers: dict[str, str], **query: str | None
    ) -> Request:
        path = format_path(self.part.namespace, "parts", self.part.name, *segments)
        return Request("GET", path, {"version": self.part.version, **query}, headers)

    def check_content_head(self, response: Response) -> None:
        """Accepts a missing ETag, which proxies may drop. The callers check the sizes."""
        if response.status not in (200, 206):
            raise read_error(response)
        etag = response.get_header("ETag")
        if etag is not None and etag.removeprefix("W/") != f'"{self.part.version}"':
            raise ReplyMismatchError(f"its ETag is {etag!r}, not version {self.part.version}")
        if response.get_header("Content-Encoding") not in (None, "identity"):
            raise ReplyMismatchError("it has a Content-Encoding")


def _format_content_range(offset: int, end_offset: int, size: int) -> str:
    return f"bytes {offset}-{end_offset - 1}/{size}" if offset < end_offset else f"bytes */{size}"


class FileDownload:
    """Writes the bytes from `offset` up to `end_offset`, or the end of the file, to `output`."""

    def __init__(
        self,
        version: PartVersion,
        path: str,
        output: IO[bytes],
        offset: int = 0,
        end_offset: int = _MAX_END_OFFSET,
    ) -> None:
        self._version = version
        self._path = path
        self._output = output
        self._offset = offset
        self._end_offset = end_offset
        self._is_resumed = False

    def run_try(self, current: Try) -> None:
        while self._offset < self._end_offset:
            end_offset = self._end_offset
            if self._is_resumed:
                window_index = self._offset // _VERIFIED_WINDOW_BYTES
                end_offset = min(end_offset, (window_index + 1) * _VERIFIED_WINDOW_BYTES)
            headers = {"Range": f"bytes={self._offset}-{end_offset - 1}"}
            request = self._version.create_request(("files", self._path), headers)
            current.send(request, functools.partial(self._receive_range, current, end_offset))

    def write_piece(self, current: Try, piece: bytes) -> None:
        self._output.write(piece)
        self._offset += len(piece)
        current.record_progress()

    def _receive_range(self, current: Try, end_offset: int, response: Response) -> None:
        size = self._check_head(current, end_offset, response)
        self._end_offset, end_offset = min(self._end_offset, size), min(end_offset, size)
        if response.status == 416:  # The file is empty.
            response.read_all()
            return
        self._is_resumed = True
        while piece := response.read(_PIECE_BYTES):
            if len(piece) > end_offset - self._offset:
                raise ReplyMismatchError("its body is longer than the range")
            self.write_piece(current, piece)
        if self._offset < end_offset:
            raise NodeError(
                f"the last {end_offset - self._offset} bytes of the response are missing"
            )
        self._is_resumed = False

    def _check_head(self, current: Try, end_offset: int, response: Response) -> int:
        """Returns the size of the file."""
        if response.status != 416:
            self._version.check_content_head(response)
        content_range = response.get_header("Content-Range") or ""
        if response.status == 200:  # A proxy dropped Range, which is harmless for a whole file.
            size = self._version.get_file_sizes(current).get(self._path, -1)
            is_file = response.get_header("ETag") or response.get_header("Content-Length") == str(
                size
            )
            content_range = _format_content_range(0, size, size) if is_file else ""
        if match := _CONTENT_RANGE.fullmatch(content_range):
            size = int(match[1])
            if (
                content_range == _format_content_range(self._offset, min(end_offset, size), size)
                and (self._end_offset <= size or self._end_offset == _MAX_END_OFFSET)
                and (response.status != 416 or size == 0)
            ):
                return size
        raise ReplyMismatchError(
            f"HTTP status {response.status} with {content_range!r} is not the requested Range at "
            f"offset {self._offset}"
        )


class PartDownload:
    """Writes each file to `open_output(path)`. Close it after the last try."""

    def __init__(self, part: PartInfo, open_output: OutputOpener) -> None:
        self._version = PartVersion(part)
        self._open_output = open_output
        self._output_stack = contextlib.ExitStack()
        self._last_path = ""
        self._last_file: FileDownload | None = None
        self._total_bytes = 0
        self._is_archive_stalled = False  # The last archive broke off before its first file.

    def close(self) -> None:
        self._output_stack.close()

    def run_try(self, current: Try) -> None:
        if self._is_archive_stalled:
            sizes = self._version.get_file_sizes(current)
            if path := min((path for path in sizes if path > self._last_path), default=None):
                self._begin_file(current, path, sizes[path])
        if self._last_file:
            self._last_file.run_try(current)
        request = self._version.create_request(
            ("archive",), {}, start_after=self._last_path or None
        )
        try:
            current.send(request, functools.partial(self._receive_archive, current))
        except tarfile.TarError as error:
            raise NodeError(f"the archive is invalid: {error}") from error

    def _begin_file(self, current: Try, path: str, size: int) -> FileDownload:
        check_path(path)
        part = self._version.part
        if path <= self._last_path or (isinstance(part, Part) and part.files.get(path) != size):
            raise ReplyMismatchError(f"the archive has the unexpected file {path!r}")
        self._output_stack.close()
        output = self._output_stack.enter_context(self._open_output(path))
        self._last_path, self._is_archive_stalled = path, False
        self._total_bytes += size
        self._last_file = FileDownload(self._version, path, output, end_offset=size)
        current.record_progress()
        return self._last_file

    def _receive_archive(self, current: Try, response: Response) -> None:
        self._version.check_content_head(response)
        self._is_archive_stalled = True
        stream: Any = response  # In this mode, tarfile calls only read().
        with tarfile.open(fileobj=stream, mode="r|", bufsize=1 << 16, encoding="utf-8") as archive:
            for entry in archive:
                content = archive.extractfile(entry) if entry.isreg() else None
                if content is None:
                    raise tarfile.ReadError(f"{entry.name!r} is not a regular file")
                file = self._begin_file(current, entry.name, entry.size)
                while piece := content.read(_PIECE_BYTES):
                    file.write_piece(current, piece)
            marker_end_offset = archive.offset + 2 * tarfile.BLOCKSIZE
        while response.read(_PIECE_BYTES):
            pass
        # tarfile also accepts an archive that ends between two files.
        if (
            response.received_bytes < marker_end_offset
            or self._total_bytes != self._version.part.size
        ):
            raise NodeError(f"the archive is truncated after file {self._last_path!r}")
