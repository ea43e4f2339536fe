"""SQL on a pool gives the same results as on DuckDB's own tables."""

import random

import pytest
from duckdb_process import SqlError

UNSUPPORTED_TYPE_COLUMNS = {"union"}


def compare_results(process, sql):
    """Runs `sql` in DuckDB's own database and in the pool, and returns the common result."""
    results = []
    for database in ("memory", "db"):
        process.run_sql(f"USE {database}")
        results.append(sorted(map(repr, process.run_sql(sql))))
    assert results[1] == results[0], sql
    return results[0]


def test_extreme_values_of_each_type_survive_filters_and_merges(attach):
    process = attach("BACKGROUND_MERGES false")
    for name, *_ in process.run_sql("DESCRIBE FROM test_all_types()"):
        source = f'SELECT "{name}" AS v FROM test_all_types()'
        if name in UNSUPPORTED_TYPE_COLUMNS:
            with pytest.raises(SqlError, match="does not support the type"):
                process.run_sql(f"CREATE TABLE db.refused AS {source}")
            continue
        compare_results(process, f"CREATE OR REPLACE TABLE t AS {source}")
        for offset in range(9):
            compare_results(process, f"INSERT INTO t {source} LIMIT 1 OFFSET {offset % 3}")
        for _ in range(2):
            assert len(compare_results(process, "SELECT v::VARCHAR FROM t")) == 12
            for offset in range(2):
                process.run_sql(f"SET VARIABLE bound = ({source} LIMIT 1 OFFSET {offset})")
                for operator in ("=", "<", "<=", ">", ">=", "<>", "IS DISTINCT FROM"):
                    condition = f"v {operator} getvariable('bound') -- {name}"
                    compare_results(process, f"SELECT count(*) FROM t WHERE {condition}")
            process.run_sql("CHECKPOINT db")


@pytest.mark.parametrize(
    ("column_type", "values"),
    [
        ("DOUBLE", ["'nan'", "'-inf'", "'inf'", "'-0.0'", "0", "1.1", "5e-324"]),
        ("FLOAT", ["'nan'", "1.1", "2.5"]),
        (
            "VARCHAR",
            ["''", "'a'", "'a' || chr(0)", "'abcdefgé'", "'abcdefgh1'", "'abcdefgh2'", r"'\x'"],
        ),
        ("BLOB", [r"'\xFF\xFF'", r"'\x00'", "''", r"'\x80abcdefghi'"]),
        ("INTERVAL", ["'1 microsecond'", "'-3 days'", "'30 days'", "'1 month'"]),
        ("HUGEINT", ["9", "10", "-1", "9007199254740993"]),
        ("TIMESTAMP_S", ["'9999-12-31'", "'0001-01-01'", "'1969-12-31 23:59:59'"]),
        ("TIMESTAMP_MS", ["'infinity'", "'-infinity'", "'1969-12-31 23:59:59.999'"]),
        ("TIMESTAMP_NS", ["'infinity'", "'-infinity'", "'1969-12-31 23:59:59.999999999'"]),
        ("TIMESTAMPTZ", ["'infinity'", "'2024-03-31 02:30:00+02'", "'0100-01-01'"]),
        ("JSON", ["'[1]'", "'null'"]),
    ],
)
def test_pruning_keeps_each_matching_row(attach, column_type, values):
    process = attach("BACKGROUND_MERGES false")
    process.run_sql("SET TimeZone = 'Asia/Kolkata'")
    literals = [f"({value})::{column_type}" for value in values]
    compare_results(process, f"CREATE TABLE t (v {column_type})")
    for index, literal in enumerate(literals):
        compare_results(process, f"INSERT INTO t VALUES ({literal})")
        compare_results(
            process, f"INSERT INTO t VALUES ({literal}), ({literals[index - 1]}), (NULL)"
        )
    conditions = ["v IS NULL", "v IS NOT NULL", f"v IN ({literals[0]}, {literals[-1]})"]
    conditions += [
        f"v {op} {literal}" for op in ("=", "<", "<=", ">", ">=", "<>") for literal in literals
    ]
    for condition in conditions:
        compare_results(process, f"SELECT v::VARCHAR FROM t WHERE {condition}")


