"""A pool's table returns exactly the values that it got, or refuses them."""

import json

import pytest
from duckdb_process import SqlError
from test_duckdb_sql import compare_results

CASES = {
    "filter_beside_struct": """
        CREATE TABLE t AS SELECT i, 0 status, if(i >= 2048, {zip: i}, NULL) v FROM range(5000) r(i)
        UPDATE t SET status = 1 WHERE i >= 2048
        SELECT count(v) FROM t""",
    "distinct_from_struct": """
        CREATE TABLE t AS SELECT i, md5(i::TEXT) s, {a: i % 2, b: i % 5} v FROM range(5000) r(i)
        FROM t WHERE v IS DISTINCT FROM {a: 0, b: 0}""",
    "valid_fields_of_null_struct": """
        CREATE TABLE t AS SELECT i, list_select([{a: i, s: 's'}], [1, 2]) v FROM range(5000) r(i)
        INSERT INTO t SELECT i, list_where([{a: i, s: 'x'}], [true, true]) FROM range(3) r(i)
        CREATE TABLE u AS SELECT i, list_select([{a: [i], b: {c: i}}], [2, 1]) v FROM range(9) r(i)
        CREATE TABLE w AS SELECT list_select([array_value({a: i})], [2, 1]) v FROM range(9) r(i)
        FROM t
        FROM u
        FROM w""",
    "names_of_hidden_columns": """
        CREATE TABLE files AS SELECT range id FROM range(9)
        CREATE TABLE t AS SELECT range file_index, range file_row_number FROM range(10)
        DELETE FROM t WHERE NOT EXISTS (FROM files WHERE id = file_index AND id = file_row_number)
        FROM t""",
    "filter_on_added_column": """
        CREATE TABLE t AS SELECT 1 id
        ALTER TABLE t ADD COLUMN address STRUCT(city VARCHAR)
        ALTER TABLE t ADD COLUMN tier INT DEFAULT 3
        FROM t WHERE address.city = 'Oslo'
        FROM t WHERE tier IS DISTINCT FROM 3 OR tier IS NOT DISTINCT FROM 4""",
    "signs_of_zero_and_nan": """
        CREATE TABLE t AS SELECT i, [[0, if(i > 3000, '-0.0'::DOUBLE, 1)]] v FROM range(5000) r(i)
        INSERT INTO t SELECT -1, [['nan'::DOUBLE, '-nan'::DOUBLE]] FROM range(100)
        SELECT i, v::VARCHAR FROM t""",
    "binary_as_string": r"""
        CREATE TABLE t AS SELECT range id, '\x5Cx41'::BLOB v FROM range(2)
        SET binary_as_string = true
        DELETE FROM t WHERE id = 0
        SELECT hex(v) FROM t""",
    "variant_legacy_encoding": """
        CREATE TABLE t AS SELECT {metadata: 'a'::BLOB, value: 'b'::BLOB} v
        SET variant_legacy_encoding = true
        SELECT v::VARCHAR FROM t""",
    "replacement_without_optimizer": """
        CREATE TABLE t AS FROM range(10)
        PRAGMA disable_optimizer
        CREATE OR REPLACE TABLE t AS FROM t
        FROM t""",
}


@pytest.mark.parametrize("name", CASES)
def test_statements_keep_the_rows(attach, name):
    process = attach()
    for sql in CASES[name].strip().splitlines():
        compare_results(process, sql)


@pytest.mark.parametrize(
    ("subquery", "expected_count"),
    [
        ("FROM t LIMIT 100", 10),
        ("FROM t ORDER BY id LIMIT 100", 10),
        ("SELECT DISTINCT ON (id // 20) * FROM t ORDER BY id // 20, id", 0),
    ],
)
def test_join_filters_no_rows_below_a_limit(attach, subquery, expected_count):
    process = attach()
    process.run_sql("CREATE TABLE t AS SELECT range id, range % 10 customer FROM range(100000)")
    process.run_sql("CREATE TABLE customers AS SELECT 7::BIGINT customer; SET threads = 1")
    query = f"SELECT count(sample) FROM ({subquery}) sample JOIN customers USING (customer)"
    assert process.run_sql(query) == [[expected_count]]
    assert process.run_sql(f"SET disabled_optimizers = 'extension'; {query}") == [[expected_count]]


