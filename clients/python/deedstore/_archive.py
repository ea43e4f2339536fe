"""The files of a part as a tar stream."""

import functools
import os
import stat
import tarfile
import zlib
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from .errors import create_error

Content = bytes | bytearray | memoryview | os.PathLike[str]
Files = str | os.PathLike[str] | Mapping[str, Content]
"""A directory, or the bytes or the local file of each path."""

BUFFER_TYPES = (bytes, bytearray, memoryview)
PIECE_BYTES = 1 << 20
_END_MARKER = bytes(2 * tarfile.BLOCKSIZE)
_INVALID_COMPONENTS = frozenset(("", ".", ".."))

# The path is at bytes 0-99 of a header, the octal size at 124-134 and the checksum at 148-153.
_EMPTY_HEADER = tarfile.TarInfo().tobuf(tarfile.GNU_FORMAT)
_HEADER_FORMAT = b"%%b%b%%b%b%%06o%b" % (
    _EMPTY_HEADER[100:124],
    _EMPTY_HEADER[135:148],
    _EMPTY_HEADER[154:],
)
_FIXED_CHECKSUM = int(_EMPTY_HEADER[148:154], 8) - sum(_EMPTY_HEADER[124:135])


def check_path(path: str) -> None:
    """Rejects the paths that a tar header would alter, or that could leave a directory."""
    if "\0" in path or not _INVALID_COMPONENTS.isdisjoint(path.split("/")):
        raise create_error(
            "invalid_argument",
            f"file path {path!r} must be relative, with no NUL and no empty, . or .. component",
        )


def encode_header(path: str, size: int) -> bytes:
    """Equals TarInfo.tobuf, which alone would add a fifth to the latency of a 1,000-file part."""
    path_field, size_field = path.encode(errors="surrogateescape"), b"%011o" % size
    if len(path_field) > 100 or len(size_field) > 11:  # These need GNU extensions.
        entry = tarfile.TarInfo(path)
        entry.size = size
        return entry.tobuf(tarfile.GNU_FORMAT, "utf-8")
    checksum = _FIXED_CHECKSUM + sum(path_field + size_field)
    return _HEADER_FORMAT % (path_field.ljust(100, b"\0"), size_field, checksum)


def _list_directory(directory: str | os.PathLike[str], prefix: str) -> Iterator[tuple[str, Path]]:
    with os.scandir(directory) as iterator:
        entries = sorted(iterator, key=lambda entry: entry.name)
    for entry in entries:
        if entry.is_symlink():
            raise create_error("invalid_argument", f"{entry.path!r} is a symbolic link")
        if entry.is_dir():
            yield from _list_directory(entry.path, f"{prefix}{entry.name}/")
        else:
            yield prefix + entry.name, Path(entry.path)


def _get_size(path: str, content: Content) -> int:
    if isinstance(content, BUFFER_TYPES):
        return memoryview(content).nbytes
    if not isinstance(content, os.PathLike):
        type_name = type(content).__name__
        raise TypeError(f"the content of {path!r} must be bytes or a pathlib.Path, not {type_name}")
    status = os.stat(content)
    if not stat.S_ISREG(status.st_mode):
        raise create_error("invalid_argument", f"{os.fspath(content)!r} is not a regular file")
    return status.st_size


def _read_content(content: Content, size: int) -> Iterable[bytes | memoryview]:
    if not isinstance(content, BUFFER_TYPES):
        return _read_file(content, size)
    if memoryview(content).nbytes != size:
        raise create_error("invalid_argument", "the size of a bytearray changed during the upload")
    if size == 0:
        return ()
    view = memoryview(content).cast("B")
    if size <= PIECE_BYTES:
        return (view,)
    return (view[start : start + PIECE_BYTES] for start in range(0, size, PIECE_BYTES))


def _read_file(local_path: os.PathLike[str], size: int) -> Iterator[bytes]:
    with open(local_path, "rb", buffering=0) as file:
        while size > 0 and (piece := file.read(min(size, PIECE_BYTES))):
            size -= len(piece)
            yield piece
        if size > 0 or file.read(1):
            message = f"the size of {os.fspath(local_path)!r} changed during the upload"
            raise create_error("invalid_argument", message)


def _compute_checksum(content: Content, size: int) -> int | None:
    """A write to a local file through a memory map need not change its modification time."""
    if not isinstance(content, os.PathLike):
        return None
    return functools.reduce(lambda crc, piece: zlib.crc32(piece, crc), _read_file(content, size), 0)


def _get_modification_times(contents: Iterable[tuple[str, Content]]) -> set[tuple[str, int]]:
    """Returns the path within the part, and the time in nanoseconds, of each local file."""
    return {
        (path, os.stat(content).st_mtime_ns)
        for path, content in contents
        if isinstance(content, os.PathLike)
    }


class Archive:
    """A tar archive that is generated again for each try, in pieces of bounded size."""

    def __init__(self, files: Files) -> None:
        self._files = dict(files) if isinstance(files, Mapping) else files
        self._entries: list[tuple[bytes, Content, int]] = []
        self._checksums: list[tuple[str, int | None]] = []
        self._size = len(_END_MARKER)
        contents = self._list_contents()
        self._modification_times = _get_modification_times(contents)
        for path, content in contents:
            check_path(path)
            size = _get_size(path, content)
            header = encode_header(path, size)
            self._entries.append((header, content, size))
            self._checksums.append((path, _compute_checksum(content, size)))
            self._size += len(header) + size + -size % tarfile.BLOCKSIZE

    def __len__(self) -> int:
        return self._size

    def __iter__(self) -> Iterator[bytes | memoryview]:
        pending = bytearray()  # Joins small pieces, to save system calls.
        checksums = []
        for header, content, size in self._entries:
            pending += header
            checksum = 0
            for piece in _read_content(content, size):
                if isinstance(content, os.PathLike):
                    checksum = zlib.crc32(piece, checksum)
                if len(piece) < PIECE_BYTES:
                    pending += piece
                    continue
                yield bytes(pending)
                yield piece
                pending.clear()
            checksums.append(checksum)
            pending += bytes(-size % tarfile.BLOCKSIZE)
            if len(pending) >= PIECE_BYTES:
                yield bytes(pending)
                pending.clear()
        # The node commits nothing without the end marker.
        self._check_unchanged()
        for (path, expected_checksum), checksum in zip(self._checksums, checksums, strict=True):
            if expected_checksum not in (None, checksum):
                raise create_error("invalid_argument", f"{path!r} changed during the upload")
        yield bytes(pending) + _END_MARKER

    def _list_contents(self) -> list[tuple[str, Content]]:
        files = self._files
        return list(files.items() if isinstance(files, Mapping) else _list_directory(files, ""))

    def _check_unchanged(self) -> None:
        """Otherwise the bytes may mix two states of the local files."""
        differences = self._modification_times ^ _get_modification_times(self._list_contents())
        if differences:
            path, _ = min(differences)
            raise create_error("invalid_argument", f"{path!r} changed during the upload")
