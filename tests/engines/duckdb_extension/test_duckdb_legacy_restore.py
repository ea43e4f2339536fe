"""Version 0.5 has restored a dropped table into a new one, and stored no digest of the columns."""

import contextlib
import json
import re

import pytest
from duckdb_process import DuckdbProcess, SqlError
from harness import format_path

TYPED_COLUMNS = """1 AS id, 2::HUGEINT AS huge, [1, 2]::INT[2] AS pair, '{}'::JSON AS document,
    {'at': ['2027-01-01'::TIMESTAMP_S]} AS nested, '2027-01-01'::TIMESTAMP_MS AS ms,
    '2027-01-01'::TIMESTAMP_NS AS ns, '2027-01-01'::TIMESTAMPTZ AS tz, 1.5::DECIMAL(30, 2) AS price,
    MAP {'a': 1::UTINYINT} AS counts, 'a'::ENUM('a') AS kind, uuid() AS key, 'a'::BLOB AS bytes,
    '01:02'::TIME AS clock, '2027-01-01'::DATE AS day, 1::FLOAT AS ratio, true AS flag"""


def remove_fields_after_version_0_5(node):
    properties = node.request("GET", format_path("main.t", "properties")).expect(200).json
    definition = json.loads(properties["attributes"]["duckdb_table"])
    del definition["created_column_count"]
    attributes = {"duckdb_table": json.dumps(definition)}
    mutations = [{"type": "set_properties", "attributes": attributes, "overwrite": True}]
    page = node.request("GET", format_path("main.t", "parts"), include_attributes="true")
    for part in page.expect(200).json["parts"]:
        name, attributes = part["name"], part.get("attributes", {})
        if name.startswith("table/"):
            mutations.append({"type": "put", "name": name, "empty": True, "overwrite": True})
        else:
            del attributes["table_id"]
            mutations += [
                {"type": "clone", "name": name, "to_name": f"{name}_", "attributes": attributes},
                {"type": "remove", "name": name, "if_version": part["version"]},
            ]
    node.commit(*(mutation | {"namespace": "main.t"} for mutation in mutations)).expect(200)


def confirm_equal_columns(cluster, process):
    """Runs the command that the refusal names."""
    with pytest.raises(SqlError, match="another table of version 0.5") as refusal:
        process.run_sql("FROM t")
    cluster.run_deed(*re.search("`deed (rm .*)`", str(refusal.value))[1].split())


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, "--in-memory")


@pytest.fixture
def create_restored_table(cluster):
    with contextlib.closing(DuckdbProcess(cluster.env)) as process:

        def create_table(old_sql, new_sql, *restore_options, is_new_table_legacy=True):
            process.attach_pool("BACKGROUND_MERGES false")
            process.run_sql(f"USE db; {old_sql}")
            remove_fields_after_version_0_5(cluster.nodes[0])
            process.run_sql(f"DROP TABLE t; {new_sql}")
            if is_new_table_legacy:
                remove_fields_after_version_0_5(cluster.nodes[0])
            (drop,) = json.loads(cluster.run_deed("view", "ls", "main.t", "--json").stdout)["drops"]
            options = ("--before", drop["operation_id"], "--to", "main.t", "--keep-existing")
            cluster.run_deed("restore", "main.t", *options, *restore_options)
            return process

        yield create_table


@pytest.mark.parametrize(
    "change_sql",
    [
        "ALTER TABLE t ADD b INT; ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a",
        "ALTER TABLE t ADD b INT DEFAULT 2",
    ],
)
def test_table_that_was_altered_before_its_drop_is_refused(create_restored_table, change_sql):
    process = create_restored_table(
        f"CREATE TABLE t AS SELECT 1 AS a; {change_sql}", "CREATE TABLE t (a INT, b INT)"
    )
    for sql in ("FROM t", "FROM t WHERE a = 5", "DELETE FROM t"):
        with pytest.raises(SqlError, match="another table of version 0.5"):
            process.run_sql(sql)


def test_equal_columns_are_read_and_merged(cluster, create_restored_table):
    sql = f"CREATE TABLE t AS SELECT {TYPED_COLUMNS}" + "; INSERT INTO t (id) VALUES (2)" * 4
    process = create_restored_table(sql, sql)
    confirm_equal_columns(cluster, process)
    process.run_sql("ALTER TABLE t ADD weight INT DEFAULT 3; ALTER TABLE t ADD other INT")
    query = "SELECT count(*), count(pair), sum(weight) FROM t WHERE id > 0"
    assert process.run_sql(query) == [[10, 2, 30]]
    assert process.run_sql(f"CHECKPOINT db; {query}") == [[10, 2, 30]]
    assert process.run_sql("SELECT count(DISTINCT __deed_part_index) FROM t") == [[1]]


@pytest.mark.parametrize("is_new_table_legacy", [True, False])
def test_data_parts_without_their_identity_are_checked(create_restored_table, is_new_table_legacy):
    process = create_restored_table(
        "CREATE TABLE t AS SELECT 1 AS id, 2 AS size",
        "CREATE TABLE t (id INT, other INT)",
        *("--prefix", "data/"),
        is_new_table_legacy=is_new_table_legacy,
    )
    with pytest.raises(SqlError, match="of another table"):
        process.run_sql("FROM t")


def test_added_column_whose_default_is_null_is_read(create_restored_table):
    sql = "CREATE TABLE t AS SELECT 1 AS id"
    process = create_restored_table(sql, sql, "--prefix", "data/")
    assert process.run_sql("ALTER TABLE t ADD n INT DEFAULT NULL::INT; FROM t") == [[1, None]] * 2


@pytest.mark.parametrize(
    "columns",
    [
        "id INT",
        "id INT, other INT",
        "id INT, size TINYINT",
        "size INT, id INT",
        "id INT, size INT, other INT NOT NULL",
        "id INT, size INT, other INT DEFAULT 3",
    ],
)
def test_other_columns_are_refused(create_restored_table, columns):
    process = create_restored_table(
        "CREATE TABLE t AS SELECT 1 AS id, 2 AS size", f"CREATE TABLE t ({columns})"
    )
    for sql in ("FROM t", "FROM t WHERE id = 1", "DELETE FROM t"):
        with pytest.raises(SqlError, match="of another table"):
            process.run_sql(sql)


@pytest.mark.parametrize(
    "columns",
    ["id INT", "id INT, size TINYINT", "size INT, id INT", "id INT, size INT, n INT NOT NULL"],
)
def test_files_are_compared_after_a_false_confirmation(cluster, create_restored_table, columns):
    process = create_restored_table(
        "CREATE TABLE t AS SELECT 1 AS id, 2 AS size", f"CREATE TABLE t ({columns})"
    )
    confirm_equal_columns(cluster, process)
    with pytest.raises(SqlError, match="of another table, whose columns may differ"):
        process.run_sql("FROM t")
