"""The scripts of bench/fleet: whole runs on loopback, and the report of known measurements."""

import json
import lzma
import subprocess
import sys

import pytest
from harness import REPOSITORY_ROOT

SCRIPT_DIRECTORY = REPOSITORY_ROOT / "bench" / "fleet"
sys.path.append(str(SCRIPT_DIRECTORY))

from backlog_figures import compute_backlog  # noqa: E402
from event_figures import compute_recovery  # noqa: E402
from fleet_events import Event, schedule_events  # noqa: E402
from fleet_timeline import Measurements  # noqa: E402
from generator_output import EventScope, import_calls  # noqa: E402
from merge_results import format_table, merge_directories  # noqa: E402


def run_fleet(tmp_path, *events, arguments=()):
    """Returns the report of a run that passed its checks, and its events by name."""
    command = [sys.executable, SCRIPT_DIRECTORY / "run_local.py", "--events", *events]
    command += ["--output-directory", tmp_path / "run", "--warmup=3", "--duration=3"]
    command += ["--node-host-count=3", "--nodes-per-host=2", "--store-host-count=2"]
    command += ["--bench-arguments=--rate 60", "--settle-timeout=120", *arguments]
    report = json.loads(subprocess.check_output(command))
    assert report["violation_count"] == report["unresolved_count"] == report["error_count"] == 0
    assert report["errors"] == []
    assert report["verified_part_count"] > 0
    assert len(report["timeline"]) == report["events"][-1]["recovery_end_s"]
    assert 40 < report["healthy"]["offered_parts_per_second"] < 80
    return report, {event["name"]: event for event in report["events"]}


def test_events_of_the_store_and_the_load(tmp_path):
    report, events = run_fleet(tmp_path, "burst:2:1", "slow-store:2:1", "throttle-1000:3:1")
    healthy = report["healthy"]
    assert healthy["publish_p50_ms"] <= healthy["publish_p99_ms"] <= healthy["publish_max_ms"]
    for name in ("bare_put_p50_ms", "node_cpu_us_per_part", "cross_zone_bytes_per_part"):
        assert healthy[name] > 0
    assert 40 < healthy["stages"]["publish.total"]["per_second"] < 100
    assert healthy["stages"]["log.commit_wait"]["p50_ms"] > 10
    rows = healthy["machines"]["rows"]
    assert rows["publish_p50_ms"]["best"] <= healthy["publish_p50_ms"]
    assert rows["publish_p50_ms"]["last"] >= healthy["publish_p50_ms"]
    assert 0 < rows["thread_sleeping_share"]["last"] <= 1
    assert "emulator.request_limit" not in healthy["counters"]
    assert 140 < events["burst"]["during"]["offered_parts_per_second"] < 220
    assert len(events["slow-store"]["affected_nodes"]) == 2
    assert events["slow-store"]["during"]["affected_publish_max_ms"] > 1000
    assert events["throttle-1000"]["during"]["counters"]["emulator.request_limit"] > 0


def test_events_of_the_nodes(tmp_path):
    names = ("slow-cpu", "pause-leader", "kill-leader", "zone-loss", "restart-all")
    _, events = run_fleet(tmp_path, *(f"{name}:1:1" for name in names), "rolling-restart:1:1")
    assert [len(events[name]["affected_nodes"]) for name in names] == [2, 1, 1, 2, 0]
    assert events["zone-loss"]["affected_nodes"] == [4, 5]
    assert events["slow-cpu"]["affected_table_count"] > 0
    lines = (tmp_path / "run/host-0/server-0.log").read_text().splitlines()
    assert len({json.loads(line)["peer_address"] for line in lines if line.startswith("{")}) == 2


def test_killed_leader_of_a_split_table(tmp_path):
    workload = REPOSITORY_ROOT / "bench/workloads/shared_table.json"
    arguments = [f"--bench-arguments=--rate 60 --workload {workload}"]
    arguments += ["--node-arguments=--split-load 10"]
    report, events = run_fleet(tmp_path, "kill-leader:1:1", arguments=arguments)
    assert report["healthy"]["counters"]["shard.commits"] > 0
    assert events["kill-leader"]["affects_shared_table"]


def test_store_hosts_seed_the_pool(tmp_path):
    arguments = ["--seeded-blobs=600000", "--node-arguments=--gc-interval 1"]
    report, _ = run_fleet(tmp_path, "kill-leader:1:1", arguments=arguments)
    assert report["healthy"]["counters"]["gc.rounds"] > 0


