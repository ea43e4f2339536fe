"""A transaction reads one instant, and replaces no row that it has not seen."""

import contextlib
import json
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from duckdb_process import DuckdbProcess, SqlError
from harness import wait_until
from pool_objects import PoolObjects

MOVE_SQL = "BEGIN; DELETE FROM {}; INSERT INTO {} VALUES (1); COMMIT"
TOTAL_QUERY = "SELECT (SELECT count(*) FROM t) + (SELECT count(*) FROM u)"
TABLES_SQL = "CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE u (id INT)"


def create_many_tables(process):
    """A transaction then observes only the tables that it uses."""
    process.run_sql("".join(f"CREATE TABLE other{index} (id INT);" for index in range(64)))


def get_log_id(key):
    return key.split("/")[1]


def restore_dropped_table(store, *arguments):
    (drop,) = json.loads(store.run_deed("view", "ls", "main.t", "--json").stdout)["drops"]
    store.run_deed("restore", "main.t", "--before", drop["operation_id"], *arguments)


@pytest.mark.parametrize("options", [(), ("READ_ONLY",)])
def test_later_statements_read_the_instant_of_the_first(attach, options):
    writer = attach()
    writer.run_sql(TABLES_SQL)
    reader = attach(*options)
    reader.run_sql("BEGIN; FROM t")
    writer.run_sql(MOVE_SQL.format("t", "u"))
    writer.run_sql("ALTER TABLE u RENAME id TO other; CREATE TABLE v (id INT)")
    assert reader.run_sql("SELECT count(id) FROM u") == [[0]]
    assert reader.run_sql("SHOW TABLES") == [["t"], ["u"]]
    assert reader.run_sql("COMMIT; SELECT other FROM u") == [[1]]


@pytest.mark.parametrize("options", [(), ("READ_ONLY",)])
def test_statement_sees_whole_transactions(attach, options):
    writer = attach()
    writer.run_sql(TABLES_SQL)
    reader = attach("TIMEOUT '300s'", *options)
    moves = f"{MOVE_SQL.format('t', 'u')}; {MOVE_SQL.format('u', 't')};" * 100
    with ThreadPoolExecutor() as executor:
        future = executor.submit(writer.run_sql, moves)
        while not future.done():
            assert reader.run_sql(TOTAL_QUERY) == [[1]]
        future.result()


@pytest.mark.parametrize("options", [(), ("READ_ONLY",)])
def test_listing_has_a_table_that_is_renamed_back_and_forth(attach, options):
    writer = attach()
    writer.run_sql("CREATE TABLE t (id INT)")
    reader = attach("TIMEOUT '300s'", *options)
    renames = "ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t;" * 300
    with ThreadPoolExecutor() as executor:
        future = executor.submit(writer.run_sql, renames)
        while not future.done():
            assert reader.run_sql("SHOW TABLES") in ([["t"]], [["u"]])
        future.result()


def test_tables_are_listed_beside_a_busy_namespace_without_a_table(start_cluster):
    cluster = start_cluster(1, "--in-memory", "--latency", "s3")
    is_finished = threading.Event()

    def publish_until_finished():
        while not is_finished.is_set():
            cluster.nodes[0].publish("main.logs", f"data/{uuid.uuid4()}", {"f": b"1"}).expect(200)

    with (
        contextlib.closing(DuckdbProcess(cluster.env)) as process,
        ThreadPoolExecutor() as executor,
    ):
        process.attach_pool()
        process.run_sql("USE db; CREATE TABLE t (id INT)")
        futures = [executor.submit(publish_until_finished) for _ in range(4)]
        try:
            wait_until(lambda: cluster.nodes[0].list_names("main.logs"))
            assert [process.run_sql("SHOW TABLES") for _ in range(3)] == [[["t"]]] * 3
        finally:
            is_finished.set()
        for future in futures:
            future.result()


