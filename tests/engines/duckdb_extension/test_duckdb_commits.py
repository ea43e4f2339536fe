"""An error means that nothing was committed, and a success that the rows are saved."""

import json
import subprocess
import time
from pathlib import Path

import pytest
from duckdb_process import DUCKDB_BINARY_DIRECTORY, EXTENSION_PATH, SqlError
from harness import REPOSITORY_ROOT, create_environment


@pytest.fixture
def process(attach):
    process = attach()
    process.run_sql("CREATE TABLE t (id INT NOT NULL)")
    return process


def create_scenario_command(store, name, *arguments, options=()):
    """Returns the command and its environment."""
    option_sql = ", ".join(("TYPE deed", *options))
    command = [DUCKDB_BINARY_DIRECTORY / "python", Path(__file__).with_name("native_client.py")]
    command += [name, f"ATTACH '{store.env['DEED_POOL']}' AS db ({option_sql})", *arguments]
    variables = {
        "DEED_DUCKDB_EXTENSION": str(EXTENSION_PATH),
        "PYTHONPATH": str(REPOSITORY_ROOT / "scripts"),
    }
    return command, create_environment({**store.env, **variables})


def run_scenario(store, name, *arguments):
    command, environment = create_scenario_command(store, name, *arguments)
    return json.loads(subprocess.check_output(command, env=environment, timeout=300))


@pytest.mark.parametrize("table", ["t", "db.t"])
def test_conflict_keeps_the_temporary_tables(process, attach, table):
    process.run_sql("CREATE TEMP TABLE staging AS SELECT 1 AS id")
    move_sql = f"BEGIN; INSERT INTO {table} (id) FROM staging; DELETE FROM staging"
    process.run_sql(move_sql)
    attach().run_sql("ALTER TABLE t ADD other INT")
    with pytest.raises(SqlError, match="deed_conflict"):
        process.run_sql("COMMIT")
    assert process.run_sql(f"{move_sql}; COMMIT; SELECT id FROM t UNION ALL FROM staging") == [[1]]


@pytest.mark.parametrize(
    ("staging_sql", "expected_error"),
    [
        ("DELETE FROM staging; ALTER TABLE staging ADD other INT", "Nothing was committed"),
        ("UPDATE staging SET id = 2; ALTER TABLE staging ALTER id TYPE TEXT", "Nothing was"),
        ("INSERT INTO staging VALUES (2), (2); CREATE UNIQUE INDEX i ON staging (id)", "unique"),
        ("INSERT INTO staging VALUES (1); ALTER TABLE staging ADD PRIMARY KEY (id)", "unique"),
    ],
)
def test_failed_commit_of_temporary_tables_keeps_the_pool(process, staging_sql, expected_error):
    process.run_sql("CREATE TEMP TABLE staging AS SELECT 1 AS id")
    process.run_sql(f"BEGIN; INSERT INTO t FROM staging; {staging_sql}")
    with pytest.raises(SqlError, match=expected_error):
        process.run_sql("COMMIT")
    assert [process.run_sql(f"FROM {table}") for table in ("t", "staging")] == [[], [[1]]]


@pytest.mark.parametrize("pragma", ["enable_optimizer", "disable_optimizer"])
def test_error_of_temporary_tables_states_the_commit_of_the_pool(process, pragma):
    process.run_sql(f"PRAGMA {pragma}; CREATE TEMP TABLE staging (text VARCHAR)")
    process.run_sql("CREATE INDEX numbers ON staging ((text::INT))")
    process.run_sql("BEGIN; INSERT INTO t VALUES (1); INSERT INTO staging VALUES ('x')")
    with pytest.raises(SqlError, match="deed_committed.*Could not convert"):
        process.run_sql("COMMIT")
    assert [process.run_sql(f"FROM {table}") for table in ("t", "staging")] == [[[1]], []]
    with pytest.raises(SqlError, match="^Constraint Error"):
        process.run_sql("INSERT INTO t VALUES (2); INSERT INTO t VALUES (NULL)")


def test_repetition_after_a_conflict_keeps_the_strings_of_temporary_tables(process, attach):
    process.run_sql("CREATE TEMP TABLE staging AS SELECT 'a' AS name")
    transaction_sql = """BEGIN; CREATE TEMP TABLE other (id INT PRIMARY KEY);
        INSERT INTO staging VALUES ('b'), ('c'); INSERT INTO t (id) VALUES (1)"""
    process.run_sql(transaction_sql)
    attach().run_sql("ALTER TABLE t ADD other INT")
    with pytest.raises(SqlError, match="deed_conflict"):
        process.run_sql("COMMIT")
    assert process.run_sql(f"{transaction_sql}; COMMIT; FROM staging") == [["a"], ["b"], ["c"]]