def test_report_separates_callers_and_survives_a_missing_host(tmp_path):
    event = Event("kill-leader", start_s=3, end_s=8, recovery_end_s=10)
    scope = EventScope(event, nodes={9}, tables={1, 2, 3})
    calls = [(start_ms, 100, 4, 0, 1) for start_ms in range(0, 10_000, 100)]
    calls += [(3050, 10, 1, 0, 1), (3200, 1000, 1, 0, 1), (3300, 50, 2, 0, 0), (4100, 700, 3, 0, 1)]
    calls += [(7000, 9000, 1, 9, 1)]
    rows = [f"{start},{ms},{table},{node},{ms * 1000},{ok}" for start, ms, table, node, ok in calls]
    (tmp_path / "publish.csv").write_text("\n".join(["header", *rows]))
    seconds = [Measurements() for _ in range(10)]
    import_calls("publish", tmp_path / "publish.csv", 0, [scope], seconds)
    summary = {"host_index": 0, "host_count": 2, "role": "node", "core_count": 1, "node_count": 10}
    summary |= {"healthy_duration_s": 2, "events": [vars(event)], "errors": []}
    summary |= {"node_host_count": 2}
    summary |= {"scopes": [scope.encode_json()], "seconds": [s.encode_json() for s in seconds]}
    (tmp_path / "summary.json.xz").write_bytes(lzma.compress(json.dumps(summary).encode()))

    report = merge_directories([tmp_path, tmp_path / "missing"])
    (figures,) = report["events"]
    assert report["healthy"]["publish_max_ms"] == pytest.approx(100, rel=0.01)
    assert figures["during"]["publish_max_ms"] == pytest.approx(1000, rel=0.01)
    assert figures["during"]["affected_publish_max_ms"] == pytest.approx(9000, rel=0.01)
    assert (figures["timed_table_count"], figures["uncommitted_table_count"]) == (2, 1)
    assert figures["first_commit_max_ms"] == 1200
    assert (figures["p99_300_ms_after_start_s"], figures["is_recovered"]) == (2, True)
    assert not report["healthy"]["is_valid"]
    assert "host 1 has no summary" in format_table(report)


def test_backlog_sums_the_shards_between_two_commits():
    timeline = [Measurements() for _ in range(7)]
    for second, number, live_count in ((0, 1, 10), (2, 2, 20), (4, 2, 20), (6, 3, 60)):
        status = {"committed_round": number, "round_duration_ms": 1500}
        status |= {"live_object_count": live_count, "logical_bytes": live_count * 10**6}
        timeline[second].peaks.update({f"collector.{name}": n for name, n in status.items()})
    timeline[5].counts["emulator.deleted_object_count"] = 20
    gauges = {"emulator.object_count": 50, "emulator.stored_bytes": 100 * 10**6}
    seconds = [{"peaks": {} if second == 4 else gauges} for second in range(7)]
    shard = {"role": "store", "seconds": seconds, "seeded_overhead_bytes": 5 * 10**6}

    (row,) = compute_backlog([shard, shard], timeline)
    assert (row["second"], row["round"], row["round_duration_s"]) == (6, 3, 1.5)
    assert (row["backlog_objects"], row["backlog_mb"]) == (60, 150)
    assert row["created_objects_per_second"] == row["deleted_objects_per_second"] == 5
    assert row["new_live_objects_per_second"] == 10


def test_slow_healthy_period_does_not_make_slow_publishes_a_recovery():
    seconds = [Measurements() for _ in range(3)]
    for second in seconds:
        second.add_latency(["publish"], 20_000)
    figures = compute_recovery(Event("burst", 1, 2, 3), seconds, {"publish_p99_ms": 20_000})
    assert (figures["is_recovered"], figures["usual_p99_after_end_s"]) == (False, None)


def test_events_follow_each_other_and_bad_ones_are_named():
    assert schedule_events(["burst:5", "brownout:2:3"], 60) == [
        Event("burst", 61, 66, 96),
        Event("brownout", 97, 99, 102),
    ]
    for specification in ("brown", "burst:0", "burst:x", "burst:1:2:3"):
        with pytest.raises(ValueError, match=specification):
            schedule_events([specification], 60)
