"""Checks `deedstore.arrow` in the Python environment that has pyarrow.

Usage: dataset_checks.py NODE_URL
"""

import decimal
import os
import subprocess
import sys
import unittest

import pyarrow as pa
from deedstore import Client, Clone, Committed, Drop, NotFoundError, UnavailableError
from deedstore.arrow import open_dataset
from pyarrow import compute, parquet

UNFINISHED_SCAN_SCRIPT = """
import sys
from deedstore import Client
from deedstore.arrow import open_dataset
with open_dataset(Client(sys.argv[1]), sys.argv[2]) as dataset:
    batches = dataset.to_batches()
    next(batches)
"""

FORKED_SCAN_SCRIPT = """
import os, signal, sys
from deedstore import Client
from deedstore.arrow import open_dataset
with open_dataset(Client(sys.argv[1]), sys.argv[2]) as dataset:
    assert dataset.to_table(columns=["id", "c0"]).num_rows == 120_000
    if os.fork() == 0:
        signal.alarm(100)
        os._exit(dataset.to_table(columns=["c1"]).num_rows != 120_000)
    assert os.wait()[1] == 0
"""


class CountingClient(Client):
    def __init__(self, url):
        super().__init__(url)
        self.reply_sizes = []
        self.is_failing = False

    def read_ranges(self, reads):
        if self.is_failing:
            raise UnavailableError("unavailable", "injected")
        contents = super().read_ranges(reads)
        self.reply_sizes.append(sum(len(content) for ranges in contents for content in ranges))
        return contents


def create_table(first_id, row_count, column_count):
    columns = {f"c{index}": compute.random(row_count) for index in range(column_count)}
    return pa.table({"id": pa.array(range(first_id, first_id + row_count), pa.int64())} | columns)


