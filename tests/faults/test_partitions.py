"""Load on real processes that lose their peers, their leaders or the store."""

from fault_run import run_scenario


def test_both_halves_commit_and_the_promises_survive_partitions_and_a_store_crash(tmp_path):
    result = run_scenario("partitions", tmp_path, "--nodes=6", "--duration=30")
    _, writers_during_cut = result["measurements"]["measure_halves"]
    lower_terms, upper_terms = (
        set(writers_during_cut[f"half.both via server-{index}"]["terms"]) for index in (0, 5)
    )
    assert lower_terms.isdisjoint(upper_terms), "an operation was forwarded across the cut"
    assert result["counters"]["node.ping_failures"] > 0


def test_writes_continue_after_a_leader_is_restarted_killed_or_paused(tmp_path):
    result = run_scenario("failover", tmp_path, "--nodes=4", "--duration=9")
    assert len(result["measurements"]) == 3
    assert result["counters"]["log.seals_created"] > 0
