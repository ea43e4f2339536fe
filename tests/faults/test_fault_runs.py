"""Load on real processes while the store and the nodes fail."""

import json

from fault_runner import parse_arguments, run_scenario


def run_and_expect_no_failure(*arguments):
    result = run_scenario(parse_arguments([str(argument) for argument in arguments]))
    assert result["failures"] == [], json.dumps(result, indent=1)
    return result


def test_32_nodes_keep_the_promises_under_every_fault(tmp_path):
    result = run_and_expect_no_failure(
        "every-fault", "--dir", tmp_path, "--nodes=32", "--duration=60"
    )
    assert result["actions"]["kill"] == result["actions"]["restart"] >= 10
    assert result["actions"]["pause"] == result["actions"]["resume"] >= 10
    assert result["counters"]["log.seals_created"] > 0
    assert result["counters"]["attempt.committed_by_read_back"] > 0
    assert result["counters"]["gc.deleted_objects"] > 0
    assert result["report"]["retry_count"] > 0


def test_store_faults_stop_and_seal_no_node(tmp_path):
    result = run_and_expect_no_failure("store", "--dir", tmp_path, "--nodes=8", "--duration=40")
    assert result["counters"]["attempt.committed_by_read_back"] > 0
    timeline = map(json.loads, (tmp_path / "timeline.jsonl").read_text().splitlines())
    commit_counts = [second["committed_part_count"] for second in timeline]
    assert commit_counts.count(0) >= 5, "the outage did not reach the clients"
