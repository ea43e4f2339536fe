"""The metrics of a node, and the files in ops/."""

import re
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

from access_fixtures import run_extra_node
from harness import (
    REPOSITORY_ROOT,
    create_certificate,
    create_files,
    create_tar,
    format_path,
    run_node,
    wait_until,
)
from pool_objects import PoolObjects

PROMTOOL = REPOSITORY_ROOT / ".tools/bin/promtool"
ALERT_RULES = REPOSITORY_ROOT / "ops/alerts.yml"


def scrape_metrics(node):
    lines = node.request("GET", "/metrics", timeout_ms=500).expect(200).body.decode().splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples}


def test_alert_rules_are_valid_documented_and_use_existing_metrics(start_cluster, tmp_path):
    subprocess.run([PROMTOOL, "check", "rules", ALERT_RULES], check=True)
    subprocess.run(
        [PROMTOOL, "test", "rules", ALERT_RULES.with_name("alerts_test.yml")], check=True
    )
    cluster = start_cluster(1, "--in-memory")
    certificate, key = create_certificate(tmp_path, "node")
    tls_options = ("--tls-certificate-file", certificate, "--tls-key-file", key)
    with run_extra_node(cluster, tmp_path, "with-tls", *tls_options) as node:
        text = node.request("GET", "/metrics", ca_file=certificate).expect(200).body
    subprocess.run([PROMTOOL, "check", "metrics"], input=text, check=True)
    rules = ALERT_RULES.read_text()
    for name in re.findall(r"\bdeed_\w+(?:\{[^}]*\})?", rules):
        assert re.search(f"^{re.escape(name)}[ {{]", text.decode(), re.MULTILINE), name
    manual = (REPOSITORY_ROOT / "docs/operations.md").read_text()
    assert re.findall(r"alert: (\w+)", rules) == re.findall(
        r"^\| `(Deed\w+)`", manual, re.MULTILINE
    )


def test_stages_are_documented(cluster):
    section = (REPOSITORY_ROOT / "docs/operations.md").read_text().partition("### Stages")[2]
    for stage in cluster.nodes[0].get_status()["stages"]:
        assert f"`{stage}`" in section


def test_metrics_show_proofs_and_unresolved_writes(start_cluster):
    cluster = start_cluster(1, "--in-memory", "--no-gc")
    node = cluster.nodes[0]
    node.publish("t", "part", {"f": b"1"}).expect(200)
    cluster.set_faults(error_after_apply=1)
    node.publish("t", "part", {"f": b"1"}).expect(412)
    cluster.set_faults(error_before_apply=1, read_error=1)
    node.publish("t", "late", {"f": b"1"}, timeout_ms=300).expect(504)
    samples = scrape_metrics(node)
    for outcome in ["committed", "refused", "unresolved"]:
        assert samples[f'deed_operations_total{{outcome="{outcome}"}}'] == 1
    assert samples['deed_write_attempts_total{proof="read_back"}'] >= 1
    assert samples['deed_store_requests_total{method="put"}'] >= 3
    assert samples['deed_stage_duration_seconds_count{stage="publish.total"}'] == 3
    assert samples['deed_stage_duration_seconds_bucket{stage="publish.total",le="0.262144"}'] < 3
    assert samples["deed_unresolved_segments"] >= 1
    assert samples["deed_unresolved_segment_age_seconds"] >= 0.1
    assert samples["deed_collector_state_readable"] == 0
    cluster.set_faults()
    wait_until(lambda: scrape_metrics(node)["deed_unresolved_segments"] == 0)


def test_histograms_include_transactions_and_batches(start_cluster):
    node = start_cluster(1, "--in-memory").nodes[0]
    mutation = {"namespace": "t", "name": "part"}
    node.commit(mutation | {"type": "put", "upload_id": node.stage("t", {"f": b"1"})}).expect(200)
    node.request("POST", format_path("t", "resolves"), {"parts": [{"name": "part"}]}).expect(200)
    read = {"parts": [{"name": "part", "ranges": [{"path": "f"}]}]}
    node.request("POST", format_path("t", "reads"), read).expect(200)
    node.commit(mutation | {"type": "remove"}).expect(200)
    samples = scrape_metrics(node)
    assert samples["deed_publish_duration_seconds_count"] == 1
    assert samples["deed_resolve_duration_seconds_count"] == 2