@pytest.mark.parametrize("column_type", ["FLOAT", "DOUBLE"])
def test_negative_zero_equals_zero(attach, column_type):
    process = attach()
    compare_results(process, f"CREATE TABLE t AS SELECT '-0.0'::{column_type} v FROM range(100)")
    assert compare_results(process, "SELECT count(*) FROM t WHERE v = 0") == ["[100]"]


STATEMENTS = """
CREATE TABLE t (id INT NOT NULL, label VARCHAR DEFAULT 'it''s', pair STRUCT(a INT, b HUGEINT))
CREATE TABLE IF NOT EXISTS t (other INT)
SELECT count(*), min(id) FROM t
INSERT INTO t SELECT range, 'n' || range % 7, {a: range % 5, b: range} FROM range(300000)
INSERT INTO T (id) VALUES (-1), (-2)
INSERT INTO t BY NAME SELECT 'x' AS label, -3 AS id
INSERT INTO t FROM t WHERE id < 0
SELECT pair.a, sum(pair.b) FROM t WHERE pair.a > 2 AND pair.b < 1000 GROUP BY ALL
FROM t ORDER BY id DESC LIMIT 3
WITH c AS NOT MATERIALIZED (FROM t WHERE id < 9) SELECT count(*) FROM c, c AS d WHERE c.id < d.id
CREATE TABLE u AS SELECT range % 10 AS id FROM range(30)
UPDATE t SET label = 'joined' FROM u WHERE t.id = u.id; FROM t WHERE id < 20
DELETE FROM t USING u WHERE t.id = u.id + 5; FROM t WHERE id < 20
UPDATE t SET label = DEFAULT WHERE id IN (SELECT id + 100 FROM u)
UPDATE u SET id = id + 1
ALTER TABLE t ADD COLUMN price DECIMAL(9, 2) DEFAULT 1.5
ALTER TABLE t ADD COLUMN IF NOT EXISTS price INT
ALTER TABLE t RENAME COLUMN label TO "Old Label"
ALTER TABLE t ADD COLUMN label INT[]
INSERT INTO t (id, label, price) VALUES (7, [1], NULL)
SELECT count(*) FROM t WHERE price = 1.5 AND label IS NULL
UPDATE t SET price = price * 2, id = -id WHERE id % 1000 = 1
SELECT count(*), sum(hash(t)) FROM t
DESCRIBE t
ALTER TABLE t RENAME TO "Tablé 2"
SELECT count(*), sum(hash(r)) FROM "tablé 2" AS r
CREATE TABLE t (filename INT, file_index VARCHAR, file_row_number DATE)
INSERT INTO t VALUES (1, 'a', '2020-01-01'), (2, 'b', NULL)
UPDATE t SET filename = 3 WHERE file_index = 'b' AND file_row_number IS NULL
FROM t
TRUNCATE u
FROM u
DROP TABLE u
DROP TABLE IF EXISTS u
SHOW TABLES
"""


def test_statements_match_duckdb(attach):
    process = attach()
    for statement in STATEMENTS.strip().splitlines():
        compare_results(process, statement)


@pytest.mark.parametrize("seed", range(3))
def test_random_transactions_match_duckdb_beside_merges(attach, seed):
    process = attach()
    source = random.Random(seed)
    compare_results(process, "CREATE TABLE t (id BIGINT, text VARCHAR)")
    for _ in range(40):
        statements = ["BEGIN", "DELETE FROM t WHERE id IS NULL"]
        for _ in range(source.randint(1, 5)):
            low = source.randrange(50_000)
            high = low + source.choice([1, 100, 30_000])
            insert = f"INSERT INTO t SELECT range, md5(range::VARCHAR) FROM range({low}, {high})"
            condition = f"id BETWEEN {low} AND {high} AND id % {source.randint(1, 3)} = 0"
            update = f"UPDATE t SET id = id + 7, text = text || 'u' WHERE {condition}"
            statements.append(
                source.choice([insert, insert, update, f"DELETE FROM t WHERE {condition}"])
            )
            statements.append("SELECT count(*), sum(hash(id, text)) FROM t")
        statements += [source.choice(["COMMIT", "COMMIT", "ROLLBACK"]), statements[-1]]
        results = [
            [process.run_sql(sql) for sql in [f"USE {name}", *statements]]
            for name in ("memory", "db")
        ]
        assert results[1] == results[0], statements


