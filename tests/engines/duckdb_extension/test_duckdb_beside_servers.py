"""A DuckDB process beside servers, the gateway and the `deed` command."""

import contextlib
import json
import signal

import pytest
from duckdb_process import DuckdbProcess, SqlError
from gateway_client import BucketClient, get_error
from harness import wait_until


@pytest.fixture
def store(start_cluster):
    return start_cluster(2, "--in-memory", "--gc-retention", "20")


def list_server_ids(cluster):
    members = json.loads(cluster.run_deed("status", "--json", exit_code=None).stdout)["members"]
    return {member["server_id"] for member in members if member["mode"] == "server"}


def test_process_is_a_server_only_in_a_pool_without_one_or_on_request(attach, store):
    attach("SERVER_ID 'beside'").run_sql("CREATE TABLE t AS SELECT 1 AS id")
    attach("SERVER_ID 'requested'", "TRANSIENT false").run_sql("USE memory; DETACH db")
    assert list_server_ids(store) & {"beside", "requested"} == {"requested"}
    for node in store.nodes:
        node.kill(signal.SIGTERM)
    for server_id in ("alone", "second"):
        assert attach(f"SERVER_ID '{server_id}'").run_sql("FROM t") == [[1]]
    assert {"alone", "second"} <= list_server_ids(store)


def test_idle_process_takes_no_table_in_a_rolling_restart(attach, store):
    for index in range(8):
        store.nodes[0].publish(f"table_{index}", "part", {"a": b"1"}).expect(200)
    attach("SERVER_ID 'idle'")
    for node in store.nodes:
        node.kill(signal.SIGTERM)
        store.restart_node(node)

    def count_tables_of_servers():
        for index in range(8):
            store.nodes[0].publish(f"table_{index}", "part", {}, overwrite="true")
        return sum(len(node.get_status()["led_namespaces"]) for node in store.nodes)

    wait_until(lambda: count_tables_of_servers() == 8)
    assert b"idle" not in store.run_deed("status", exit_code=None).stdout


def test_options_do_not_change_the_periods_of_an_existing_pool(attach, store):
    settings = store.run_deed("settings", "show").stdout
    for options in (["GC_RETENTION '720h'"], ["UNDO_PERIOD '720h'"]):
        with pytest.raises(SqlError, match="deed settings set"):
            attach(*options)
    attach("UNDO_PERIOD '1s'").run_sql("CREATE TABLE t AS SELECT 1 AS id; DROP TABLE t")
    assert store.run_deed("settings", "show").stdout == settings
    (drop,) = json.loads(store.run_deed("view", "ls", "main.t", "--json").stdout)["drops"]
    assert drop["expiry_time_ms"] - drop["time_ms"] > 86_000_000


def test_missing_pool_is_created_only_on_request(store):
    env = store.env | {"DEED_POOL": "s3://deed/poool"}
    with contextlib.closing(DuckdbProcess(env)) as process:
        for _ in range(2):
            with pytest.raises(SqlError, match=r"does not exist.*CREATE_POOL"):
                process.attach_pool()
        process.attach_pool("CREATE_POOL", "UNDO_PERIOD '48h'")
    result = store.run_deed("settings", "show", "--json", "--pool", env["DEED_POOL"])
    assert json.loads(result.stdout)["gc_undo_period_ms"] == 48 * 3_600_000


def test_gateway_reads_a_table_but_does_not_change_it(attach, store):
    process = attach()
    process.run_sql("CREATE TABLE orders AS SELECT 1 AS id")
    bucket = BucketClient(store, store.nodes[0], "main.orders")
    keys = bucket.list_keys()
    (key,) = (key for key in keys if key.startswith("data/"))
    assert bucket.get(key).startswith(b"PAR1")
    upload_id = bucket.create_upload("data/large")
    etags = {1: bucket.put("data/large", b"1", uploadId=upload_id, partNumber=1)}
    for response in (
        bucket.complete_upload("data/large", upload_id, etags),
        bucket.request("PUT", "data/rows.parquet", bucket.get(key)),
        bucket.request("PUT", key, b"other"),
        bucket.copy(f"main.orders/{key}", "data/copy"),
        bucket.request("DELETE", key),
        bucket.delete_keys(keys),
    ):
        assert get_error(response) == "403 AccessDenied"
    BucketClient(store, store.nodes[1], "other").copy(f"main.orders/{key}", "copy").expect(200)
    assert process.run_sql("FROM orders") == [[1]]


def test_foreign_part_is_named_and_its_table_can_be_dropped(attach, store):
    process = attach()
    process.run_sql("CREATE TABLE t AS SELECT 1 AS id")
    store.nodes[0].publish("main.t", "data/foreign", {"data": b"1"}).expect(200)
    with pytest.raises(SqlError, match=r"data/foreign.*SQL has not written"):
        process.run_sql("FROM t")
    process.run_sql("DROP TABLE t")


def test_snapshot_is_a_table(attach, store):
    process = attach()
    process.run_sql("CREATE TABLE users AS SELECT 1 AS id")
    for _ in range(2):
        store.run_deed("snapshot", "main.users", "main.users_dev")
        assert process.run_sql("INSERT INTO users_dev VALUES (2); FROM users_dev ORDER BY id") == [
            [1],
            [2],
        ]
        process.run_sql("DROP TABLE users_dev")
    assert process.run_sql("FROM users") == [[1]]