def test_statement_sees_a_table_that_is_created_and_dropped(attach):
    """While the pool has no table u, that name selects an empty table in memory."""
    writer = attach()
    writer.run_sql("CREATE TABLE t AS SELECT 1 AS id")
    reader = attach("TIMEOUT '300s'", "READ_ONLY")
    reader.run_sql("CREATE TABLE memory.u (id INT); SET search_path = 'db.main,memory.main'")
    moves = """BEGIN; CREATE TABLE u AS FROM t; DELETE FROM t; COMMIT;
        BEGIN; INSERT INTO t FROM u; DROP TABLE u; COMMIT;"""
    with ThreadPoolExecutor() as executor:
        future = executor.submit(writer.run_sql, moves * 150)
        while not future.done():
            try:
                assert reader.run_sql(TOTAL_QUERY) == [[1]]
            except SqlError as error:
                if "deed_conflict" not in str(error):
                    raise
        future.result()
    assert reader.run_sql(TOTAL_QUERY) == [[1]]


@pytest.mark.parametrize("options", [(), ("READ_ONLY",)])
@pytest.mark.parametrize("directory_depth", [0, 6])
def test_table_is_joined_with_a_file(attach, tmp_path, options, directory_depth):
    """DuckDB looks up the path as a table first. The longer one is no valid namespace name."""
    attach().run_sql(TABLES_SQL)
    path = tmp_path.joinpath(*["d" * 200] * directory_depth, "ids.csv")
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("id\n1\n2\n")
    query = f"SELECT id FROM '{path}' JOIN t USING (id)"
    reader = attach(*options)
    assert [reader.run_sql(sql) for sql in (query, f"BEGIN; {query}")] == [[[1]], [[1]]]


def test_busy_tables_are_read_at_one_instant(start_cluster):
    """Each writer adds a row to t and then one to u, or both in one transaction."""
    cluster = start_cluster(1, "--in-memory", "--latency", "s3")
    is_finished = threading.Event()

    def insert_until_finished(process, writer_id):
        sql = f"INSERT INTO t VALUES ({writer_id}); INSERT INTO u VALUES ({writer_id})"
        while not is_finished.is_set():
            process.run_sql(f"BEGIN; {sql}; COMMIT" if writer_id == 0 else sql)

    with contextlib.ExitStack() as cleanup, ThreadPoolExecutor(8) as executor:
        reader, *writers = (
            cleanup.enter_context(contextlib.closing(DuckdbProcess(cluster.env))) for _ in range(9)
        )
        for process in (reader, *writers):
            process.attach_pool("TIMEOUT '120s'")
            process.run_sql("USE db")
        reader.run_sql("CREATE TABLE t (id INT); CREATE TABLE u (id INT)")
        futures = list(map(executor.submit, [insert_until_finished] * 8, writers, range(8)))
        try:
            for index in range(8):
                reader.run_sql(
                    f"CREATE TABLE copy{index} AS SELECT id, sum(sign) AS difference FROM "
                    "(SELECT id, 1 AS sign FROM t UNION ALL SELECT id, -1 FROM u) GROUP BY id"
                )
                for writer_id, difference in reader.run_sql(f"FROM copy{index}"):
                    assert 0 <= difference <= min(writer_id, 1)
        finally:
            is_finished.set()
        for future in futures:
            future.result()


def test_unobserved_table_causes_one_conflict(attach):
    writer, reader = attach(), attach()
    writer.run_sql(TABLES_SQL)
    create_many_tables(writer)
    reader.run_sql("BEGIN; FROM t")
    writer.run_sql(MOVE_SQL.format("t", "u"))
    with pytest.raises(SqlError, match="deed_conflict"):
        reader.run_sql("FROM u")
    assert reader.run_sql("ROLLBACK; BEGIN; FROM t") == []
    writer.run_sql(MOVE_SQL.format("u", "t"))
    assert reader.run_sql("FROM u") == [[1]]


@pytest.mark.parametrize("options", [(), ("READ_ONLY",)])
def test_merge_causes_no_conflict_of_a_reader(attach, options):
    writer = attach("BACKGROUND_MERGES false")
    writer.run_sql(TABLES_SQL + "; INSERT INTO t VALUES (1)" * 9)
    create_many_tables(writer)
    reader = attach(*options)
    reader.run_sql("BEGIN; FROM t")
    writer.run_sql("CHECKPOINT db; INSERT INTO u VALUES (1)")
    assert reader.run_sql(TOTAL_QUERY) == [[11]]