def test_distinct_from_within_or_selects_null(attach):
    process = attach()
    process.run_sql("CREATE TABLE t AS FROM (VALUES (5), (NULL)) r(v)")
    assert process.run_sql("FROM t WHERE v IS DISTINCT FROM 5 OR v = 9") == [[None]]


def test_parts_of_one_row_give_each_group_once(attach):
    process = attach("BACKGROUND_MERGES false")
    compare_results(process, "CREATE TABLE t (v INT)")
    for _ in range(20):
        compare_results(process, "INSERT INTO t VALUES (NULL)")
    compare_results(process, "ALTER TABLE t ADD COLUMN a VARCHAR DEFAULT 'shop'")
    for _ in range(20):
        compare_results(process, "INSERT INTO t VALUES (9, 'shop'), (1, 'web'), (2, 'app')")
    for _ in range(30):
        compare_results(process, "SELECT a, count(*) FROM t GROUP BY ALL")
        compare_results(process, "SELECT coalesce(v, 9), count(*) FROM t GROUP BY ALL")


@pytest.mark.parametrize(
    "value",
    [
        "'12:00:00+05:00:30'::TIMETZ",
        "to_hours(1000000000)",
        "[{a: to_hours(1000000000)}]",
        "{a: 1, \"b\": [map([1], ['12:00:00+05:00:30'::TIMETZ])]}",
    ],
)
def test_inexact_value_is_refused(attach, value):
    process = attach()
    with pytest.raises(SqlError, match='cannot store .* exactly in column "v"'):
        process.run_sql(f"CREATE TABLE t AS SELECT {value} AS v")
    assert process.run_sql("SHOW TABLES") == []


def test_defaults_keep_their_types(attach):
    process = attach()
    defaults = """1e-1 * 3; 25e-1::INT; 1e9 * 1e9; -1e0; typeof(1.); typeof(007.5);
        typeof(-2147483648);
        typeof(1e400); 7 / 2; true; NULL; -(1 + 2); E'a\\nb'; [1e0, 2]; {'a b': 1e0}; MAP {1: 2e0};
        INTERVAL 3 DAY; DATE '2020-01-01' + 1; CASE WHEN 1 IN (1, 2) THEN 'x' END; 'abc'[2:]; x'41';
        'a' LIKE 'b' OR 1 BETWEEN 0 AND 2; typeof(current_timestamp); typeof(uuid()); (1, 2);
        extract(year FROM now() AT TIME ZONE 'UTC') > 0; trim(' a '); ARRAY[1]; 'a' || 'b'"""
    columns = [f"c{index} VARCHAR DEFAULT ({sql})" for index, sql in enumerate(defaults.split(";"))]
    compare_results(process, f"CREATE TABLE t ({', '.join(columns)})")
    compare_results(process, "INSERT INTO t DEFAULT VALUES; FROM t")


def test_type_without_exact_text_is_refused(attach, tmp_path):
    path = tmp_path / "events.json"
    path.write_text(json.dumps({"query": {"page": "2", "": "x"}}))
    with pytest.raises(SqlError, match="does not support the type"):
        attach().run_sql(f"CREATE TABLE t AS FROM read_json('{path}')")


def test_table_with_invalid_definition_can_be_listed_and_dropped(store, attach):
    column = {"name": "v", "stored_name": "v", "type": "STRUCT(a INT,  INT)", "is_nullable": True}
    definition = {"format": 1, "id": "x", "name": "broken", "columns": [column]}
    store.run_deed(
        "set-properties", "main.broken", "--attribute", f"duckdb_table={json.dumps(definition)}"
    )
    process = attach()
    process.run_sql("CREATE TABLE t (id INT); CHECKPOINT db")
    assert process.run_sql("SHOW TABLES") == [["broken"], ["t"]]
    for sql in ("FROM broken", "INSERT INTO broken VALUES (NULL)", "ALTER TABLE broken ADD w INT"):
        with pytest.raises(SqlError, match="can only be dropped"):
            process.run_sql(sql)
    assert process.run_sql("DROP TABLE broken; SHOW TABLES") == [["t"]]
