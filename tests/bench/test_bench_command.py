"""`deed bench` and `deed check-history` as users run them."""

import json

import pytest
from harness import REPOSITORY_ROOT, Cluster, run_deed

ALL_OPERATIONS = REPOSITORY_ROOT / "bench/workloads/all_operations.json"


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    started = Cluster(tmp_path_factory.mktemp("cluster"), 3, "--in-memory")
    yield started
    started.stop()


def test_own_cluster_reports_latency_and_cost_and_leaves_nothing(tmp_path):
    arguments = ("--nodes=2", "--latency=express", "--rate=100", "--duration=2", "--warmup=1")
    timeline_path = tmp_path / "timeline.jsonl"
    result = run_deed(
        "bench", *arguments, "--json", "--timeline", timeline_path, env={"TMPDIR": str(tmp_path)}
    )
    report = json.loads(result.stdout)
    assert report["violation_count"] == report["unresolved_count"] == 0
    assert 0 < report["publish_p50_ms"] <= report["publish_p99_ms"] <= report["publish_p999_ms"]
    assert 0 < report["store_puts_per_part"] < report["store_requests_per_part"]
    assert (
        0 < report["dollars_per_million_parts_without_reads"] < report["dollars_per_million_parts"]
    )
    assert report["counters"]["log.segments"] > 0
    timeline = read_json_lines(timeline_path)
    assert [second["second"] for second in timeline] == [-1, 0, 1]
    assert sum(second["publish_count"] for second in timeline[1:]) == report["publish_count"]
    assert sum(s["store_requests"]["PUT"] for s in timeline[1:]) == report["store_requests"]["PUT"]
    assert list(tmp_path.iterdir()) == [timeline_path]


def test_recorded_history_passes_until_it_is_changed(cluster, tmp_path):
    path = tmp_path / "history.jsonl"
    nodes = [f"--node={node.url}" for node in cluster.nodes]
    load = ("--rate=150", "--duration=4", "--workload", ALL_OPERATIONS)
    assert b" 0 violations" in run_deed("bench", *nodes, *load, "--history", path).stdout
    assert b" 0 violations" in run_deed("check-history", path).stdout
    events = read_json_lines(path)
    types = {mutation["type"] for event in events for mutation in event.get("mutations", [])}
    assert types == {"put", "remove", "rename", "clone", "drop", "snapshot"}

    last_read = [event for event in events if event["event"] == "read"][-1]
    events.append(last_read | {"content": last_read["content"] ^ 1})
    path.write_text("\n".join(map(json.dumps, events)))
    report = json.loads(run_deed("check-history", path, "--json", exit_code=1).stdout)
    assert [(v["promise"], v["kind"]) for v in report["violations"]] == [(4, "wrong_bytes")]


def test_faults_apply_during_the_load_only(cluster, tmp_path):
    path = tmp_path / "faults.json"
    path.write_text('{"duplicate_apply": 1}')
    load = ("bench", "--json", "--rate=50", "--duration=2")
    report = json.loads(cluster.run_deed(*load, "--faults", path).stdout)
    assert report["store_faults"]["duplicate_apply"] > 0
    assert json.loads(cluster.run_deed(*load).stdout)["store_faults"]["duplicate_apply"] == 0
    assert json.loads(cluster.run_deed(*load, "--faults=brownout").stdout)["violation_count"] == 0


@pytest.mark.parametrize(
    ("arguments", "content", "message"),
    [
        (["bench", "--workload"], '{"race": 1}', b'unknown field "race"'),
        (["bench", "--faults"], '{"drop": 1}', b"rejected the faults"),
        (["bench", "--duration=0", "--workload"], "{}", b"must be positive"),
        (["bench", "--nodes=5", "--workload"], "{}", b"configure a new cluster"),
        (["check-history"], '\n{"event": "read"}', b"line 2: start_ns is missing"),
    ],
)
def test_bad_input_names_its_cause(cluster, tmp_path, arguments, content, message):
    path = tmp_path / "input"
    path.write_text(content)
    assert message in cluster.run_deed(*arguments, path, exit_code=2).stderr
