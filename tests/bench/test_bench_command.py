"""`deed bench` and `deed check-history` as users run them."""

import json

import pytest
from harness import REPOSITORY_ROOT, Cluster, create_certificate, run_deed, run_node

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
    assert (report["bare_put_count"], report["failed_bare_put_count"]) == (40, 0)
    assert report["publish_p50_over_bare_put"] == pytest.approx(
        report["publish_p50_ms"] / report["bare_put_p50_ms"], rel=0.01
    )
    assert report["publish_window_p99_ms"] == [report["publish_p99_ms"]]
    assert report["node_cpu_us_per_part"] > 0
    assert report["uploaded_bytes_per_part"] > 10_000
    timeline = read_json_lines(timeline_path)
    assert [second["second"] for second in timeline] == [-1, 0, 1]
    assert sum(second["publish_count"] for second in timeline[1:]) == report["publish_count"]
    assert sum(s["store_requests"]["PUT"] for s in timeline[1:]) == report["store_requests"]["PUT"]
    assert list(tmp_path.iterdir()) == [timeline_path]


def test_tls_nodes_in_two_zones_report_transfer_and_callers(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    certificate, key = create_certificate(tmp_path, "node")
    options = ("--dir", cluster.directory, "--listen=127.0.0.1:0")
    options += ("--tls-certificate-file", certificate, "--tls-key-file", key)
    with (
        run_node(tmp_path / "a.log", *options, "--server-id=a", "--zone=a") as first,
        run_node(tmp_path / "b.log", *options, "--server-id=b", "--zone=b") as second,
    ):
        load = ("bench", "--json", "--rate=100", "--duration=2", "--node", first.url, second.url)
        assert b"certificate rejected" in run_deed(*load, exit_code=None).stderr
        load += ("--node-ca-file", certificate, "--affected-node=1", "--probe-rate=500")
        report = json.loads(cluster.run_deed(*load).stdout)
    assert 0 < report["affected_publish_count"] < report["publish_count"]
    assert (
        report["publish_count"] - report["affected_publish_count"]
        == report["healthy_publish_count"]
    )
    assert report["cross_zone_bytes_per_part"] > 0
    assert report["cross_zone_dollars_per_million_parts"] == pytest.approx(
        report["cross_zone_bytes_per_part"] / 1000 * 0.02, abs=1e-4
    )
    groups = cluster.get_store_statistics()["prefixes"]
    (probe,) = (groups.pop(name) for name in list(groups) if name.startswith("deed-bench-probe/"))
    assert probe["requests"]["PUT"] >= report["bare_put_count"] > 0
    assert probe["object_count"] == 0
    assert report["store_requests"]["PUT"] <= sum(g["requests"]["PUT"] for g in groups.values())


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


def test_guarded_inserts_into_partitions_are_checked(cluster, tmp_path):
    workload = {"shared_table_fraction": 1, "guarded_insert_fraction": 1, "race_fraction": 0.2}
    workload |= {"partitions_per_table": 3, "merge_source_count": 2, "schema_changes_per_second": 1}
    workload |= {"aligned_id_fraction": 0.5}
    (tmp_path / "workload.json").write_text(json.dumps(workload))
    path = tmp_path / "history.jsonl"
    load = ("--rate=40", "--duration=5", "--workload", tmp_path / "workload.json")
    assert b" 0 violations" in cluster.run_deed("bench", *load, "--history", path).stdout
    events = read_json_lines(path)
    transactions = [event for event in events if len(event.get("mutations", [])) == 3]
    inserts = [event for event in transactions if event["mutations"][2]["type"] == "require"]
    assert {event.get("reason") or event["outcome"] for event in inserts} >= {
        "committed",
        "already_exists",
        "version_mismatch",
    }
    assert len(transactions) > len(inserts)  # The others are merges.
    partitions = [
        {m["name"].partition("/")[0] for m in event["mutations"] if m["type"] != "require"}
        for event in transactions
    ]
    assert set(map(tuple, partitions)) == {("p0",), ("p1",), ("p2",)}

    # A later insert must not commit with a replaced schema, nor with an existing marker.
    committed = [event for event in inserts if event["outcome"] == "committed"]
    stale_insert = next(event for event in inserts if event.get("reason") == "version_mismatch")
    part, marker, _ = committed[0]["mutations"]
    end_ns = max(event["end_ns"] for event in events)
    for guard, versions in ((stale_insert["mutations"][2], ["x"]), (marker, ["x", "y"])):
        forged = committed[0] | {"start_ns": end_ns + 1, "end_ns": end_ns + 2, "versions": versions}
        forged["operation_id"] = forged["operation_id"][:-12] + "0" * 12
        forged["mutations"] = [part | {"name": "forged"}, guard]
        path.write_text("\n".join(map(json.dumps, [*events, forged])))
        report = json.loads(run_deed("check-history", path, "--json", exit_code=1).stdout)
        assert guard["name"] in report["violations"][0]["message"]


def test_faults_apply_during_the_load_only(cluster, tmp_path):
    path = tmp_path / "faults.json"
    path.write_text('{"duplicate_apply": 1}')
    load = ("bench", "--json", "--rate=50", "--duration=2")
    report = json.loads(cluster.run_deed(*load, "--faults", path).stdout)
    assert report["store_faults"]["duplicate_apply"] > 0
    assert json.loads(cluster.run_deed(*load).stdout)["store_faults"]["duplicate_apply"] == 0
    assert json.loads(cluster.run_deed(*load, "--faults=brownout").stdout)["violation_count"] == 0


def test_requests_with_a_5xx_reply_cost_nothing(cluster, tmp_path):
    path = tmp_path / "faults.json"
    path.write_text('{"error_after_apply": 0.3, "read_error": 0.1, "throttle": 0.05}')
    load = ("bench", "--json", "--rate=50", "--duration=3", "--faults", path)
    report = json.loads(cluster.run_deed(*load).stdout)
    requests, errors = report["store_requests"], report["store_server_errors"]
    assert 0 < errors["PUT"] < requests["PUT"]
    prices = {"PUT": 5, "LIST": 5, "GET": 0.4, "HEAD": 0.4}
    dollars = sum(price * (requests[method] - errors[method]) for method, price in prices.items())
    part_count = report["parts_per_second"] * report["duration_s"]
    assert report["dollars_per_million_parts"] == pytest.approx(dollars / part_count, rel=0.001)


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
