"""Recursive queries on the tables of a pool."""

import pytest


@pytest.mark.parametrize("subquery", ["SELECT DISTINCT * FROM edges", "FROM edges ORDER BY origin"])
def test_recursive_join_uses_no_filter_of_an_earlier_iteration(attach, subquery):
    process = attach()
    process.run_sql(
        "CREATE TABLE edges AS SELECT range AS origin, range + 1 AS target FROM range(30)"
    )
    query = (
        "WITH RECURSIVE reached(vertex) AS (SELECT 0::BIGINT UNION SELECT target "
        f"FROM reached JOIN ({subquery}) ON origin = vertex) SELECT count(*) FROM reached"
    )
    process.run_sql("SET threads = 4")
    assert [process.run_sql(query) for _ in range(10)] == [[[31]]] * 10
