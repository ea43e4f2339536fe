"""Nodes without `--peer-listen`, each in its own network namespace."""

import concurrent.futures
import contextlib
from pathlib import Path

import pytest
from harness import DEED, create_tar, format_path
from network_cluster import MissingPrivilegeError, NetworkCluster


def publish_from_two_nodes(directory, subnet):
    """Returns the status and the log of each node. Leaves the thread in a new network namespace."""
    cluster = NetworkCluster(Path(DEED), directory, subnet, sets_peer_listen=False)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop)
        cluster.start_in_namespaces(2, [])
        for node in cluster.nodes:
            url = node.url + format_path("table", "parts", node.server_id)
            assert (
                cluster.send_request(url, "PUT", create_tar({"f": b"1"}))["outcome"] == "committed"
            )
        return [(cluster.get_status(node), node.log_path.read_text()) for node in cluster.nodes]


def run_in_subnet(directory, subnet):
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        try:
            return thread.submit(publish_from_two_nodes, directory, subnet).result()
        except MissingPrivilegeError as error:
            pytest.skip(str(error))


def test_nodes_in_a_private_network_forward_to_each_other(tmp_path):
    (first, _), (second, _) = run_in_subnet(tmp_path, "10.0.0")
    assert first["peer_address"].startswith("10.0.0.1:")
    assert second["peer_address"].startswith("10.0.0.2:")
    assert (first["led_namespaces"], second["led_namespaces"]) == (["table"], [])


def test_nodes_with_public_addresses_listen_on_loopback_and_log_the_unreachable_address(tmp_path):
    (first, first_log), (second, second_log) = run_in_subnet(tmp_path, "192.0.2")
    assert first["peer_address"].startswith("127.0.0.1:")
    assert second["led_namespaces"] == ["table"]
    assert first["peer_address"] in first_log + second_log
    assert "the address 192.0.2.1 that reaches the store is not private" in first_log