def test_decided_transaction_without_a_resolution_causes_a_conflict(store, attach):
    """The feed of u lacks the transaction, while the listings of t and u include it."""
    objects = PoolObjects(store)
    coordinator = attach("BACKGROUND_MERGES false", "TIMEOUT '120s'")
    coordinator.run_sql("CREATE TABLE t (id INT)")
    create_many_tables(coordinator)
    coordinator_log_ids = {get_log_id(key) for key in objects.list_keys("logs/")}
    participant = attach("BACKGROUND_MERGES false")
    participant.run_sql("CREATE TABLE u (id INT)")
    reader, observer = attach("READ_ONLY"), attach("READ_ONLY")
    assert reader.run_sql("BEGIN; FROM u") == []
    coordinator.run_sql("BEGIN; INSERT INTO t VALUES (1); INSERT INTO u VALUES (1)")

    def block_log_writes(log_ids):
        store.set_fault_rules(
            {"key_prefix": f"{objects.prefix}/logs/{log_id}/", "methods": ["PUT"], "throttle": 1}
            for log_id in log_ids
        )

    def find_logs_with_intent():
        """Only the intent names a data part in the participant's log."""
        return {
            get_log_id(key)
            for key in objects.list_keys("logs/")
            if get_log_id(key) not in coordinator_log_ids
            and b"data/" in objects.read_if_present(key)
        }

    block_log_writes(coordinator_log_ids)
    with ThreadPoolExecutor() as executor:
        commit = executor.submit(coordinator.run_sql, "COMMIT")
        try:
            block_log_writes(wait_until(find_logs_with_intent))
            wait_until(lambda: observer.run_sql("FROM t"))
            with pytest.raises(SqlError, match='deed_conflict.*the rows of "main.u"'):
                reader.run_sql("FROM t")
            assert reader.run_sql(f"ROLLBACK; {TOTAL_QUERY}") == [[2]]
        finally:
            store.set_faults()
        commit.result()


def test_rows_are_not_read_with_an_older_definition(attach):
    writer, reader = attach(), attach()
    writer.run_sql("CREATE TABLE t AS SELECT 1 AS euros")
    reader.run_sql("BEGIN; DESCRIBE t")
    writer.run_sql("BEGIN; ALTER TABLE t RENAME euros TO cents; UPDATE t SET cents = 100; COMMIT")
    with pytest.raises(SqlError, match="deed_conflict"):
        reader.run_sql("FROM t")


@pytest.mark.parametrize(
    "change_sql",
    ["INSERT INTO t VALUES (3)", "UPDATE t SET id = 3 WHERE id = 2", "DELETE FROM t WHERE id = 2"],
)
@pytest.mark.parametrize(
    "migration_sql",
    [
        "UPDATE t SET id = 100 WHERE id = 1; ALTER TABLE t RENAME id TO other",
        "ALTER TABLE t ADD other INT; SELECT sum(id) FROM t",
    ],
)
def test_alter_beside_a_read_conflicts_with_other_changes(attach, migration_sql, change_sql):
    migrator, writer = attach(), attach()
    migrator.run_sql(f"{TABLES_SQL}; INSERT INTO t VALUES (2); BEGIN; {migration_sql}")
    expected_rows = writer.run_sql(f"{change_sql}; FROM t ORDER BY id")
    with pytest.raises(SqlError, match="deed_conflict"):
        migrator.run_sql("COMMIT")
    assert migrator.run_sql("FROM t ORDER BY id") == expected_rows
    migrator.run_sql(f"BEGIN; {migration_sql}; COMMIT")
    assert len(writer.run_sql("FROM t")) == len(expected_rows)


