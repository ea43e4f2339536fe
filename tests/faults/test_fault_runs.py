"""Load on real processes while the store, the nodes and the network fail."""

import json

from fault_run import run_scenario


def test_32_nodes_and_competing_collectors_keep_the_promises_under_every_fault(tmp_path):
    result = run_scenario("every-fault", tmp_path, "--nodes=32", "--duration=75")
    assert result["actions"]["kill"] == result["actions"]["restart"] >= 10
    assert result["actions"]["pause"] == result["actions"]["resume"] >= 10
    assert result["actions"]["pause_actor"] == result["actions"]["resume_actor"] >= 3
    assert result["counters"]["log.seals_created"] > 0
    assert result["counters"]["attempt.committed_by_read_back"] > 0
    assert result["report"]["retry_count"] > 0

    actors, counters = result["actors"], result["counters"]
    assert actors["killed_run_count"] > 3
    assert result["deleted_object_count_under_faults"] > 0
    assert actors.get("contested_marker_count", 0) + counters.get("gc.contested_markers", 0) > 0


def test_store_faults_stop_and_seal_no_node(tmp_path):
    result = run_scenario("store", tmp_path, "--nodes=8", "--duration=40")
    assert result["counters"]["attempt.committed_by_read_back"] > 0
    timeline = map(json.loads, (tmp_path / "timeline.jsonl").read_text().splitlines())
    commit_counts = [second["committed_part_count"] for second in timeline]
    assert commit_counts.count(0) >= 5, "the outage did not reach the clients"


def test_tables_keep_the_promises_while_they_are_split_and_joined(tmp_path):
    result = run_scenario("shards", tmp_path, "--nodes=6", "--duration=20")
    for name in ("splits", "joins", "commits"):
        assert result["counters"][f"shard.{name}"] > 0, name


def test_zonal_logs_keep_the_promises_at_slots_with_one_reachable_copy(tmp_path):
    result = run_scenario("zonal", tmp_path, "--nodes=6", "--duration=30")
    for name in ("quorum_segments", "disputed_reads", "missing_quorums", "deferred_cleanups"):
        assert result["counters"][f"zonal.{name}"] > 0, name
    assert result["counters"]["zonal.standard_segments"] > 0


def test_nodes_keep_the_promises_while_they_use_their_io_threads(tmp_path):
    result = run_scenario("io-threads", tmp_path, "--nodes=6", "--duration=20")
    assert result["actions"]["kill"] > 0
    assert result["counters"]["net.io_jobs"] > result["counters"]["log.segments"]
