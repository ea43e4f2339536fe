"""Delta Lake and Lance commit with conditional PUTs, and send no invocation id."""

import pytest
from gateway_client import get_gateway_env, has_invocation_ids
from table_appends import APPENDS_PER_WRITER, LOST_REPLIES, PYTHONS, run_appends


@pytest.mark.parametrize("table_format", PYTHONS)
def test_each_append_commits_once_while_the_store_loses_replies(start_cluster, table_format):
    cluster = start_cluster(3, "--latency", "express", "--gc-interval", "1")
    envs = [get_gateway_env(cluster, node) for node in cluster.nodes]
    errors, ids, append_count = run_appends(cluster, table_format, "s3://tables/table", envs)
    assert errors == {}
    assert ids == list(range(len(envs) * APPENDS_PER_WRITER))
    assert append_count == len(ids)
    assert not has_invocation_ids(cluster, "tables")
    fault_counts = cluster.get_store_statistics()["faults"]
    assert all(fault_counts[name] > 0 for name in LOST_REPLIES)