class DatasetTest(unittest.TestCase):
    def setUp(self):
        self.client = self.enterContext(CountingClient(sys.argv[1]))
        self.namespace = self.id()

    def publish_files(self, name, files):
        assert isinstance(self.client.publish(self.namespace, name, files), Committed)

    def publish_tables(self, tables, **options):
        """Returns their concatenation."""
        for index, table in enumerate(tables):
            sink = pa.BufferOutputStream()
            parquet.write_table(table, sink, **options)
            self.publish_files(f"{index:04}", {"data.parquet": memoryview(sink.getvalue())})
        return pa.concat_tables(tables)

    def test_scan_reads_only_its_columns_in_few_requests(self):
        tables = [create_table(index * 40_000, 40_000, 8) for index in range(20)]
        expected = self.publish_tables(tables, row_group_size=5000, write_page_index=True)
        with open_dataset(self.client, self.namespace) as dataset:
            assert dataset.to_table(columns=["c3"]).equals(expected.select(["c3"]))
            assert len(self.client.reply_sizes) < 10
            assert sum(self.client.reply_sizes) < expected.nbytes / 4
            assert dataset.to_table().equals(expected)
            row_filter = compute.field("id") == 500_001
            assert dataset.to_table(filter=row_filter).equals(expected.slice(500_001, 1))

    def test_small_and_empty_parts_span_several_groups(self):
        expected = self.publish_tables([create_table(index, index % 3, 1) for index in range(600)])
        with open_dataset(self.client, self.namespace) as dataset:
            assert dataset.to_table().equals(expected)
        with open_dataset(self.client, self.namespace, prefix="000") as dataset:
            assert dataset.count_rows() == 9

    def test_column_chunk_exceeds_a_batch(self):
        expected = self.publish_tables([create_table(0, 1_000_000, 2)])
        with open_dataset(self.client, self.namespace) as dataset:
            assert dataset.to_table().equals(expected)

    def test_footer_exceeds_the_first_read(self):
        expected = self.publish_tables([create_table(0, 2000, 100)], row_group_size=100)
        with open_dataset(self.client, self.namespace) as dataset:
            assert dataset.to_table().equals(expected)

    def test_all_scans_show_one_instant(self):
        expected = self.publish_tables([create_table(0, 50_000, 1)] * 2)
        with open_dataset(self.client, self.namespace, schema=expected.schema) as dataset:
            (view,) = self.client.list_views(self.namespace).views
            assert isinstance(self.client.commit([Drop(self.namespace, permanent=True)]), Committed)
            assert dataset.to_table().equals(expected)
            with open_dataset(self.client, self.namespace, revision=view.revision) as earlier:
                assert earlier.to_table().equals(expected)
        assert not self.client.list_views(self.namespace).views
        self.assertRaisesRegex(ValueError, "after the end", dataset.to_table)
        with open_dataset(self.client, self.namespace) as dataset:
            assert dataset.to_table().num_rows == 0

    def test_unreadable_part_fails_the_scan(self):
        schema = self.publish_tables([create_table(0, 1, 1)]).schema
        self.publish_files("other", {"other": b""})
        self.publish_files("text", {"data.parquet": b"text" * 50_000})
        for name, error_type in (("other", NotFoundError), ("text", pa.ArrowInvalid)):
            with open_dataset(self.client, self.namespace, prefix=name, schema=schema) as dataset:
                self.assertRaisesRegex(error_type, name, dataset.to_table)

    def test_scan_succeeds_after_an_outage(self):
        expected = self.publish_tables([create_table(0, 50_000, 1)])
        with open_dataset(self.client, self.namespace) as dataset:
            self.client.is_failing = True
            self.assertRaisesRegex(Exception, "injected", dataset.to_table)
            self.client.is_failing = False
            assert dataset.to_table().equals(expected)

    def test_forked_process_scans_the_dataset_of_its_parent(self):
        self.publish_tables([create_table(0, 40_000, 2)] * 3)
        command = [sys.executable, "-c", FORKED_SCAN_SCRIPT, sys.argv[1], self.namespace]
        subprocess.run(command, timeout=120, check=True)

    def test_column_between_two_selected_ones_is_not_read(self):
        def create_row_group(blob):
            return pa.table({"a": [1], "blob": pa.array([blob], pa.binary()), "b": [2]})

        blobs = [None, *(os.urandom(1 << 20) for _ in range(10))]
        tables = [create_row_group(blob) for blob in blobs]
        tables[0] = pa.concat_tables([tables[0], tables[1]])
        expected = self.publish_tables(tables, row_group_size=1)
        with open_dataset(self.client, self.namespace) as dataset:
            assert dataset.to_table(columns=["a", "b"]).equals(expected.select(["a", "b"]))
        assert sum(self.client.reply_sizes) < 1 << 20

    def test_large_footers_are_not_read_far_ahead(self):
        sink = pa.BufferOutputStream()
        parquet.write_table(create_table(0, 30, 300), sink, row_group_size=1)
        self.publish_files("0000", {"data.parquet": memoryview(sink.getvalue())})
        clones = [Clone(self.namespace, "0000", f"{index:04}") for index in range(1, 300)]
        assert isinstance(self.client.commit(clones), Committed)
        with open_dataset(self.client, self.namespace) as dataset:
            assert dataset.head(1, columns=["id"]).num_rows == 1
        assert sum(self.client.reply_sizes) < 64 << 20

    def test_column_that_the_first_part_lacks_needs_a_schema(self):
        self.publish_tables([create_table(0, 1, 0)])
        sink = pa.BufferOutputStream()
        parquet.write_table(wider := create_table(1, 1, 1), sink)
        self.publish_files("later", {"data.parquet": memoryview(sink.getvalue())})
        with open_dataset(self.client, self.namespace) as dataset:
            self.assertRaisesRegex(ValueError, "'later' has the column 'c0'", dataset.to_table)
        with open_dataset(self.client, self.namespace, schema=wider.schema) as dataset:
            assert dataset.to_table()["c0"].null_count == 1

    def test_wider_type_than_that_of_the_first_part_needs_a_schema(self):
        pairs = [([{"a": 1}], [{"a": 2, "b": 3}]), (pa.array([1], pa.float32()), [16777217.25])]
        for number, columns in enumerate([*pairs, ([True], [5]), ([1], pa.array([2], pa.int8()))]):
            for index, column in enumerate(columns):
                sink = pa.BufferOutputStream()
                parquet.write_table(pa.table({"c": column}), sink)
                self.publish_files(
                    f"{number}{index}", {"data.parquet": memoryview(sink.getvalue())}
                )
        for prefix in "012":
            with open_dataset(self.client, self.namespace, prefix=prefix) as dataset:
                self.assertRaisesRegex(ValueError, "cannot hold", dataset.to_table)
        with open_dataset(self.client, self.namespace, prefix="3") as dataset:
            assert dataset.to_table().to_pydict() == {"c": [1, 2]}

    def test_decimal_after_a_float_needs_a_schema(self):
        amount = decimal.Decimal("16777217.25")
        wrappers = [lambda value: value, lambda value: [value], lambda value: {"a": [value]}]
        for number, wrap in enumerate(wrappers):
            for index, value in enumerate((1.5, amount)):
                sink = pa.BufferOutputStream()
                parquet.write_table(pa.table({"c": [wrap(value)]}), sink)
                self.publish_files(
                    f"{number}{index}", {"data.parquet": memoryview(sink.getvalue())}
                )
            with open_dataset(self.client, self.namespace, prefix=str(number)) as dataset:
                self.assertRaisesRegex(ValueError, "cannot hold", dataset.to_table)

    def test_name_of_a_part_is_not_a_path(self):
        names = sorted(["~", "~/a", "./~", "file:///a", "mock://a", "/a//b/", "..", "_a", "a%41"])
        for index, name in enumerate(names):
            sink = pa.BufferOutputStream()
            parquet.write_table(create_table(index, 1, 0), sink)
            self.publish_files(name, {"data.parquet": memoryview(sink.getvalue())})
        for name in names:
            with open_dataset(self.client, self.namespace, prefix=name) as dataset:
                assert dataset.to_table()["id"][0].as_py() == names.index(name)

    def test_process_exits_during_a_scan(self):
        self.publish_tables([create_table(0, 40_000, 8)] * 20, row_group_size=5000)
        command = [sys.executable, "-c", UNFINISHED_SCAN_SCRIPT, sys.argv[1], self.namespace]
        for _ in range(3):
            subprocess.run(command, timeout=120, check=True)


unittest.main(argv=sys.argv[:1])
