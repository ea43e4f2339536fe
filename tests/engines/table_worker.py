"""Creates, appends to or reads a Delta Lake or Lance table, and prints the result as JSON.

Usage: table_worker.py FORMAT URI create | read | append FIRST_ID COUNT
"""

import json
import os
import sys

import pyarrow as pa

STORAGE_OPTIONS = {
    "aws_endpoint": os.environ["AWS_ENDPOINT_URL"],
    "aws_region": os.environ["AWS_REGION"],
    "aws_access_key_id": os.environ["AWS_ACCESS_KEY_ID"],
    "aws_secret_access_key": os.environ["AWS_SECRET_ACCESS_KEY"],
    "allow_http": "true",
}


class DeltaTable:
    def __init__(self, uri):
        import deltalake

        self.library, self.uri = deltalake, uri

    def write(self, rows, is_new):
        self.library.write_deltalake(
            self.uri,
            rows,
            mode="error" if is_new else "append",
            storage_options=STORAGE_OPTIONS,
            commit_properties=self.library.CommitProperties(max_commit_retries=100),
        )

    def read(self):
        """Returns the number of appends and the rows."""
        table = self.library.DeltaTable(self.uri, storage_options=STORAGE_OPTIONS)
        # to_pyarrow_table leaves threads behind that can abort the interpreter at its exit.
        query = self.library.QueryBuilder().register("appends", table)
        return table.version(), pa.table(query.execute("SELECT id FROM appends").read_all())


class LanceTable:
    def __init__(self, uri):
        import lance

        self.library, self.uri = lance, uri

    def write(self, rows, is_new):
        mode = "create" if is_new else "append"
        self.library.write_dataset(rows, self.uri, mode=mode, storage_options=STORAGE_OPTIONS)

    def read(self):
        table = self.library.dataset(self.uri, storage_options=STORAGE_OPTIONS)
        return table.version - 1, table.to_table()


def append_rows(table, first_id, count):
    """Commits one row at a time, and returns the error of each commit that failed."""
    errors = {}
    for row_id in range(first_id, first_id + count):
        try:
            table.write(pa.table({"id": [row_id]}), is_new=False)
        except Exception as error:
            errors[row_id] = str(error)
    return errors


def run_command(table_format, uri, command, *arguments):
    table = {"delta": DeltaTable, "lance": LanceTable}[table_format](uri)
    if command == "create":
        return table.write(pa.table({"id": pa.array([], pa.int64())}), is_new=True)
    if command == "append":
        return append_rows(table, *map(int, arguments))
    append_count, rows = table.read()
    return {"append_count": append_count, "ids": sorted(rows["id"].to_pylist())}


print(json.dumps(run_command(*sys.argv[1:])))