def test_conflict_rolls_back_the_rows_and_indexes_of_temporary_tables(process, attach):
    process.run_sql("CREATE TEMP TABLE staging (id INT PRIMARY KEY)")
    transaction_sql = """BEGIN; ALTER TABLE staging ADD other INT; INSERT INTO t (id) VALUES (1);
        INSERT INTO staging (id) FROM range(3000); UPDATE staging SET other = 1"""
    process.run_sql(transaction_sql)
    attach().run_sql("ALTER TABLE t ADD other INT")
    with pytest.raises(SqlError, match="deed_conflict"):
        process.run_sql("COMMIT")
    assert process.run_sql("FROM staging") == []
    process.run_sql(f"{transaction_sql}; COMMIT")
    assert process.run_sql("SELECT sum(other) FROM staging UNION ALL SELECT id FROM t") == [
        [3000],
        [1],
    ]


@pytest.mark.parametrize("pragma", ["enable_optimizer", "disable_optimizer"])
def test_commit_of_a_failed_transaction_fails(process, pragma):
    process.run_sql(f"PRAGMA {pragma}; BEGIN; INSERT INTO t VALUES (0); ROLLBACK")
    with pytest.raises(SqlError, match="NOT NULL"):
        process.run_sql("BEGIN; INSERT INTO t VALUES (1); INSERT INTO t VALUES (NULL)")
    with pytest.raises(SqlError, match="Nothing was committed"):
        process.run_sql("COMMIT; SELECT 1")
    assert process.run_sql("FROM t") == []


@pytest.mark.parametrize("pragma", ["enable_optimizer", "disable_optimizer"])
def test_commit_fails_after_an_error_before_the_first_write(process, pragma):
    with pytest.raises(SqlError, match="Conversion"):
        process.run_sql(f"PRAGMA {pragma}; BEGIN; INSERT INTO t VALUES ('text')")
    with pytest.raises(SqlError, match="Nothing was committed"):
        process.run_sql("COMMIT")
    assert process.run_sql("BEGIN; FROM t; COMMIT; FROM t") == []


def test_statement_whose_profile_cannot_be_written_commits_nothing(process, attach, tmp_path):
    profile_path = tmp_path / "profiles/profile.json"
    profile_path.parent.mkdir()
    process.run_sql(f"SET enable_profiling = 'json'; SET profiling_output = '{profile_path}'")
    process.run_sql("INSERT INTO t VALUES (1)")
    assert json.loads(profile_path.read_text())["query_name"] == "INSERT INTO t VALUES (1)"
    profile_path.parent.rename(tmp_path / "other")
    with pytest.raises(SqlError, match="No such file or directory"):
        process.run_sql("INSERT INTO t VALUES (2)")
    assert attach().run_sql("FROM t") == [[1]]


def test_interrupted_commit_reports_its_outcome(store, process):
    committed_ids = run_scenario(store, "interrupt_commits")
    assert process.run_sql("FROM t ORDER BY id") == [[row_id] for row_id in committed_ids]


@pytest.mark.parametrize("sql", ["PRAGMA disable_optimizer", "SET disabled_optimizers='extension'"])
def test_interrupted_commit_reports_its_outcome_without_the_optimizer(store, process, sql):
    committed_ids = run_scenario(store, "interrupt_commits", sql)
    assert process.run_sql("FROM t ORDER BY id") == [[row_id] for row_id in committed_ids]


def test_adbc_ingest_succeeds_only_if_it_commits(store, process):
    autocommit_error, valid_row_error, null_row_error = run_scenario(store, "ingest_with_adbc")
    assert autocommit_error is not None
    assert valid_row_error is None
    assert "Nothing was committed" in null_row_error
    assert process.run_sql("FROM t") == [[2]]


def test_adbc_connection_stays_in_a_transaction_after_a_failed_commit(store, process):
    conflict, second_commit, insert, *repetition = run_scenario(store, "repeat_adbc_transaction")
    assert "deed_conflict" in conflict
    assert "Nothing was committed" in second_commit
    assert "please ROLLBACK" in insert
    assert repetition == [None] * 3
    assert process.run_sql("FROM t") == [[12]]


