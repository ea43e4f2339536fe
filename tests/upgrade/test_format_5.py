"""What the upgrade must take over from running processes of 0.6.0."""

import datetime
import json
import signal
import time

import pytest
from gateway_client import find_texts
from harness import DEED, create_files, format_path, run_deed, send_request
from pool_contents import assert_pool_has, publish_parts
from signed_request import list_objects, sign_request

DAY_S = 86_400


def get_periods_s(environment):
    settings = json.loads(run_deed("settings", "show", "--json", env=environment).stdout)
    return settings["gc_retention_ms"] / 1000, settings["gc_undo_period_ms"] / 1000


def list_drops(node, namespace):
    return node.request("GET", format_path(namespace, "views")).expect(200).json["drops"]


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_pool_keeps_the_greatest_periods_and_an_earlier_drop(
    stop_signal, start_node, format_5_deed, environment
):
    old_nodes = [
        start_node(format_5_deed, "a", "--gc-retention=3600", "--gc-undo-period=7200"),
        start_node(format_5_deed, "b", "--gc-retention=5", f"--gc-undo-period={7 * DAY_S}"),
    ]
    files = create_files()
    old_nodes[0].publish("dropped", "part", files).expect(200)
    old_nodes[0].commit({"type": "drop", "namespace": "dropped"}).expect(200)
    (old_drop,) = list_drops(old_nodes[0], "dropped")
    for node in old_nodes:
        node.kill(stop_signal)

    node = start_node(DEED, "new", "--gc-retention=1", "--gc-undo-period=1", "--gc-interval=0.2")
    assert get_periods_s(environment) == (3600, 7 * DAY_S)
    node.publish("later", "part", files).expect(200)
    node.commit({"type": "drop", "namespace": "later"}).expect(200)
    (drop,) = list_drops(node, "later")
    assert round((drop["expiry_time_ms"] - drop["time_ms"]) / 1000 / DAY_S) == 7

    run_deed("settings", "set", "--gc-undo-period", 0, env=environment)
    undo = ("--to", "dropped", "--before", old_drop["operation_id"])
    run_deed("restore", "dropped", *undo, env=environment)
    assert node.read_part("dropped", "part") == files


def test_longer_period_of_the_upgrading_node_is_not_stored(start_node, format_5_deed, environment):
    start_node(format_5_deed, "old").kill(signal.SIGTERM)
    with pytest.raises(ChildProcessError, match="deed settings set --gc-retention 2592000"):
        start_node(DEED, "new", f"--gc-retention={30 * DAY_S}")
    assert get_periods_s(environment) == (480, DAY_S)
    start_node(DEED, "new").publish("table", "part", create_files()).expect(200)


def test_command_that_upgrades_keeps_the_periods(start_node, format_5_deed, environment, tmp_path):
    start_node(format_5_deed, "old", f"--gc-undo-period={7 * DAY_S}").kill(signal.SIGTERM)
    result = run_deed("settings", "set", "--gc-undo-period", 1, env=environment, exit_code=1)
    assert b"format version below 6" in result.stderr
    (tmp_path / "part").mkdir()
    (tmp_path / "part/file").write_bytes(b"1")
    run_deed("publish", "table", "part", tmp_path / "part", env=environment)
    assert get_periods_s(environment) == (480, 7 * DAY_S)


def test_paused_writer_gets_the_fence_object_that_it_reads(start_node, format_5_deed, environment):
    old_node = start_node(format_5_deed, "old")
    parts = publish_parts([old_node], "old")
    log_id = old_node.get_status()["log_id"]
    old_node.send_signal(signal.SIGSTOP)
    node = start_node(DEED, "new", "--no-gc", "--gc-interval=0.2")
    assert f"fences/{log_id}" in list_objects(environment)
    old_node.send_signal(signal.SIGCONT)
    assert old_node.publish("table_0", "late", {"a": b"1"}, timeout_ms=3000).status in (503, 504)
    old_node.kill()
    assert_pool_has(node, environment, parts)


def test_bucket_gets_the_creation_date_of_the_earlier_pool(start_node, format_5_deed, environment):
    start_time_s = time.time()
    old_node = start_node(format_5_deed, "old")
    end_time_s = time.time()
    old_node.publish("bucket", "part", create_files()).expect(200)
    old_node.kill(signal.SIGTERM)
    url = start_node(DEED, "new", "--s3-listen=127.0.0.1:0").description["s3_url"]
    gateway = {
        "AWS_ACCESS_KEY_ID": environment["DEED_S3_ACCESS_KEY_ID"],
        "AWS_SECRET_ACCESS_KEY": environment["DEED_S3_SECRET_ACCESS_KEY"],
        "AWS_ENDPOINT_URL": url,
        "AWS_REGION": "us-east-1",
    }
    response = send_request(url, "GET", "/", b"", sign_request(gateway, "GET", "/", b""))
    (date,) = find_texts(response.expect(200), "Buckets/Bucket/CreationDate")
    assert start_time_s - 1 <= datetime.datetime.fromisoformat(date).timestamp() <= end_time_s
