"""Zonal logs on real processes, and the emulator's directory buckets."""

import json

from harness import create_files, send_request, wait_until
from signed_request import sign_request

BUCKETS = [f"deed--az{number}--x-s3" for number in (1, 2, 3)]


def get_counter(node, name):
    return node.get_status()["counters"][name]


def test_parts_survive_their_leader_and_one_bucket(start_cluster):
    cluster = start_cluster(2, "--zonal-logs")
    first, second = cluster.nodes
    files = create_files()
    first.publish("table", "earlier", files).expect(200)
    # Only the zonal buckets get the next segments.
    log_prefix = f"pool/logs/{first.get_status()['log_id']}/0"
    cluster.set_faults(bucket="deed", key_prefix=log_prefix, error_before_apply=1)
    first.publish("table", "part", files).expect(200)
    assert get_counter(first, "zonal.quorum_segments") > 0
    assert get_counter(first, "store.zonal_sessions") == len(BUCKETS)
    first.kill()
    cluster.set_faults(bucket=BUCKETS[1], error_before_apply=1, read_error=1)
    second.publish("table", "next", files).expect(200)
    assert second.read_part("table", "part") == files
    assert get_counter(second, "zonal.disputed_reads") > 0
    cluster.run_deed("fsck", "--verify-data")


def test_default_leader_commits_in_the_standard_bucket_without_one_bucket(start_cluster):
    cluster = start_cluster(1, "--zonal-logs", "--in-memory")
    (node,) = cluster.nodes
    cluster.set_faults(bucket=BUCKETS[0], error_before_apply=1)
    node.publish("table", "part", create_files()).expect(200)
    assert get_counter(node, "zonal.standard_segments") > 0


def test_a_running_pool_turns_zonal_logs_off_and_on(start_cluster):
    cluster = start_cluster(1, "--zonal-logs", "--in-memory")
    (node,) = cluster.nodes
    parts = {name: create_files() for name in ("zonal", "standard", "zonal_again")}
    node.publish("table", "zonal", parts["zonal"]).expect(200)
    cluster.run_deed("zonal", "disable")
    wait_until(lambda: get_counter(node, "node.logs_opened") == 2)
    segment_count = get_counter(node, "zonal.quorum_segments")
    node.publish("table", "standard", parts["standard"]).expect(200)
    assert get_counter(node, "zonal.quorum_segments") == segment_count
    cluster.run_deed("zonal", "enable", *BUCKETS)
    wait_until(lambda: get_counter(node, "node.logs_opened") == 3)
    node.publish("table", "zonal_again", parts["zonal_again"]).expect(200)
    assert get_counter(node, "zonal.quorum_segments") > segment_count
    assert {name: node.read_part("table", name) for name in parts} == parts
    status = json.loads(cluster.run_deed("zonal", "status", "--json").stdout)
    assert [
        (b["name"], b["active"], b["error"], b["holds_segments"]) for b in status["buckets"]
    ] == [(name, True, "", True) for name in BUCKETS]


def test_a_directory_bucket_rejects_the_signature_of_a_standard_bucket(start_cluster):
    cluster = start_cluster(1, "--zonal-logs", "--in-memory")
    target = f"/{BUCKETS[0]}?list-type=2"
    headers = sign_request(cluster.env, "GET", target, b"")
    assert (
        b"s3express"
        in send_request(cluster.endpoint, "GET", target, headers=headers).expect(400).body
    )