def test_unresolved_answer_before_the_submission_is_counted(start_cluster):
    node = start_cluster(1, "--in-memory", "--buffer-limit", "64MiB").nodes[0]
    for _ in range(16):  # These reach the limit of staged bytes.
        node.stage("t", create_files(8, 2**18))
    response = node.request("POST", format_path("t", "uploads"), create_tar({"f": b"1"}))
    assert response.expect(503).json["outcome"] == "unresolved"
    assert scrape_metrics(node)['deed_operations_total{outcome="unresolved"}'] == 1


def test_namespace_gauges_include_the_parts_that_a_drop_retains(start_cluster):
    node = start_cluster(1, "--in-memory").nodes[0]
    for name in ["a", "b"]:
        node.publish("t", name, {"f": bytes(100)}).expect(200)
    node.commit({"type": "drop", "namespace": "t"}).expect(200)
    node.publish("t", "a", {"f": bytes(10)}).expect(200)
    samples = scrape_metrics(node)
    names = ["parts", "dropped_parts", "bytes"]
    values = [samples[f'deed_namespace_{name}{{deed_namespace="t"}}'] for name in names]
    assert values == [1, 2, 210]


def test_lost_binding_is_counted_as_corruption(start_cluster):
    cluster = start_cluster(1, "--no-gc")
    cluster.nodes[0].publish("t", "part", {"f": b"1"}).expect(200)
    cluster.nodes[0].kill()
    pool = PoolObjects(cluster)
    for key in pool.list_keys():
        if key.startswith("namespaces/"):
            pool.delete(key)
    cluster.restart_node(cluster.nodes[0])
    node = cluster.nodes[0]
    assert scrape_metrics(node)["deed_node_corrupt_errors_total"] == 0
    assert b"corrupt" in node.resolve("t", "part").expect(503).body
    assert scrape_metrics(node)["deed_node_corrupt_errors_total"] == 1


def test_metrics_show_the_collector_backlog(start_cluster):
    node = start_cluster(1, "--in-memory", "--gc-interval", "0.2").nodes[0]
    for content in [b"1", b"2"]:
        node.publish("t", "part", {"f": content * 2**21}, overwrite="true").expect(200)
    wait_until(lambda: scrape_metrics(node).get("deed_collector_backlog_bytes", 0) >= 2**21)


def test_example_configuration_starts_a_node(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    example = REPOSITORY_ROOT / "ops/deed.toml"
    certificate, key = create_certificate(tmp_path, "node")
    arguments = ["--config", example, "--pool", cluster.env["DEED_POOL"], "--shutdown-delay", 0]
    arguments += ["--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0"]
    arguments += ["--tls-certificate-file", certificate, "--tls-key-file", key]
    for name in ["token-file", "read-token-file"]:
        (tmp_path / name).write_text(name)
        arguments += [f"--{name}", tmp_path / name]
    with run_node(tmp_path / "log", *arguments, env=cluster.env) as node:
        assert node.server_id == tomllib.loads(example.read_text())["server-id"]


def test_file_reads_of_a_pinned_version_resolve_it_once(start_cluster):
    node = start_cluster(1, "--in-memory").nodes[0]
    version = node.publish("t", "part", {"f": b"old"}).get_version()
    path = format_path("t", "parts", "part", "files", "f")
    for _ in range(20):
        assert node.request("GET", path, version=version).expect(200).body == b"old"
    # An entry lasts for 10 s, so a loaded machine may resolve more than once.
    assert 1 <= scrape_metrics(node)["deed_resolve_duration_seconds_count"] < 10
    node.publish("t", "part", {"f": b"new"}, overwrite="true").expect(200)
    assert node.request("GET", path).expect(200).body == b"new"
    assert node.request("GET", path, version=version).expect(200).body == b"old"
    node.request("GET", path, None, {"If-Match": '"other"'}, version=version).expect(412)


def test_concurrent_large_reads_share_the_budget_and_return_it(start_cluster):
    node = start_cluster(1, "--in-memory").nodes[0]
    files = create_files(2, 5 * 2**20)
    node.publish("t", "part", files).expect(200)
    with ThreadPoolExecutor(60) as executor:
        assert all(executor.map(lambda _: node.read_part("t", "part") == files, range(60)))
    wait_until(lambda: scrape_metrics(node)["deed_http_body_bytes"] == 0)
