"""The Delta Lake and Lance worker. peer_runs.py documents the request and the events."""

import importlib
import json
import os
import sys
import time
import zlib
from collections import deque
from pathlib import Path
from typing import Any

# The two libraries have separate environments, and the type checker's has neither.
pyarrow = importlib.import_module("pyarrow")
SCHEMA = pyarrow.schema(
    [("name", pyarrow.string())] + [(f"file_{index}", pyarrow.binary()) for index in range(10)]
)
STORAGE_OPTIONS = {
    name.lower(): value
    for name, value in os.environ.items()
    if name.startswith("AWS_") and name not in ("AWS_EC2_METADATA_DISABLED", "AWS_BUCKET")
}


class DeltaTable:
    def __init__(self, uri: str, is_tuned: bool) -> None:
        self._library = library = importlib.import_module("deltalake")
        self._uri = uri
        self._write_options = {}
        if is_tuned:
            columns = library.ColumnProperties(dictionary_enabled=False, statistics_enabled="NONE")
            self._write_options = {
                "writer_properties": library.WriterProperties(
                    compression="UNCOMPRESSED", default_column_properties=columns
                ),
                "commit_properties": library.CommitProperties(max_commit_retries=1000),
                "post_commithook_properties": library.PostCommitHookProperties(
                    create_checkpoint=False, cleanup_expired_logs=False
                ),
            }

    def create_table(self) -> None:
        self._library.DeltaTable.create(self._uri, SCHEMA, storage_options=STORAGE_OPTIONS)

    def open_table(self) -> None:
        self._table = self._library.DeltaTable(self._uri, storage_options=STORAGE_OPTIONS)

    def append_rows(self, rows: Any) -> None:
        self._library.write_deltalake(self._table, rows, mode="append", **self._write_options)

    def read_rows(self) -> Any:
        query = self._library.QueryBuilder().register("parts", self._table)
        return pyarrow.table(query.execute("select * from parts").read_all())


class LanceTable:
    def __init__(self, uri: str, is_tuned: bool) -> None:
        self._library = importlib.import_module("lance")
        self._uri = uri
        self._options = {"storage_options": STORAGE_OPTIONS, "enable_v2_manifest_paths": is_tuned}

    def create_table(self) -> None:
        self._library.write_dataset(SCHEMA.empty_table(), self._uri, **self._options)

    def open_table(self) -> None:
        self._table = self._library.dataset(self._uri, storage_options=STORAGE_OPTIONS)

    def append_rows(self, rows: Any) -> None:
        self._table = self._library.write_dataset(rows, self._table, mode="append", **self._options)

    def read_rows(self) -> Any:
        return self._table.to_table()


def emit_event(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def commit_parts(
    table: DeltaTable | LanceTable, parts: list[Any], start_times: list[float]
) -> None:
    """Appends one row per part in one commit. A failed commit is not repeated."""
    rows = []
    for part, start_time in zip(parts, start_times, strict=True):
        files = [os.urandom(size) for size in part["file_sizes"]]
        rows.append(dict(zip(SCHEMA.names, [part["name"], *files], strict=True)))
        crc = zlib.crc32(b"".join(files))
        emit_event(event="started", name=part["name"], start=start_time, crc=crc)
    message = None
    try:
        table.append_rows(pyarrow.Table.from_pylist(rows, SCHEMA))
    except Exception as error:
        message = repr(error)
    end_time = time.time()
    for part in parts:
        emit_event(event="ended", name=part["name"], end=end_time, error=message)


def write_parts(table: DeltaTable | LanceTable, request: dict[str, Any]) -> None:
    emit_event(event="ready")
    start_time = float(sys.stdin.readline())
    parts = deque(request["parts"])
    end_time = start_time + parts[-1]["offset_s"]
    while parts:
        time.sleep(max(0, start_time + parts[0]["offset_s"] - time.time()))
        batch = [parts.popleft()]
        if request["is_open_loop"]:  # Group commit of every part that is due.
            while parts and start_time + parts[0]["offset_s"] <= time.time():
                batch.append(parts.popleft())
            commit_parts(table, batch, [start_time + part["offset_s"] for part in batch])
        elif time.time() < end_time:
            commit_parts(table, batch, [time.time()])


def main() -> None:
    request = json.loads(Path(sys.argv[1]).read_text())
    table_class: type[DeltaTable] | type[LanceTable] = (
        DeltaTable if request["system"] == "delta" else LanceTable
    )
    table = table_class(f"s3://{os.environ['AWS_BUCKET']}/{request['table']}", request["is_tuned"])
    if request["action"] == "create":
        table.create_table()
        return
    table.open_table()
    if request["action"] == "write":
        write_parts(table, request)
        return
    for row in table.read_rows().to_pylist():
        name, *files = row.values()
        emit_event(event="stored", name=name, crc=zlib.crc32(b"".join(files)))


if __name__ == "__main__":
    main()
    os._exit(0)  # deltalake 1.5.0 can abort in the interpreter's shutdown after a read.
