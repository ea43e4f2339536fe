"""`deed du`, the reasons in `deed status`, the metrics of namespaces, and the dashboard."""

import collections
import json
import re
import signal
import subprocess

from access_fixtures import PublishLoad
from gateway_client import BucketClient
from harness import REPOSITORY_ROOT, format_path, run_deed, send_request, wait_until

PROMTOOL = REPOSITORY_ROOT / ".tools/bin/promtool"


def scrape_samples(node):
    lines = node.request("GET", "/metrics").expect(200).body.decode().splitlines()
    return dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))


def sum_gauges(nodes, name):
    """Returns the sum of the gauge `name` over `nodes`, by namespace."""
    sums = collections.Counter()
    for node in nodes:
        for series, value in scrape_samples(node).items():
            if match := re.fullmatch(name + r"\{deed_namespace=(.*)\}", series):
                sums[json.loads(match[1])] += int(value)
    return sums


def get_usage(cluster, *arguments):
    return json.loads(cluster.run_deed("du", "--json", *arguments).stdout)


def test_du_and_metrics_count_parts_and_bytes_through_a_failover(start_cluster):
    cluster = start_cluster(3, "--in-memory", "--gc-interval", "0.2")
    victim, *nodes = cluster.nodes
    quoted_name = 'db."b"\n'
    for name, size in [("first", 100), ("second", 2**21), ("second", 3 * 2**20), ("third", 7)]:
        victim.publish("db.a", name, {"f": bytes([size % 251]) * size}, overwrite="true").expect(
            200
        )
    victim.request("DELETE", format_path("db.a", "parts", "third")).expect(200)
    victim.publish(quoted_name, "part", {"f": b"12", "g": b"3"}).expect(200)
    expected = [
        {"namespace": quoted_name, "part_count": 1, "size": 3},
        {"namespace": "db.a", "part_count": 2, "size": 100 + 3 * 2**20},
    ]

    def check_usage(leaders):
        usage = get_usage(cluster, "--prefix", "db.")
        assert sorted(usage["namespaces"], key=lambda entry: entry["size"]) == expected
        assert (usage["part_count"], usage["size"]) == (3, 103 + 3 * 2**20)
        for gauge, field in [
            ("deed_namespace_parts", "part_count"),
            ("deed_namespace_bytes", "size"),
        ]:
            sums = sum_gauges(leaders, gauge)
            assert [sums[entry["namespace"]] for entry in expected] == [e[field] for e in expected]

    check_usage(cluster.nodes)
    with PublishLoad(nodes, "busy").run():
        victim.kill()
        for entry in expected:  # A write makes another node lead.
            nodes[0].request("DELETE", format_path(entry["namespace"], "parts", "x")).expect(412)
        check_usage(nodes)
    wait_until(lambda: (get_usage(cluster)["pool"]["reclaimable_bytes"] or 0) >= 2**21)
    usage = get_usage(cluster)
    assert usage["pool"]["live_bytes"] == usage["size"]
    assert usage["pool"]["stored_bytes"] >= 5 * 2**20
    assert run_deed("du", "db.a", "--node", nodes[0].url).stdout.decode().split() == [
        *("PARTS", "SIZE", "NAMESPACE"),
        *("2", "3.0", "MiB", "db.a"),
        *("2", "3.0", "MiB", "(total)"),
    ]


def get_status(node):
    return json.loads(run_deed("status", "--json", "--node", node.url, exit_code=None).stdout)


def find_changes(node, kind):
    return [change for change in get_status(node)["placement_changes"] if change["kind"] == kind]


def test_status_explains_splits_and_takeovers(start_cluster):
    cluster = start_cluster(3, "--in-memory", "--split-load", "2")
    victim, *nodes = cluster.nodes
    victim.publish("quiet", "part", {"f": b"1"}).expect(200)
    nodes[0].publish("busy", "part-", {"f": b"1"}).expect(200)
    nodes[0].request("DELETE", format_path("busy", "parts", "part-")).expect(200)
    with PublishLoad(nodes, "busy").run():
        wait_until(lambda: find_changes(nodes[0], "split") and find_changes(nodes[0], "move"))
        victim.kill(signal.SIGKILL)
        nodes[0].publish("quiet", "second", {"f": b"1"}).expect(200)
    assert "split-load" in find_changes(nodes[1], "split")[0]["reason"]
    assert "a new shard needs a leader" in [c["reason"] for c in find_changes(nodes[1], "move")]
    (takeover,) = (c for c in find_changes(nodes[1], "takeover") if c["namespace"] == "quiet")
    assert "exited" in takeover["reason"]
    text = run_deed("status", "--node", nodes[0].url, exit_code=None).stdout.decode()
    assert re.search(r"(?m)^\d{4}-\S+Z (takeover|move|split) of \S+ from .* to .*: \w", text)


def test_status_names_the_limit_of_a_throttled_store(start_cluster):
    cluster = start_cluster(1, "--in-memory")
    node = cluster.nodes[0]
    with PublishLoad([node] * 4, "t").run():
        limits = b'{"writes_per_second": 5}'
        headers = {"Authorization": f"Bearer {cluster.env['AWS_SECRET_ACCESS_KEY']}"}
        send_request(cluster.endpoint, "PUT", "/_emulator/limits", limits, headers).expect(200)
        wait_until(
            lambda: re.search(
                rf"limit: {node.server_id}: store_writes at \d+ requests/s",
                run_deed("status", "--node", node.url, exit_code=None).stdout.decode(),
            )
        )
        send_request(cluster.endpoint, "PUT", "/_emulator/limits", b"{}", headers).expect(200)


def test_each_dashboard_query_has_a_result_on_real_metrics(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    node = cluster.nodes[0]
    bucket = BucketClient(cluster, node, "bucket")
    scrapes = []
    for key in ["a", "b", "c"]:
        bucket.put(key, b"1")
        bucket.get(key)
        scrapes.append(scrape_samples(node) | {"up": "1"})
    input_series = []
    for series in scrapes[-1]:
        name, _, labels = series.partition("{")
        labels = 'job="deed",instance="node"' + (f",{labels}" if labels else "}")
        values = " ".join(scrape.get(series, "_") for scrape in scrapes)
        input_series.append({"series": f"{name}{{{labels}", "values": values})
    dashboard = json.loads((REPOSITORY_ROOT / "ops/dashboard.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    assert len(queries) > 20
    checks = [
        {
            # The comparison drops NaN, which a quantile of no observations gives.
            "expr": f"count(({query}) >= 0) > bool 0".replace("$job", "deed").replace(
                "$__rate_interval", "5m"
            ),
            "eval_time": "2m",
            "exp_samples": [{"labels": "{}", "value": 1}],
        }
        for query in queries
    ]
    case = {"interval": "1m", "input_series": input_series, "promql_expr_test": checks}
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [], "tests": [case]}))
    subprocess.run([PROMTOOL, "test", "rules", tmp_path / "test.yml"], check=True)
