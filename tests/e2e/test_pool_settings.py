"""`deed settings`, the undo period of a table, and what commands report about the pool."""

import datetime
import json
import time

from gateway_client import BucketClient, find_texts
from harness import format_path, run_deed

DAY_S = 86_400


def get_settings(cluster):
    return json.loads(cluster.run_deed("settings", "show", "--json").stdout)


def drop_new_table(node, namespace):
    """Returns the undo period of the drop in whole hours."""
    node.publish(namespace, "part", {"a": b"1"}).expect(200)
    node.commit({"type": "drop", "namespace": namespace}).expect(200)
    (drop,) = node.request("GET", format_path(namespace, "views")).expect(200).json["drops"]
    return round((drop["expiry_time_ms"] - drop["time_ms"]) / 3_600_000)


def test_only_the_command_changes_the_periods(start_cluster):
    options = ("--gc-interval", "1", "--gc-retention", "20", "--gc-undo-period", 7 * DAY_S)
    cluster = start_cluster(1, "--in-memory", *map(str, options))
    (node,) = cluster.nodes
    settings = get_settings(cluster)
    assert (settings["gc_retention_ms"], settings["gc_undo_period_ms"]) == (20_000, 7000 * DAY_S)
    assert settings["receipt_retention_ms"] == 1000 * DAY_S

    command = ("node", "--server-id=other", "--listen=127.0.0.1:0", "--gc-retention=2592000")
    result = run_deed(*command, env=cluster.env, exit_code=1)
    assert b"deed settings set --gc-retention 2592000" in result.stderr
    assert get_settings(cluster) == settings

    output = cluster.run_deed("settings", "set", "--gc-undo-period", 2 * DAY_S).stdout.decode()
    assert ["gc-undo-period:", "172800", "s"] in [line.split() for line in output.splitlines()]
    assert drop_new_table(node, "first") == 48
    node.kill()
    cluster.restart_node(node)
    assert drop_new_table(node, "second") == 48
    assert get_settings(cluster)["gc_retention_ms"] == 20_000


def test_invalid_changes_are_rejected(cluster):
    assert b"--gc-retention" in cluster.run_deed("settings", "set", exit_code=2).stderr
    cluster.run_deed("settings", "set", "--gc-undo-period", 3651 * DAY_S, exit_code=2)
    assert get_settings(cluster)["gc_undo_period_ms"] == 1000 * DAY_S


def test_table_has_its_own_undo_period(cluster, namespace):
    node = cluster.nodes[0]
    cluster.run_deed("set-properties", namespace, "--undo-period", 30 * DAY_S)
    properties = node.request("GET", format_path(namespace, "properties")).expect(200).json
    assert properties["undo_period_ms"] == 30_000 * DAY_S
    assert drop_new_table(node, namespace) == 30 * 24
    mutation = {"type": "set_properties", "namespace": namespace, "overwrite": True}
    node.commit(mutation | {"undo_period_ms": 2**63}).expect(400)


def test_du_reports_uncounted_bytes_as_unknown(start_cluster):
    cluster = start_cluster(1, "--in-memory", "--no-gc", "--gc-interval", "0.2")
    cluster.nodes[0].publish("table", "part", {"a": bytes(2 << 20)}).expect(200)
    assert b"2.0 MiB live, unknown retained" in cluster.run_deed("du").stdout
    assert json.loads(cluster.run_deed("du", "--json").stdout)["pool"]["stored_bytes"] is None
    cluster.run_deed("gc", "run")
    usage = json.loads(cluster.run_deed("du", "--json").stdout)["pool"]
    assert usage["stored_bytes"] >= 2 << 20
    assert usage["retained_bytes"] is not None


def test_bucket_has_the_creation_date_of_the_pool(start_cluster):
    start_time_s = time.time()
    cluster = start_cluster(2, "--in-memory")
    end_time_s = time.time()
    BucketClient(cluster, cluster.nodes[0], "bucket").put("key")
    responses = [BucketClient(cluster, node, "").request("GET") for node in cluster.nodes]
    (date,) = {
        text for each in responses for text in find_texts(each, "Buckets/Bucket/CreationDate")
    }
    assert start_time_s - 1 <= datetime.datetime.fromisoformat(date).timestamp() <= end_time_s


def test_snapshot_copies_the_properties_unless_the_target_has_others(cluster, namespace):
    node = cluster.nodes[0]

    def get_attributes(name):
        return node.request("GET", format_path(name, "properties")).expect(200).json["attributes"]

    copy, other = namespace + ".copy", namespace + ".other"
    cluster.run_deed("set-properties", namespace, "--attribute", "schema=1")
    cluster.run_deed("set-properties", other, "--attribute", "schema=2")
    node.publish(namespace, "part", {"a": b"1"}).expect(200)
    operation_id = run_deed("operation-id", copy).stdout.decode().strip()
    for _ in range(2):
        cluster.run_deed("snapshot", namespace, copy, "--operation-id", operation_id)
    run_deed("snapshot", namespace, other, "--node", node.url)
    assert (get_attributes(copy), get_attributes(other)) == ({"schema": "1"}, {"schema": "2"})
    assert node.list_names(copy) == node.list_names(other) == ["part"]
