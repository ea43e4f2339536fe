"""A pyarrow dataset of the Parquet parts of a namespace. Only this module needs pyarrow."""

import contextlib
import functools
from collections.abc import Iterator, Sequence
from typing import Any, NoReturn

import pyarrow
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet

from ._column_reader import ColumnarFile, ColumnReader
from ._exit_barrier import ExitBarrier
from ._part_file import PartFile
from .client import Client
from .errors import create_error
from .parts import FileRange, Part, PartInfo

_FOOTER_READ_BYTES = 64 << 10  # pyarrow first reads so many bytes at the end of a file.
_TRAILER_BYTES = 8  # The size of the metadata, and the magic number.
_EXIT_BARRIER = ExitBarrier()


@contextlib.contextmanager
def open_dataset(
    client: Client,
    namespace: str,
    path: str = "data.parquet",
    *,
    prefix: str = "",
    revision: str | None = None,
    schema: pyarrow.Schema | None = None,
) -> Iterator[pyarrow.dataset.Dataset]:
    """Yields a dataset of the file `path` of each part whose name starts with `prefix`.

    All scans show one instant. That is `revision`, or that of a view which the block holds.
    `schema` defaults to that of the first part.
    """
    with contextlib.ExitStack() as cleanup:
        if revision is None:
            revision = cleanup.enter_context(client.hold_view(namespace)).revision
        parts = list(
            client.list_parts(namespace, prefix=prefix, page_size=10_000, revision=revision)
        )
        reader = ColumnReader(client, parts, path, functools.partial(_read_footers, client, path))
        cleanup.callback(reader.close)
        filesystem = pyarrow.fs.PyFileSystem(_PartFileSystem(reader))
        file_format = pyarrow.dataset.ParquetFileFormat()
        names = [part.name for part in parts]
        if schema is None:
            schema = file_format.inspect(names[0], filesystem) if names else pyarrow.schema([])
        yield pyarrow.dataset.FileSystemDataset.from_paths(names, schema, file_format, filesystem)


def _read_footers(client: Client, path: str, parts: Sequence[PartInfo]) -> list[ColumnarFile]:
    reads: list[tuple[Part, list[FileRange]]] = []
    for info, part in zip(parts, client.resolve_parts(parts[0].namespace, parts), strict=True):
        if part is None:
            raise create_error("expired", f"version {info.version} of part {info.name!r} is gone")
        if path not in part.files:
            raise create_error("not_found", f"part {part.name!r} has no file {path!r}")
        reads.append((part, [FileRange(path, max(0, part.files[path] - _FOOTER_READ_BYTES))]))
    contents = [ranges[0] for ranges in client.read_ranges(reads)]
    longer_reads = {
        index: (part, [FileRange(path, part.files[path] - size_bytes)])
        for index, (part, _) in enumerate(reads)
        if len(contents[index])
        < (size_bytes := _get_footer_size(contents[index]))
        <= part.files[path]
    }
    for index, ranges in zip(longer_reads, client.read_ranges(longer_reads.values()), strict=True):
        contents[index] = ranges[0]
    return [
        ColumnarFile(part, part.files[path] - len(footer), footer, _find_column_chunks(footer))
        if len(footer) < part.files[path]
        else ColumnarFile(part, 0, footer, {})
        for (part, _), footer in zip(reads, contents, strict=True)
    ]


def _get_footer_size(last_bytes: bytes) -> int:
    if not last_bytes.endswith(b"PAR1"):
        return 0
    return int.from_bytes(last_bytes[-_TRAILER_BYTES:-4], "little") + _TRAILER_BYTES


def _find_column_chunks(footer: bytes) -> dict[int, str]:
    try:
        metadata = pyarrow.parquet.read_metadata(pyarrow.BufferReader(footer))
    except (pyarrow.ArrowException, OSError):
        return {}  # The scan reports the error, with the name of the part.
    columns_by_offset = {}
    for row_group in map(metadata.row_group, range(metadata.num_row_groups)):
        for chunk in map(row_group.column, range(row_group.num_columns)):
            offset = chunk.dictionary_page_offset or chunk.data_page_offset
            columns_by_offset[offset] = chunk.path_in_schema
    return columns_by_offset


class _TrackedFile(PartFile):
    def read_buffer(self, size: int) -> memoryview:
        """pyarrow prefers this method to `read`, which copies the bytes twice."""
        return _EXIT_BARRIER.track_object(memoryview(self._read_next(size)))


class _PartFileSystem(pyarrow.fs.FileSystemHandler):  # type: ignore[misc]
    """Each path is the name of a part."""

    def __init__(self, reader: ColumnReader) -> None:
        self._reader = reader

    def get_type_name(self) -> str:
        return "deedstore"

    def normalize_path(self, path: str) -> str:
        return path

    def open_input_file(self, path: str) -> pyarrow.NativeFile:
        read_range = functools.partial(self._reader.read_range, path)
        file = _TrackedFile(self._reader.get_file_size(path), read_range)
        return pyarrow.PythonFile(_EXIT_BARRIER.track_object(file), "r")

    def _reject_call(self, *_arguments: Any, **_options: Any) -> NoReturn:
        raise NotImplementedError("the file system of a deedstore dataset only opens its files")

    open_input_stream = open_input_file
    get_file_info = get_file_info_selector = open_output_stream = open_append_stream = _reject_call
    create_dir = delete_dir = delete_dir_contents = delete_root_dir_contents = _reject_call
    delete_file = move = copy_file = _reject_call
