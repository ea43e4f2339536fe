"""`deed top`, the metrics by namespace and principal, slow requests, and rate limits."""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from access_fixtures import TokenClient, run_extra_node, write_access_file
from gateway_client import BucketClient
from harness import REPOSITORY_ROOT, format_path, run_deed

FILES = {"f": bytes(1000)}
OPERATION_STAGES = ("operation.find_leader_ms", "operation.pack_ms", "operation.forward_ms")
TRACEPARENT = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"


def get_samples(node, family):
    text = node.request("GET", "/metrics").expect(200).body.decode()
    return {
        labels: float(value)
        for labels, value in re.findall(rf"^{family}\{{(.*)\}} (\S+)$", text, re.MULTILINE)
    }


def run_scoped_node(cluster, directory, scopes):
    path = write_access_file(directory / "access.toml", scopes, scopes)
    arguments = ("--access-file", path, "--s3-listen", "127.0.0.1:0")
    return run_extra_node(cluster, directory, "scoped", *arguments)


def create_bucket_client(cluster, node, key_id):
    bucket = BucketClient(cluster, node, "bucket")
    bucket.env |= {"AWS_ACCESS_KEY_ID": key_id, "AWS_SECRET_ACCESS_KEY": f"secret-of-{key_id}"}
    return bucket


def test_top_ranks_the_tables_and_tokens_of_the_fleet(start_cluster, tmp_path):
    cluster = start_cluster(3, "--in-memory")
    with run_scoped_node(cluster, tmp_path, {"ingest": {"write": [""]}}) as node:
        client = TokenClient(node, "ingest")
        for index in range(60):
            (client if index % 3 else cluster.nodes[0]).publish("busy", f"p{index}", FILES).expect(
                200
            )
        client.publish("large", "p", {"f": bytes(3 << 20)}).expect(200)
        for _ in range(5):
            client.read_part("large", "p")
        create_bucket_client(cluster, node, "ingest").request("PUT", "key", b"1").expect(200)
        counts = get_samples(client, "deed_principal_requests_total")
        assert counts == {
            'deed_principal="token:ingest",kind="write"': 41,
            'deed_principal="token:ingest",kind="read"': 5,
            'deed_principal="s3-key:ingest",kind="write"': 1,
        }
        read_bytes = get_samples(client, "deed_namespace_request_bytes_total")[
            'deed_namespace="large",kind="read"'
        ]
        assert read_bytes == pytest.approx(15 << 20, rel=0.01)
        promtool = REPOSITORY_ROOT / ".tools/bin/promtool"
        subprocess.run(
            [promtool, "check", "metrics"], input=client.request("GET", "/metrics").body, check=True
        )

        cluster.nodes[2].kill()
        top = json.loads(cluster.run_deed("top", "--json").stdout)
        arguments = ("top", "--sort", "bytes", "--limit", "1", "--node", cluster.nodes[1].url)
        text = run_deed(*arguments).stdout.decode()
    assert (top["node_count"], top["unreachable_server_ids"]) == (3, [cluster.nodes[2].server_id])
    assert [row["name"] for row in top["namespaces"]] == ["busy", "large", "bucket"]
    assert {row["name"] for row in top["principals"]} == {
        "token:ingest",
        f"node:{cluster.nodes[0].server_id}",
        "s3-key:ingest",
    }
    busy, large, _ = top["namespaces"]
    assert 0 < busy["write_p50_ms"] <= busy["write_p99_ms"]
    assert busy["read_p99_ms"] == 0 < large["read_p99_ms"]
    for rows in (top["namespaces"], top["principals"]):
        assert sum(row["dollars_per_hour"] for row in rows) == pytest.approx(
            top["dollars_per_hour"], rel=0.01
        )
    assert re.search(
        r"^NAMESPACE .*\nlarge .*\n\nPRINCIPAL .*\ntoken:ingest .*\n$", text, re.MULTILINE
    )


def test_metrics_stay_bounded_and_find_a_busy_table_among_many(start_cluster):
    node = start_cluster(1, "--in-memory").nodes[0]
    for index in range(300):
        node.resolve(f"idle-{index}", "part").expect(404)
    get_samples(node, "deed_namespace_requests_total")
    for _ in range(20):
        node.resolve('busy"\n', "part").expect(404)
    counts = get_samples(node, "deed_namespace_requests_total")
    assert len(counts) == 101
    assert counts['deed_namespace="busy\\"\\n",kind="read"'] == 20
    assert counts['deed_namespace="",kind="read"'] == 200


def test_slow_request_is_logged_with_its_stages_and_traceparent(start_cluster):
    cluster = start_cluster(2, "--in-memory", "--no-gc")
    leader, node = cluster.nodes
    leader.publish("t", "first", FILES).expect(200)
    node.request("GET", format_path("t", "changes"), timeout_ms=1500).expect(200)
    assert node.get_status()["counters"]["node.slow_requests"] == 0  # That wait was asked for.
    cluster.set_faults(error_before_apply=1)
    with ThreadPoolExecutor(20) as executor:
        headers = {"traceparent": TRACEPARENT}
        responses = [
            executor.submit(node.publish, "t", f"p{index}", FILES, headers) for index in range(20)
        ]
        time.sleep(2)
        cluster.set_faults()
        operation_ids = [
            response.result().expect(200).json["operation_id"] for response in responses
        ]
    assert node.get_status()["counters"]["node.slow_requests"] == 20
    messages = re.findall(r'message=("slow request: .*")', cluster.read_log(node))
    assert 1 <= len(messages) < 10
    fields = dict(re.findall(r"(\S+)=(\S+)", json.loads(messages[0])))
    assert (fields["traceparent"], fields["namespace"]) == (TRACEPARENT, '"t"')
    assert fields["operation_id"] in operation_ids
    operation_ms = sum(int(value) for name, value in fields.items() if name in OPERATION_STAGES)
    assert 1000 <= operation_ms <= int(fields["total_ms"])


def test_rate_limit_delays_only_its_own_credential(cluster, namespace, tmp_path):
    scopes = {
        "paced": {"write": [""], "requests-per-second": 10},
        "narrow": {"write": [""], "bytes-per-second": 100_000},
        "free": {"write": [""]},
    }
    with run_scoped_node(cluster, tmp_path, scopes) as node:
        paced, narrow, free = (TokenClient(node, name) for name in scopes)
        bucket = create_bucket_client(cluster, node, "paced")
        for send_request in (
            lambda _: paced.resolve(namespace, "a"),
            lambda _: bucket.request("HEAD", "a"),
        ):
            start_time = time.monotonic()
            with ThreadPoolExecutor(8) as executor:
                assert {response.status for response in executor.map(send_request, range(31))} == {
                    404
                }
            assert time.monotonic() - start_time >= 2  # The first 11 are a burst.

        upload_id = narrow.stage(namespace, {"f": bytes(10_000_000)})
        put = {"type": "put", "namespace": namespace, "name": "large", "upload_id": upload_id}
        narrow.commit(put).expect(200)  # It does not wait for the bytes of its own upload.
        rejection = narrow.publish(namespace, "next", FILES).expect(503)
        assert 'credential "narrow" exceeds its rate limit' in rejection.json["message"]
        assert rejection.json["outcome"] == "unresolved"
        free.publish(namespace, "next", FILES).expect(200)
        assert free.get_status()["counters"]["api.rate_limit_rejections"] == 1