def test_alter_beside_a_read_keeps_the_parts_and_follows_a_merge(store, attach):
    migrator, writer, reader = (attach("BACKGROUND_MERGES false") for _ in range(3))
    writer.run_sql(TABLES_SQL + "; INSERT INTO t VALUES (1)" * 9)
    migrator.run_sql("BEGIN; FROM t")
    writer.run_sql("CHECKPOINT db")
    reader.run_sql("BEGIN; FROM u")
    migrator.run_sql("ALTER TABLE t ADD other INT DEFAULT 2; INSERT INTO t VALUES (1, 3); COMMIT")
    assert reader.run_sql("SELECT sum(id) FROM t") == [[10]]
    assert attach("READ_ONLY").run_sql("SELECT sum(id), sum(other) FROM t") == [[11, 23]]
    store.run_deed("fsck")


def test_alter_without_a_read_accepts_an_earlier_insert(attach):
    migrator, writer = attach(), attach()
    migrator.run_sql(f"{TABLES_SQL}; BEGIN; ALTER TABLE t ADD other INT DEFAULT 2")
    writer.run_sql("INSERT INTO t VALUES (3)")
    assert migrator.run_sql("COMMIT; FROM t ORDER BY id") == [[1, 2], [3, 2]]


@pytest.mark.parametrize(
    "change_sql", ["INSERT INTO t VALUES (2)", "UPDATE t SET id = 2", "DELETE FROM t"]
)
@pytest.mark.parametrize(
    "replace_sql", ["CREATE OR REPLACE TABLE t AS FROM t", "INSERT INTO u FROM t; DROP TABLE t"]
)
def test_drop_after_a_read_conflicts_with_other_changes(attach, replace_sql, change_sql):
    migrator, writer = attach(), attach()
    migrator.run_sql(f"{TABLES_SQL}; BEGIN; {replace_sql}")
    expected_rows = writer.run_sql(f"{change_sql}; FROM t ORDER BY id")
    with pytest.raises(SqlError, match="deed_conflict"):
        migrator.run_sql("COMMIT")
    assert migrator.run_sql("FROM t ORDER BY id") == expected_rows


def test_replacement_follows_a_merge_and_can_be_undone(store, attach):
    migrator, merger = attach("BACKGROUND_MERGES false"), attach()
    migrator.run_sql(TABLES_SQL + "; INSERT INTO t VALUES (1)" * 9 + "; BEGIN; FROM t")
    merger.run_sql("CHECKPOINT db")
    migrator.run_sql("CREATE OR REPLACE TABLE t AS SELECT sum(id) FROM t; COMMIT")
    assert merger.run_sql("FROM t") == [[10]]
    restore_dropped_table(store, "--to", "main.old")
    assert merger.run_sql("FROM old") == [[1]] * 10


def test_undo_beside_a_table_with_the_same_columns_keeps_all_rows(store, attach):
    process = attach()
    process.run_sql(
        "CREATE TABLE t AS SELECT 1 AS id; DROP TABLE t; CREATE TABLE t AS SELECT 2 AS id"
    )
    restore_dropped_table(store, "--to", "main.t", "--keep-existing")
    process.run_sql("ALTER TABLE t RENAME id TO other; ALTER TABLE t ADD weight INT DEFAULT 3")
    assert process.run_sql("FROM t ORDER BY other") == [[1, 3], [2, 3]]


@pytest.mark.parametrize("options", [(), ("--prefix", "data/")])
def test_parts_of_a_table_with_other_columns_are_not_read_or_merged(store, attach, options):
    process = attach("BACKGROUND_MERGES false")
    process.run_sql("CREATE TABLE t AS SELECT 1 AS old; ALTER TABLE t RENAME old TO id")
    process.run_sql("DROP TABLE t; CREATE TABLE t (id INT)" + "; INSERT INTO t VALUES (2)" * 9)
    restore_dropped_table(store, "--to", "main.t", "--keep-existing", *options)
    for sql in ("FROM t", "CHECKPOINT db"):
        with pytest.raises(SqlError, match="of another table"):
            process.run_sql(sql)