@pytest.mark.usefixtures("process")
def test_repeated_adbc_commit_stays_unresolved(store):
    command, environment = create_scenario_command(
        store, "repeat_unresolved_adbc_commit", options=["TIMEOUT '10s'"]
    )
    with subprocess.Popen(
        command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as client:
        for prompt, faults in (("inserted\n", {"error_before_apply": 1}), ("committed\n", {})):
            assert client.stdout.readline() == prompt
            store.set_faults(**faults)
            print(file=client.stdin, flush=True)
        *commit_errors, later_error = json.loads(client.stdout.readline())
    assert ["deed_unresolved" in error for error in commit_errors] == [True] * 3, commit_errors
    assert not any("Nothing was committed" in error for error in commit_errors)
    assert "Nothing was committed" in later_error


@pytest.mark.parametrize("begin_sql", ["BEGIN", "START TRANSACTION"])
def test_transaction_is_repeated_without_a_rollback(attach, process, begin_sql):
    other = attach()
    process.run_sql("INSERT INTO t VALUES (1)")
    process.run_sql(begin_sql)
    process.run_sql("UPDATE t SET id = id + 10")
    other.run_sql("UPDATE t SET id = 2")
    with pytest.raises(SqlError, match="deed_conflict"):
        process.run_sql("COMMIT")
    for sql in (begin_sql, "UPDATE t SET id = id + 10", "COMMIT", "INSERT INTO t VALUES (13)"):
        process.run_sql(sql)
    assert other.run_sql("FROM t ORDER BY id") == [[12], [13]]


@pytest.mark.parametrize(
    "sql",
    ["PRAGMA enable_optimizer", "PRAGMA disable_optimizer", "SET disabled_optimizers='extension'"],
)
def test_update_of_a_relation_needs_a_transaction(store, process, sql):
    errors = run_scenario(store, "update_relation", sql)
    assert ["outside BEGIN and COMMIT" in error for error in errors] == [True, True]
    assert process.run_sql("FROM t") == [[1211]]


@pytest.mark.parametrize("pragma", ["enable_optimizer", "disable_optimizer"])
def test_relation_raises_the_error_of_its_commit(store, process, pragma):
    # Only the commits find that t lacks its identity part, and that u has other properties.
    store.run_deed("drop", "main.t")
    store.run_deed("set-properties", "main.u", "--attribute", "program=other")
    insert_error, create_error, *errors = run_scenario(store, "write_relations", f"PRAGMA {pragma}")
    assert "Failed to commit: deed_precondition_failed" in str(insert_error)
    assert "Failed to commit: deed_conflict" in str(create_error)
    assert errors == [None, None]
    assert process.run_sql("FROM v") == [[1], [1]]


def test_statements_of_a_pivot_commit(process):
    process.run_sql("CREATE TABLE u AS PIVOT (SELECT 'a' AS name, 2 AS n) ON name USING max(n)")
    assert process.run_sql("SELECT a FROM u") == [[2]]


def run_shell(store, *commands):
    setup_sql = f"""SET autoinstall_known_extensions = false; LOAD '{EXTENSION_PATH}';
        ATTACH '{store.env["DEED_POOL"]}' AS db (TYPE deed); USE db"""
    arguments = [text for command in (setup_sql, *commands) for text in ("-c", command)]
    return subprocess.run(
        [DUCKDB_BINARY_DIRECTORY / "duckdb", "-unsigned", "-bail", *arguments],
        env=create_environment(store.env),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=300,
        check=False,
    )


@pytest.mark.parametrize("column_type", ["INT", "JSON", "ENUM('1')", "STRUCT(a INT)[]"])
def test_import_of_the_shell_needs_a_transaction(store, attach, tmp_path, column_type):
    process = attach()
    process.run_sql(f"CREATE TABLE t (value {column_type})")
    (tmp_path / "rows.csv").write_text("[]\n" if column_type.endswith("[]") else "1\n")
    import_command = f".import --csv {tmp_path / 'rows.csv'} t"
    refusal = run_shell(store, import_command)
    assert refusal.returncode == 1
    assert ".import outside BEGIN and COMMIT" in refusal.stderr
    result = run_shell(store, "BEGIN", import_command, "COMMIT", "INSERT INTO t FROM t")
    assert result.returncode == 0, result.stderr
    assert process.run_sql("SELECT count(*) FROM t") == [[2]]


@pytest.mark.parametrize("table", ["users", "Users2"])
def test_refused_import_of_the_shell_creates_no_table(store, attach, tmp_path, table):
    (tmp_path / "rows.csv").write_text("id,name\n1,alice\n")
    import_command = f".import --csv {tmp_path / 'rows.csv'} {table}"
    refusal = run_shell(store, import_command)
    assert refusal.returncode == 1
    assert ".import outside BEGIN and COMMIT" in refusal.stderr
    typed_sql = 'CREATE TABLE other(\n  "id" TEXT\n)'
    result = run_shell(store, "BEGIN", import_command, "COMMIT", typed_sql)
    assert result.returncode == 0, result.stderr
    assert attach().run_sql(f"FROM {table}") == [["1", "alice"]]


@pytest.mark.parametrize("function", ["pragma_table_info", "pragma_show"])
def test_prepared_statement_reads_the_current_columns(process, function):
    process.run_sql(f"PREPARE query AS SELECT (SELECT count(*) FROM {function}('t'))")
    assert process.run_sql("EXECUTE query") == [[1]]
    assert process.run_sql("ALTER TABLE t ADD other INT; EXECUTE query") == [[2]]


@pytest.mark.usefixtures("process")
def test_statement_that_a_client_has_prepared_reads_the_columns(store):
    assert run_scenario(store, "count_columns_with_executemany") == [[1]]


def test_appender_commits_nothing_after_its_transaction(store, process):
    assert "outside BEGIN and COMMIT" in run_scenario(store, "destroy_appender_after_rollback")
    assert process.run_sql("FROM t") == []


@pytest.mark.parametrize("sql", ["SELECT 1", "ALTER TABLE t RENAME TO other", "USE memory"])
def test_commit_fails_if_an_appender_does_not_find_its_table(store, process, sql):
    is_committed = run_scenario(store, "commit_appended_row", sql) == 0
    assert is_committed == (sql == "SELECT 1")
    assert process.run_sql("FROM t") == ([[1]] if is_committed else [])


@pytest.mark.parametrize(
    "query", ["FROM range(10000000)", "FROM range(10000000) ANTI JOIN t ON id = range"]
)
def test_appender_beside_an_unread_result_needs_a_transaction(store, process, query):
    error = run_scenario(store, "create_appender_beside_stream", query)
    assert "outside BEGIN and COMMIT" in str(error)
    assert run_scenario(store, "create_appender_beside_stream", f"BEGIN; {query}") is None
    assert process.run_sql("FROM t") == [[1]]


def test_appended_text_must_be_utf8(store, attach):
    attach().run_sql("CREATE TABLE t (text VARCHAR)")
    assert "not UTF-8" in run_scenario(store, "append_invalid_utf8")


@pytest.mark.usefixtures("process")
def test_relations_and_prepared_statements_are_no_appenders(store):
    assert run_scenario(store, "use_relations") == [[[2], [3], [4]], None]


@pytest.mark.usefixtures("process")
def test_drop_table_fails_in_a_forked_process(store):
    assert run_scenario(store, "drop_table_after_fork") == 1


def test_commit_takes_one_timeout_with_many_paused_tables(store, attach):
    process = attach("TIMEOUT '5s'")
    process.run_sql("".join(f"CREATE TABLE t{index} AS SELECT 1 id;" for index in range(8)))
    process.run_sql("BEGIN;" + "".join(f"UPDATE t{index} SET id = 2;" for index in range(8)))
    store.set_faults(error_before_apply=1)
    start_time = time.monotonic()
    with pytest.raises(SqlError, match="deed_unresolved"):
        process.run_sql("COMMIT")
    duration_s = time.monotonic() - start_time
    store.set_faults()
    assert duration_s < 20  # A timeout for each table would give 45 s.


def test_transaction_commits_many_small_inserts(attach):
    process = attach()
    process.run_sql("CREATE TABLE t (digest VARCHAR); BEGIN")
    for first_id in range(0, 5_000_000, 25_000):
        ids = f"range({first_id}, {first_id + 25_000})"
        process.run_sql(f"INSERT INTO t SELECT md5(range::VARCHAR) FROM {ids}")
    assert process.run_sql("COMMIT; SELECT count(DISTINCT digest) FROM t") == [[5_000_000]]
