"""Several DuckDB processes on the same tables."""

import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from documents import find_code_block, replace_placeholders
from duckdb_process import DUCKDB_BINARY_DIRECTORY, EXTENSION_PATH, SqlError
from harness import REPOSITORY_ROOT, create_environment, wait_until

PART_COUNT_QUERY = "SELECT count(DISTINCT __deed_part_index) FROM t"


def test_transaction_reads_one_revision_and_commits_two_tables_at_once(attach):
    first, second = attach(), attach()
    first.run_sql("CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE u (id INT)")
    assert first.run_sql("BEGIN; FROM t") == [[1]]
    second.run_sql("UPDATE t SET id = 2")
    assert first.run_sql("INSERT INTO u FROM t; INSERT INTO t VALUES (3); FROM t") == [[1], [3]]
    assert second.run_sql("FROM t UNION ALL FROM u") == [[2]]
    first.run_sql("COMMIT")
    assert attach("READ_ONLY").run_sql("FROM t UNION ALL FROM u ORDER BY id") == [[1], [2], [3]]


@pytest.mark.parametrize(
    ("first_sql", "second_sql"),
    [
        ("UPDATE t SET id = id + 1", "UPDATE t SET id = id + 10"),
        ("DELETE FROM t", "UPDATE t SET id = id + 10"),
        ("INSERT INTO t VALUES (2)", "ALTER TABLE t ADD COLUMN other INT"),
        ("INSERT INTO t VALUES (2)", "CREATE OR REPLACE TABLE t (id INT)"),
        ("INSERT INTO t VALUES (2)", "DROP TABLE t"),
        ("INSERT INTO t VALUES (2)", "ALTER TABLE t RENAME TO v"),
        ("CREATE TABLE v AS SELECT 1", "CREATE TABLE v AS SELECT 2"),
    ],
)
def test_later_of_two_conflicting_transactions_changes_nothing(attach, first_sql, second_sql):
    def read_tables():
        return {name: second.run_sql(f"FROM {name}") for (name,) in second.run_sql("SHOW TABLES")}

    first, second = attach(), attach()
    first.run_sql("CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE u (id INT)")
    first.run_sql(f"BEGIN; INSERT INTO u VALUES (1); {first_sql}")
    second.run_sql(second_sql)
    expected_tables = read_tables()
    with pytest.raises(SqlError, match="deed_conflict"):
        first.run_sql("COMMIT")
    assert read_tables() == expected_tables


def test_table_that_was_replaced_after_its_lookup_is_not_read(attach):
    first, second = attach(), attach()
    first.run_sql("CREATE TABLE t AS SELECT 1 AS id; BEGIN; DESCRIBE t")
    second.run_sql("CREATE OR REPLACE TABLE t AS SELECT 'other' AS name")
    with pytest.raises(SqlError, match="deed_conflict"):
        first.run_sql("FROM t")


def test_rename_keeps_each_concurrent_insert(attach):
    def insert_until_renamed(process, table):
        for count in range(100_000):
            try:
                process.run_sql(f"INSERT INTO {table} VALUES (1)")
            except SqlError as error:
                assert re.search("deed_conflict|does not exist", str(error))
                return count
        raise AssertionError("the rename stopped no insert")

    renamer, *writers = (attach() for _ in range(4))
    renamer.run_sql("CREATE TABLE t0 (id INT)")
    expected_count = 0
    with ThreadPoolExecutor() as executor:
        for index in range(5):
            futures = [
                executor.submit(insert_until_renamed, writer, f"t{index}") for writer in writers
            ]
            query = f"SELECT count(*) > {expected_count + 20} FROM t{index}"
            wait_until(lambda query=query: renamer.run_sql(query)[0][0], "inserts commit")
            renamer.run_sql(f"ALTER TABLE t{index} RENAME TO t{index + 1}")
            expected_count += sum(future.result() for future in futures)
    assert renamer.run_sql("SELECT count(*) FROM t5") == [[expected_count]]


@pytest.mark.parametrize("function", ["deed_wait", "deed_abort"])
def test_unresolved_commit_names_the_call_that_resolves_it(store, attach, function):
    process = attach("TIMEOUT '5s'")
    process.run_sql("CREATE TABLE t (id INT)")
    store.set_faults(error_after_apply=1, read_error=1)
    with pytest.raises(SqlError, match="deed_unavailable"):
        process.run_sql("FROM t")
    store.set_faults()
    other = attach()
    other.run_sql("INSERT INTO t VALUES (1)")
    process.run_sql("BEGIN; INSERT INTO t VALUES (2)")
    store.set_faults(error_after_apply=1, read_error=1)
    with pytest.raises(SqlError, match="deed_unresolved") as error:
        process.run_sql("COMMIT")
    store.set_faults()
    query = (
        f"SELECT outcome FROM {function}" + re.search(r"deed_wait(\(.*?\))", str(error.value))[1]
    )
    wait_until(lambda: other.run_sql(query) != [["unresolved"]], "the outcome is proven")
    expected_sum = {"committed": 3, "refused": 1}[other.run_sql(query)[0][0]]
    assert other.run_sql("SELECT sum(id) FROM t") == [[expected_sum]]


