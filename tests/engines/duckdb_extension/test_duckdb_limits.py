"""The options and the limits of docs/duckdb.md hold."""

import pytest
from duckdb_process import SqlError


def test_wide_rows_fill_several_parts(attach):
    process = attach("BACKGROUND_MERGES false")
    text = "string_agg(md5(id || '-' || piece), '')"
    process.run_sql(
        f"CREATE TEMP TABLE source AS SELECT {text} FROM range(1000) a(id), range(250) b(piece) "
        "GROUP BY id; SET threads = 1"
    )
    process.run_sql("CREATE TABLE t AS SELECT range || COLUMNS(source.*) FROM range(25), source")
    assert process.run_sql("SELECT count(DISTINCT __deed_part_index) FROM t") == [[2]]


def test_transient_checkpoint_removes_an_expired_pause(attach):
    options = ("TRANSIENT true", "BACKGROUND_MERGES false")
    process = attach(*options)
    process.run_sql("CREATE TABLE t (id INT)" + "; INSERT INTO t VALUES (1)" * 10)
    process.run_sql("BEGIN; DELETE FROM t WHERE id = 0; ALTER TABLE t RENAME TO u; COMMIT")
    process.run_sql("CHECKPOINT db")
    assert process.run_sql("SELECT count(DISTINCT __deed_part_index), sum(id) FROM u") == [[1, 10]]


@pytest.mark.parametrize("option", ["READ_ONLY", "TRANSIENT true", "BACKGROUND_MERGES true"])
def test_retention_is_refused_where_it_has_no_effect(attach, option):
    with pytest.raises(SqlError, match="deed settings set"):
        attach(option, "GC_RETENTION '1h'")


def test_cache_directory_may_start_with_a_tilde(attach, tmp_path):
    process = attach()
    process.run_sql(f"SET home_directory = '{tmp_path}'; USE memory; DETACH db")
    process.attach_pool("CACHE_DIRECTORY '~/cache'")
    assert (tmp_path / "cache").is_dir()


def test_export_can_be_imported(attach, tmp_path):
    process = attach()
    process.run_sql(f"CREATE TABLE t AS SELECT 1 AS id; EXPORT DATABASE '{tmp_path}/export'")
    assert process.run_sql(f"DROP TABLE t; IMPORT DATABASE '{tmp_path}/export'; FROM t") == [[1]]
