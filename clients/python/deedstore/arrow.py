"""A pyarrow dataset of the Parquet parts of a namespace. Only this module needs pyarrow."""

import contextlib
import functools
import re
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
    `schema` defaults to that of the first part. A scan then fails at a part that it cannot hold.
    """
    with contextlib.ExitStack() as cleanup:
        if revision is None:
            revision = cleanup.enter_context(client.hold_view(namespace)).revision
        parts = list(
            client.list_parts(namespace, prefix=prefix, page_size=10_000, revision=revision)
        )
        read_footers = functools.partial(_read_footers, client, path)
        metadata_bytes = _read_metadata_size(client, path, parts[0]) if parts else 0
        reader = ColumnReader(client, parts, path, read_footers, metadata_bytes)
        cleanup.callback(reader.close)
        handler = _PartFileSystem(reader)
        filesystem = pyarrow.fs.PyFileSystem(handler)
        # The reader would take a hole between two ranges for a use of its column.
        scan_options = pyarrow.dataset.ParquetFragmentScanOptions(
            cache_options=pyarrow.CacheOptions(hole_size_limit=0)
        )
        file_format = pyarrow.dataset.ParquetFileFormat(default_fragment_scan_options=scan_options)
        paths = [_encode_path(part.name) for part in parts]
        if schema is None:
            schema = file_format.inspect(paths[0], filesystem) if paths else pyarrow.schema([])
            handler.inferred_schema = schema
        yield pyarrow.dataset.FileSystemDataset.from_paths(paths, schema, file_format, filesystem)


def _encode_path(part_name: str) -> str:
    """Keeps pyarrow from taking the name for a home directory or a URI."""
    return f"./{part_name}" if re.match(r"~|\./|[^/]*:", part_name) else part_name


def _read_metadata_size(client: Client, path: str, info: PartInfo) -> int:
    """Returns 0 for an unreadable file, which the scan reports."""
    (part,) = client.resolve_parts(info.namespace, [info])
    if part is None or part.files.get(path, 0) < _TRAILER_BYTES:
        return 0
    ((trailer,),) = client.read_ranges(
        [(part, [FileRange(path, part.files[path] - _TRAILER_BYTES)])]
    )
    return _get_footer_size(trailer)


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


def _parse_metadata(footer: bytes) -> pyarrow.parquet.FileMetaData | None:
    try:
        return pyarrow.parquet.read_metadata(pyarrow.BufferReader(footer))
    except (pyarrow.ArrowException, OSError):
        return None  # The scan reports the error, with the name of the part.


def _find_column_chunks(footer: bytes) -> dict[int, str]:
    if (metadata := _parse_metadata(footer)) is None:
        return {}
    columns_by_offset = {}
    for row_group in map(metadata.row_group, range(metadata.num_row_groups)):
        for chunk in map(row_group.column, range(row_group.num_columns)):
            offset = chunk.dictionary_page_offset or chunk.data_page_offset
            columns_by_offset[offset] = chunk.path_in_schema
    return columns_by_offset


def _rounds_decimals(target: pyarrow.DataType, source: pyarrow.DataType) -> bool:
    """pyarrow unifies a decimal with a float, and does not check that cast."""
    if pyarrow.types.is_dictionary(target) and pyarrow.types.is_dictionary(source):
        return _rounds_decimals(target.value_type, source.value_type)
    if pyarrow.types.is_map(target) and pyarrow.types.is_map(source):
        pairs = [(target.key_type, source.key_type), (target.item_type, source.item_type)]
    elif pyarrow.types.is_struct(source):
        pairs = [(target.field(field.name).type, field.type) for field in source]
    else:
        pairs = [(target.field(0).type, source.field(0).type)] if source.num_fields else []
    is_rounded = pyarrow.types.is_floating(target) and pyarrow.types.is_decimal(source)
    return is_rounded or any(_rounds_decimals(*pair) for pair in pairs)


def _can_hold_column(schema: pyarrow.Schema, field: pyarrow.Field) -> bool:
    if (index := schema.get_field_index(field.name)) < 0:
        return False
    schemas = [pyarrow.schema([each]) for each in (schema.field(index), field)]
    try:
        unified = pyarrow.unify_schemas(schemas, promote_options="permissive")
    except pyarrow.ArrowException:
        return False
    target = schema.field(index).type
    return unified.field(0).type == target and not _rounds_decimals(target, field.type)


class _TrackedFile(PartFile):
    def read_buffer(self, size: int) -> memoryview:
        """pyarrow prefers this method to `read`, which copies the bytes twice."""
        return _EXIT_BARRIER.track_object(memoryview(self._read_next(size)))


class _PartFileSystem(pyarrow.fs.FileSystemHandler):  # type: ignore[misc]
    """Each path is the result of _encode_path."""

    def __init__(self, reader: ColumnReader) -> None:
        self._reader = reader
        self.inferred_schema: pyarrow.Schema | None = None

    def get_type_name(self) -> str:
        return "deedstore"

    def normalize_path(self, path: str) -> str:
        return path

    def open_input_file(self, path: str) -> pyarrow.NativeFile:
        part_name = path.removeprefix("./")
        stored = self._reader.load_file(part_name)
        self._check_columns(stored)
        read_range = functools.partial(self._reader.read_range, part_name)
        file = _TrackedFile(stored.footer_offset + len(stored.footer), read_range)
        return pyarrow.PythonFile(_EXIT_BARRIER.track_object(file), "r")

    def _check_columns(self, file: ColumnarFile) -> None:
        """pyarrow would omit what the schema lacks, and cast the values to its types."""
        if self.inferred_schema is None or (metadata := _parse_metadata(file.footer)) is None:
            return
        schema = metadata.schema.to_arrow_schema()
        for field in () if schema.equals(self.inferred_schema) else schema:
            if not _can_hold_column(self.inferred_schema, field):
                raise ValueError(
                    f"part {file.part.name!r} has the column {field.name!r} of type {field.type}, "
                    "which the first part's schema cannot hold; pass `schema` to open_dataset"
                )

    def _reject_call(self, *_arguments: Any, **_options: Any) -> NoReturn:
        raise NotImplementedError("the file system of a deedstore dataset only opens its files")

    open_input_stream = open_input_file
    get_file_info = get_file_info_selector = open_output_stream = open_append_stream = _reject_call
    create_dir = delete_dir = delete_dir_contents = delete_root_dir_contents = _reject_call
    delete_file = move = copy_file = _reject_call