def test_background_merges_keep_the_rows(attach):
    processes = [attach(), attach()]
    processes[0].run_sql("CREATE TABLE t (id INT)")
    for index in range(100):
        processes[index % 2].run_sql(f"INSERT INTO t (id) VALUES ({index})")
        if index == 50:
            processes[0].run_sql("ALTER TABLE t ADD COLUMN weight INT DEFAULT 2")
    wait_until(lambda: processes[0].run_sql(PART_COUNT_QUERY)[0][0] < 8, "the parts are merged")
    for process in processes:
        assert process.run_sql("SELECT count(*), sum(id * weight) FROM t") == [[100, 9900]]
        assert process.run_sql("SELECT merge_error FROM deed_status('db')") == [[None]]


def test_merges_resume_after_the_holder_of_a_pause_is_killed(attach):
    survivor, victim = attach(), attach()
    survivor.run_sql("CREATE TABLE t AS SELECT 1 AS id")
    victim.run_sql("BEGIN; DELETE FROM t")
    survivor.run_sql("INSERT INTO t VALUES (1);" * 9)
    assert survivor.run_sql(PART_COUNT_QUERY) == [[10]]
    victim.child.kill()
    victim.child.wait()
    wait_until(lambda: survivor.run_sql(PART_COUNT_QUERY) == [[1]], "the parts are merged")
    assert survivor.run_sql("SELECT sum(id) FROM t") == [[10]]


def test_filter_reads_only_the_matching_parts(attach):
    process = attach("BACKGROUND_MERGES false")
    process.run_sql("CREATE TABLE t (day DATE, name VARCHAR)")
    for index in range(20):
        process.run_sql(f"INSERT INTO t VALUES (DATE '2024-01-01' + {index}, 'n{index:02}')")
    for condition, expected_count in {
        "day > '2024-01-17'": 3,
        "name = 'n07'": 1,
        "true": 20,
    }.items():
        plan = process.run_sql(f"EXPLAIN ANALYZE FROM t WHERE {condition}")[0][1]
        assert f"Total Files Read: {expected_count} " in plan


def test_create_table_refuses_a_namespace_with_other_parts(store, attach, tmp_path):
    (tmp_path / "part").mkdir()
    (tmp_path / "part/file").write_text("content")
    store.run_deed("publish", "main.t", "other", tmp_path / "part")
    with pytest.raises(SqlError, match="belong to no table"):
        attach().run_sql("CREATE TABLE t (id INT)")


def test_dropped_table_can_be_restored_under_another_name(store, attach):
    process = attach()
    process.run_sql("CREATE TABLE t AS SELECT 1 AS id; DROP TABLE t")
    (drop,) = json.loads(store.run_deed("view", "ls", "main.t", "--json").stdout)["drops"]
    store.run_deed("restore", "main.t", "--before", drop["operation_id"], "--to", "main.old")
    assert process.run_sql("SHOW TABLES") == [["old"]]
    assert process.run_sql("INSERT INTO old VALUES (2); FROM old ORDER BY id") == [[1], [2]]


def test_example_of_the_manual_runs_in_the_duckdb_command(store):
    placeholders = {
        "s3://bucket/pool": store.env["DEED_POOL"],
        "build/release/lib/deed.duckdb_extension": EXTENSION_PATH,
    }
    sql = replace_placeholders(find_code_block("docs/duckdb.md", "sql", "ATTACH"), placeholders)
    command = [DUCKDB_BINARY_DIRECTORY / "duckdb", "-unsigned", "-bail", "-csv", "-c"]
    sql = "SET autoinstall_known_extensions = false; SET autoload_known_extensions = false;" + sql
    output = subprocess.check_output([*command, sql], env=create_environment(store.env), text=True)
    assert output.split() == ["page,visit_count", "/home,2"]


@pytest.mark.parametrize(
    ("options", "expected_part_count"),
    [(["--case=cold-scan", "--part-count=20"], 20), (["--case=analytics", "--size-gb=0.01"], 1)],
)
def test_the_measured_queries_return_the_expected_rows(options, expected_part_count):
    command = [sys.executable, REPOSITORY_ROOT / "scripts/duckdb_workload.py", *options]
    assert json.loads(subprocess.check_output(command))["part_count"] == expected_part_count


def test_no_row_is_lost_or_duplicated_under_faults():
    command = [sys.executable, REPOSITORY_ROOT / "scripts/duckdb_workload.py", "--duration-s=40"]
    command += ["--connection-count=2", "--ambiguous-fraction=0.1", "--change-fraction=0.1"]
    command += ["--attach-option=GC_INTERVAL '1s'", "--attach-option=GC_RETENTION '10s'"]
    report = json.loads(subprocess.check_output(command))
    assert report["verified_row_count"] > 0
    assert all(report[verb]["commit_count"] > 0 for verb in ("insert", "update", "delete"))
