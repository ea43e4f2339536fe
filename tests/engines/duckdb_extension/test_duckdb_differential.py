"""Generated statements give the same results on a pool's tables as on DuckDB's own.

DEED_DIFFERENTIAL_SEEDS=FIRST..LAST selects other seeds.
"""

import os

import pytest
from generated_statements import StatementGenerator, convert_to_reference

FIRST_SEED, LAST_SEED = map(int, os.environ.get("DEED_DIFFERENTIAL_SEEDS", "1..20").split(".."))
STEP_COUNT = 150
# A checkpoint of DuckDB's own table gives all zeros of a segment one sign if it has no other value.
REFERENCE_SETUP_SQL = "USE memory; SET threads = 1; SET checkpoint_threshold = '1TB'"


def test_only_duckdb_changes_the_sign_of_zero_in_a_checkpoint(attach):
    process = attach("BACKGROUND_MERGES false")
    negative_zero_counts = {}
    for database in ("memory", "db"):
        process.run_sql(f"USE {database}; CREATE TABLE t AS SELECT '0.0'::DOUBLE AS value")
        process.run_sql("INSERT INTO t SELECT '-0.0'::DOUBLE FROM range(10);" * 9)
        query = "SELECT count(*) FILTER (signbit(value)) FROM t"
        negative_zero_counts[database] = [
            process.run_sql(sql)[0][0] for sql in (query, f"CHECKPOINT {database}; {query}")
        ]
    assert negative_zero_counts == {"memory": [90, 0], "db": [90, 90]}
    assert process.run_sql("SELECT count(DISTINCT __deed_part_index) FROM t") == [[1]]


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_generated_statements_match_duckdb(attach, seed, tmp_path):
    # Each has its own process, since a transaction can write only one database.
    native_process, pool_process = (
        attach("BACKGROUND_MERGES false"),
        attach("BACKGROUND_MERGES false"),
    )
    native_process.run_sql(REFERENCE_SETUP_SQL)
    statements = list(StatementGenerator(seed).generate_statements(STEP_COUNT))
    script_path = tmp_path / "statements.sql"
    script_path.write_text("".join(f"{sql};\n" for sql in statements))
    for line_number, sql in enumerate(statements, start=1):
        actual_rows = sorted(map(repr, pool_process.run_sql(sql)))
        reference_sql = convert_to_reference(sql)
        expected_rows = (
            sorted(map(repr, native_process.run_sql(reference_sql))) if reference_sql else []
        )
        assert actual_rows == expected_rows, f"{script_path}:{line_number}: {sql}"
