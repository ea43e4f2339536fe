"""The commit witness on real processes, with the `Date` headers of the emulator."""

import itertools

from harness import create_files, wait_until

CHECKPOINT_SEGMENT_COUNT = 96


def get_counter(node, name):
    return node.get_status()["counters"][name]


def test_witness_confirms_commits_and_its_exit_costs_none(start_cluster):
    leader, witness = start_cluster(2, "--in-memory").nodes
    files = create_files()
    names = (f"part-{index}" for index in itertools.count())

    def publish_and_get_counter(name):
        for part_name in itertools.islice(names, 20):
            leader.publish("table", part_name, files).expect(200)
        return get_counter(leader, name)

    wait_until(lambda: publish_and_get_counter("log.witness_calls") > 10)
    assert get_counter(leader, "log.failed_witnesses") == 0
    witness.kill()
    wait_until(lambda: publish_and_get_counter("log.failed_witnesses") > 0)
    assert leader.read_part("table", "part-0") == files


def test_node_without_the_setting_calls_no_witness(start_cluster):
    leader, _ = start_cluster(2, "--in-memory", "--commit-witness=false").nodes
    for index in range(2 * CHECKPOINT_SEGMENT_COUNT):
        leader.publish("table", f"part-{index}", {"data": b"x"}).expect(200)
    assert get_counter(leader, "log.witness_calls") == 0