@pytest.mark.parametrize("constraints", ["", "DEFAULT 3", "NOT NULL"])
@pytest.mark.parametrize("alter_sql", ["", "ALTER TABLE t ADD other INT"])
def test_parts_of_a_table_with_fewer_columns_are_not_read(store, attach, constraints, alter_sql):
    process = attach()
    process.run_sql("CREATE TABLE t AS SELECT 1 AS id; DROP TABLE t")
    process.run_sql(f"CREATE TABLE t (id INT, weight INT {constraints}); {alter_sql}")
    restore_dropped_table(store, "--to", "main.t", "--keep-existing")
    with pytest.raises(SqlError, match="of another table"):
        process.run_sql("FROM t")


def mix_altered_copies(store, process, source_sql, target_sql):
    """Restores the parts of one copy of t into another copy."""
    process.run_sql("CREATE TABLE t AS SELECT 1 AS id; DROP TABLE t")
    for name in ("source", "target"):
        restore_dropped_table(store, "--to", f"main.{name}")
    process.run_sql(f"{source_sql}; {target_sql}")
    view = json.loads(store.run_deed("view", "open", "main.source", "--json").stdout)
    options = ("--revision", view["revision"], "--keep-existing", "--restart")
    store.run_deed("restore", "main.source", "--to", "main.target", *options)


@pytest.mark.parametrize("column", ["", "other INT", "weight TINYINT"])
def test_parts_of_a_copy_with_other_added_columns_are_not_read_or_merged(store, attach, column):
    process = attach("BACKGROUND_MERGES false")
    source_sql = "ALTER TABLE source ADD weight DOUBLE" + "; INSERT INTO source VALUES (2, 1.5)" * 9
    mix_altered_copies(store, process, source_sql, column and f"ALTER TABLE target ADD {column}")
    for sql in ("FROM target", "UPDATE target SET id = 3", "CHECKPOINT db"):
        with pytest.raises(SqlError, match="of another table"):
            process.run_sql(sql)


def test_parts_of_a_copy_with_the_first_added_columns_are_read(store, attach):
    process = attach()
    source_sql = "ALTER TABLE source ADD a INT; INSERT INTO source VALUES (2, 3)"
    target_sql = "ALTER TABLE target ADD a INT; ALTER TABLE target ADD b INT DEFAULT 4"
    mix_altered_copies(store, process, source_sql, target_sql)
    assert process.run_sql("FROM target ORDER BY id") == [[1, None, 4], [2, 3, 4]]


def test_added_columns_of_each_type_are_read(attach):
    process = attach()
    process.run_sql("CREATE TABLE t (id INT)")
    types = [row[1] for row in process.run_sql("DESCRIBE FROM test_all_types()")]
    # A pool stores no UNION, and the text of a large ENUM exceeds the limit of the properties.
    types = [name for name in types if "UNION" not in name and len(name) < 200]
    types += ["JSON[]", 'STRUCT("array" INT)[]', "STRUCT(metadata BLOB, value BLOB)"]
    for index, name in enumerate(types):
        process.run_sql(f'ALTER TABLE t ADD "Column.{index}" {name}')
    assert process.run_sql("INSERT INTO t (id) VALUES (1); FROM t") == [[1] + [None] * len(types)]


def test_update_conflicts_with_an_added_column_that_a_merge_has_stored(attach):
    updater, migrator = attach("BACKGROUND_MERGES false"), attach("BACKGROUND_MERGES false")
    updater.run_sql(TABLES_SQL + "; INSERT INTO t VALUES (1)" * 9 + "; BEGIN; FROM t")
    migrator.run_sql("ALTER TABLE t ADD other INT; CHECKPOINT db")
    with pytest.raises(SqlError, match="deed_conflict"):
        updater.run_sql("UPDATE t SET id = 2; COMMIT")


def test_table_without_its_identity_part_names_the_cause(store, attach):
    process = attach()
    process.run_sql(TABLES_SQL)
    store.run_deed("drop", "main.t")
    for sql in ("INSERT INTO t VALUES (2)", "FROM t", "ALTER TABLE t ADD other INT"):
        with pytest.raises(SqlError, match="`deed drop` has removed its parts"):
            process.run_sql(sql)
    assert len(process.run_sql("PRAGMA database_size")) == 2
    restore_dropped_table(store, "--to", "main.t")
    assert process.run_sql("FROM t") == [[1]]
