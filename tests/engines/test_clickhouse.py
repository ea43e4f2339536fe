"""Real ClickHouse on the pool: through the gateway, and with part directories as native parts."""

from pathlib import Path

from clickhouse import ClickHouse, format_disk_setting
from fault_scenarios import BROWNOUT
from gateway_client import BucketClient, get_gateway_env, has_invocation_ids
from harness import read_directory, run_deed, wait_until

TABLES = ("db.pooled", "db.reference")
# The last insert makes a wide part, with a column file that needs a multipart upload.
ROW_COUNTS = (1000, 3000, 10, 5000, 300_000)
PROMPT_CLEANUP = (
    "old_parts_lifetime = 0",
    "merge_tree_clear_old_parts_interval_seconds = 1",
    "cleanup_delay_period = 1",
    "max_cleanup_delay_period = 1",
    "cleanup_delay_period_random_add = 0",
)


def get_counter(cluster, name):
    return sum(node.get_status()["counters"].get(name, 0) for node in cluster.nodes)


def insert_parts(server, table):
    for index, row_count in enumerate(ROW_COUNTS):
        server.insert_rows(table, sum(ROW_COUNTS[:index]), row_count)


def compare_tables(server):
    pooled, reference = map(server.run_queries, TABLES)
    assert pooled == reference
    return pooled


def test_merge_tree_through_the_gateway_during_a_brownout(start_cluster, tmp_path):
    cluster = start_cluster(2, "--latency", "s3", "--gc-interval", "1", "--gc-retention", "0")
    leader, forwarder = cluster.nodes
    bucket = BucketClient(cluster, leader, "tables")
    bucket.request("PUT").expect(200)
    env = get_gateway_env(cluster, forwarder)
    cluster.set_faults(**BROWNOUT)

    with ClickHouse(tmp_path / "server", env) as server:
        server.create_table("db.pooled", format_disk_setting(env, "tables"), *PROMPT_CLEANUP)
        server.create_table("db.reference", *PROMPT_CLEANUP)
        for table in TABLES:
            insert_parts(server, table)
        assert compare_tables(server)[0].startswith(f"{sum(ROW_COUNTS)}\t")
        for statement in (
            "OPTIMIZE TABLE {} FINAL",
            "ALTER TABLE {} UPDATE amount = 7 WHERE id % 3 = 0 SETTINGS mutations_sync = 1",
            "ALTER TABLE {} DELETE WHERE category = 'c2' SETTINGS mutations_sync = 1",
        ):
            for table in TABLES:
                server.execute(statement.format(table))
            results = compare_tables(server)
        assert [part[1] for part in server.list_parts("db.pooled")] == ["Wide"]
        assert has_invocation_ids(cluster, "tables")
        assert "tables/s3-uploads" in leader.request("GET", "/v1/namespaces").json["namespaces"]
        # The restarted server reads after the collector has deleted the data of replaced parts.
        wait_until(lambda: get_counter(cluster, "gc.deleted_bytes") > 30_000_000)

    for node in cluster.nodes:
        node.kill()
        cluster.restart_node(node)
    with ClickHouse(tmp_path / "server", env) as server:
        assert compare_tables(server) == results
        for table in TABLES:
            server.insert_rows(table, 10**6, 1000)
        assert compare_tables(server) != results
        assert (
            server.execute("CHECK TABLE db.pooled SETTINGS check_query_single_value_result = 1")
            == "1\n"
        )
        cluster.run_deed("fsck", "--verify-data")
        server.execute("DROP TABLE db.pooled SYNC")
    assert bucket.list_keys() == []
    assert sum(cluster.get_store_statistics()["faults"].values()) > 0


def test_plain_rewritable_disk_keeps_a_table_without_local_metadata(start_cluster, tmp_path):
    cluster = start_cluster(2, "--latency", "s3", "--gc-interval", "1", "--gc-retention", "0")
    leader, forwarder = cluster.nodes
    bucket = BucketClient(cluster, leader, "plain")
    bucket.request("PUT").expect(200)
    env = get_gateway_env(cluster, forwarder)
    settings = (format_disk_setting(env, "plain", "s3_plain_rewritable"), "table_disk = 1")

    with ClickHouse(tmp_path / "first", env) as server:
        server.create_table("db.pooled", *settings, *PROMPT_CLEANUP)
        server.create_table("db.reference", *PROMPT_CLEANUP)
        for table in TABLES:
            server.insert_rows(table, 0, 3000)
            server.insert_rows(table, 3000, 2000)
        leader.kill()
        for table in TABLES:
            server.insert_rows(table, 10**6, 1000)
            server.execute(f"OPTIMIZE TABLE {table} FINAL")
        results = compare_tables(server)
        assert results[0].startswith("6000\t")

    # The disk allows one writer, so the second server starts after the first has ended.
    with ClickHouse(tmp_path / "second", env) as server:
        server.attach_table("db.pooled", *settings)
        assert server.run_queries("db.pooled") == results


def test_part_directories_move_between_servers(cluster, namespace, tmp_path):
    publisher, fetcher = cluster.nodes[:2]
    env = get_gateway_env(cluster, publisher)
    with ClickHouse(tmp_path / "source", env) as source:
        source.create_table("db.events", "max_bytes_to_merge_at_max_space_in_pool = 0")
        insert_parts(source, "db.events")
        expected_results = source.run_queries("db.events")
        parts = source.list_parts("db.events")
        assert [part[1] for part in parts] == ["Compact"] * 4 + ["Wide"]
        for name, _, directory in parts:
            run_deed("publish", namespace, name, directory, "--node", publisher.url)

    with ClickHouse(tmp_path / "target", env) as target:
        target.create_table("db.events", "max_bytes_to_merge_at_max_space_in_pool = 0")
        data_path = target.execute(
            "SELECT data_paths[1] FROM system.tables WHERE name = 'events' AND database = 'db'"
        )
        assert fetcher.list_names(namespace) == [part[0] for part in parts]
        for name, _, directory in parts:
            output_directory = Path(data_path.strip()) / "detached" / name
            run_deed("fetch", namespace, name, output_directory, "--node", fetcher.url)
            assert read_directory(output_directory) == read_directory(Path(directory))
            target.execute(f"ALTER TABLE db.events ATTACH PART '{name}'")
        assert target.run_queries("db.events") == expected_results
