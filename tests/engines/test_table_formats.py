"""Delta Lake and Lance commit with conditional PUTs, and send no invocation id."""

import functools

import pytest
from commit_proxy import FAULTS, start_commit_proxy
from gateway_client import get_gateway_env, has_invocation_ids
from table_appends import APPENDS_PER_WRITER, LOST_REPLIES, PYTHONS, run_appends, run_table_worker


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


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("table_format", PYTHONS)
def test_no_append_is_repeated_after_its_success_was_lost(start_cluster, table_format, fault):
    cluster = start_cluster(2)
    env = get_gateway_env(cluster, cluster.nodes[0])
    run_worker = functools.partial(run_table_worker, table_format, "s3://tables/table")
    run_worker(env, "create")
    assert run_worker(env, "append", 0, 1) == {}
    with start_commit_proxy(cluster, fault) as (url, statuses):
        errors = run_worker(env | {"AWS_ENDPOINT_URL": url}, "append", 1, 2)
    table = run_worker(env, "read")
    print(f"statuses: {statuses}, errors: {errors}, table: {table}")
    assert table == {"append_count": 3, "ids": [0, 1, 2]}
    assert set(errors) == {"1"}
    assert statuses[0] == (503 if fault == "store_outage" else 200)
    assert set(statuses[1:-1]) <= {503}


@pytest.mark.parametrize("table_format", PYTHONS)
def test_no_append_is_lost_or_repeated_after_an_outage_during_its_claim(
    start_cluster, table_format
):
    cluster = start_cluster(2)
    env = get_gateway_env(cluster, cluster.nodes[0])
    run_worker = functools.partial(run_table_worker, table_format, "s3://tables/table")
    run_worker(env, "create")
    assert run_worker(env, "append", 0, 1) == {}
    with start_commit_proxy(cluster, "claim_outage") as (url, statuses):
        errors = run_worker(env | {"AWS_ENDPOINT_URL": url}, "append", 1, 2)
    assert statuses[0] == 503
    assert set(errors) <= {"1"}
    assert run_worker(env, "read") == {"append_count": 3, "ids": [0, 1, 2]}
