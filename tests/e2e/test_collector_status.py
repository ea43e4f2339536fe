"""`deed gc status` in a pool without servers."""

import json
import os
import signal

from harness import format_path, write_directory


def run_json(cluster, *arguments):
    return json.loads(cluster.run_deed(*arguments, "--json").stdout)


def test_status_has_the_default_retention_if_no_server_has_opened_the_pool(cluster, tmp_path):
    pool_options = ("--pool", "s3://deed/pool-without-servers")
    write_directory(tmp_path / "part", {"f": os.urandom(3 << 20)})
    cluster.run_deed("publish", "t", "part", tmp_path / "part", *pool_options)
    cluster.run_deed("rm", "t", "part", *pool_options)
    cluster.run_deed("gc", "run", *pool_options)
    status = run_json(cluster, "gc", "status", *pool_options)
    assert status["reclaimable_bytes"] >= 3 << 20
    assert status["retention_ms"] == 480_000
    assert "retention period" in status["blocker"]


def test_status_has_unerased_bytes_without_a_leader(start_cluster):
    cluster = start_cluster(1, "--in-memory", "--no-gc")
    node = cluster.nodes[0]
    uploads = {name: node.stage("t", {"f": os.urandom(10_000)}) for name in ("kept", "removed")}
    puts = [
        {"type": "put", "namespace": "t", "name": name, "upload_id": upload_id}
        for name, upload_id in uploads.items()
    ]
    node.commit(*puts).expect(200)
    node.request("DELETE", format_path("t", "parts", "removed")).expect(200)
    node.kill(signal.SIGTERM)
    cluster.run_deed("gc", "run", "--retention", "0")
    assert 10_000 <= run_json(cluster, "gc", "status")["unerased_bytes"] < 10_100
    cluster.run_deed("gc", "erase")
    assert run_json(cluster, "gc", "status")["unerased_bytes"] == 0