def test_copy_and_prepared_statements(attach, tmp_path):
    process = attach()
    (tmp_path / "rows.csv").write_bytes("\ufeffid,name\r\n1,é\r\n2,\r\n".encode())
    process.run_sql(f"CREATE TABLE t (id INT, name VARCHAR); COPY t FROM '{tmp_path}/rows.csv'")
    process.run_sql(
        "PREPARE add_row AS INSERT INTO t (id) VALUES ($1); PREPARE total AS SELECT sum(id) FROM t"
    )
    assert process.run_sql("EXECUTE add_row(10); EXECUTE total") == [[13]]
    assert process.run_sql("EXECUTE add_row(20); EXECUTE total") == [[33]]
    process.run_sql(f"COPY t TO '{tmp_path}/rows.parquet'")
    assert process.run_sql(f"FROM '{tmp_path}/rows.parquet' WHERE id < 3 ORDER BY id") == [
        [1, "é"],
        [2, None],
    ]


def test_unsupported_sql_is_refused_and_changes_nothing(attach):
    process = attach()
    process.run_sql("CREATE TABLE t (id INT NOT NULL); INSERT INTO t VALUES (1)")
    for sql, message in {
        "CREATE TABLE u (id INT PRIMARY KEY)": "UNIQUE constraints",
        "CREATE TABLE u (id INT CHECK (id > 0))": "CHECK constraints",
        "CREATE TABLE u (id INT, twice AS (2 * id))": "generated columns",
        "CREATE TABLE u (name VARCHAR COLLATE NOCASE)": "collation",
        "CREATE TABLE T (id INT)": "already exists",
        f"CREATE TABLE {'u' * 300} (id INT)": "255",
        "CREATE TABLE u AS SELECT 'infinity'::TIMESTAMP_S": "Could not convert",
        "CREATE INDEX i ON t (id)": "indexes",
        "CREATE VIEW v AS FROM t": "views",
        "CREATE SCHEMA s": "schemas",
        "CREATE SEQUENCE s": "sequences",
        "DROP VIEW t": "(?i)view",
        "ALTER TABLE t DROP COLUMN id": "REMOVE_COLUMN",
        "ALTER TABLE t ADD PRIMARY KEY (id)": "(?i)not implemented",
        "ALTER TABLE t ADD COLUMN r DOUBLE DEFAULT random()": "volatile",
        "INSERT INTO t VALUES (2) RETURNING id": "RETURNING",
        "INSERT OR REPLACE INTO t VALUES (2)": "UNIQUE",
        "MERGE INTO t USING (SELECT 1 AS id) USING (id) WHEN MATCHED THEN DELETE": "MERGE INTO",
        "INSERT INTO t VALUES (2), (NULL)": "NOT NULL constraint failed: t.id",
        "UPDATE t SET id = NULL": "NOT NULL constraint failed: t.id",
        f"ATTACH '{process.pool_url}' AS other (TYPE deed, TIME_OUT 1)": 'no option "time_out"',
        f"ATTACH '{process.pool_url}' AS other (TYPE deed, TIMEOUT 'x')": "Invalid option",
        "FROM deed_status('memory')": "not of type deed",
        "FROM deed_wait('db', 'main.t', 'x')": "invalid_argument",
    }.items():
        with pytest.raises(SqlError, match=message):
            process.run_sql(sql)
    assert process.run_sql("SHOW TABLES") == [["t"]]
    assert process.run_sql("FROM t") == [[1]]
