"""Retries and failover of the Python client."""

import os
import signal

import deedstore as deed
import pytest
from client_fixtures import (
    create_client,
    expect_committed,
    list_names,
    reserve_refusing_url,
    run_proxy,
)
from harness import read_directory, wait_until, write_directory

FILES = {"a": os.urandom(1024), "b": os.urandom(2 << 20)}


def test_lost_publish_response_is_committed_once(cluster, namespace):
    with run_proxy(cluster.nodes[0], "/parts/") as lossy, run_proxy(cluster.nodes[1]) as healthy:
        client = create_client(lossy.url, healthy.url)
        outcome = expect_committed(client.publish(namespace, "p", FILES))
        part = client.resolve(namespace, "p")
    assert (part.owner, part.version) == ("server-0", outcome.parts[0].version)
    assert [key for _, _, key in lossy.requests] == [outcome.operation_id]
    assert [key for _, _, key in healthy.requests] == [outcome.operation_id, None]


@pytest.mark.parametrize("damaged_text", ["/uploads", "/transactions"])
def test_lost_transaction_response_is_committed_once(cluster, namespace, damaged_text):
    cluster.nodes[0].publish(namespace, "source", FILES).expect(200)
    with run_proxy(cluster.nodes[0], damaged_text) as lossy:
        client = create_client(lossy.url, cluster.nodes[1].url)
        merge = [deed.Remove(namespace, "source"), deed.Put(namespace, "merged", FILES)]
        expect_committed(client.commit(merge))
    # Only the release of the upload may follow the damaged request.
    assert damaged_text in [path for _, path, _ in lossy.requests if "/uploads/" not in path][-1]
    assert list_names(client, namespace) == ["merged"]


def test_error_after_a_lost_response_is_unresolved(cluster, namespace, tmp_path):
    directory = write_directory(tmp_path / "part", FILES)
    with run_proxy(cluster.nodes[0], "/parts/", on_damage=(directory / "b").unlink) as lossy:
        client = create_client(lossy.url, cluster.nodes[1].url)
        outcome = client.publish(namespace, "p", directory)
    assert isinstance(outcome, deed.Unresolved) and "No such file" in outcome.message
    client = create_client(cluster.nodes[1].url)
    expect_committed(client.wait_for_operation(outcome.namespace, outcome.operation_id))


def test_error_after_a_refused_connection_is_raised(cluster, namespace):
    with reserve_refusing_url() as url, pytest.raises(deed.InvalidRequestError, match="name"):
        create_client(url, cluster.nodes[0].url).publish(namespace, "x" * 1025, {})


# The first file of the archive ends at byte 1,536, where the archive could pass for complete.
@pytest.mark.parametrize("sent_body_bytes", [0, 1536, 100_000])
def test_truncated_reads_are_repeated(cluster, namespace, tmp_path, sent_body_bytes):
    cluster.nodes[0].publish(namespace, "p", FILES).expect(200)
    part = create_client(cluster.nodes[0].url).resolve(namespace, "p")
    with run_proxy(cluster.nodes[0], "/parts/", sent_body_bytes) as lossy:
        urls = (lossy.url, cluster.nodes[1].url)
        assert create_client(*urls).read_part(part) == FILES
        assert create_client(*urls).open_file(part, "b").read() == FILES["b"]
        create_client(*urls).fetch(part, tmp_path / "copy")
        assert len(lossy.requests) == 3
        with pytest.raises(deed.UnavailableError):
            create_client(lossy.url, timeout_s=0.2).fetch(part, tmp_path / "failed")
    assert os.listdir(tmp_path) == ["copy"] and read_directory(tmp_path / "copy") == FILES


def test_no_reachable_node():
    with reserve_refusing_url() as url:
        client = create_client(url, timeout_s=0.2)
        outcome = client.commit([deed.Rename("u", "p", "p", to_namespace="t")])
        assert isinstance(outcome, deed.Unresolved) and outcome.namespace == "t"
        assert f"{url}: ConnectionRefusedError" in outcome.message
        with pytest.raises(deed.UnavailableError, match="ConnectionRefusedError"):
            client.resolve("t", "p")
        assert not client.is_ready(url)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_upload_is_staged_again_after_its_node_fails(start_cluster, signal_number):
    cluster = start_cluster(2, "--in-memory")
    client = create_client(*(node.url for node in cluster.nodes), try_timeout_s=2)
    upload = client.stage(FILES)
    [failed_node] = [node for node in cluster.nodes if node.url == upload.node_url]
    failed_node.send_signal(signal_number)
    expect_committed(client.commit([deed.Put("t", "p", upload)]))
    part = client.resolve("t", "p")
    assert part.owner != failed_node.server_id and client.read_part(part) == FILES


def test_store_outage_is_unresolved_until_a_retry(start_cluster):
    cluster = start_cluster(2, "--in-memory")
    urls, mutations = [node.url for node in cluster.nodes], [deed.Put("t", "p", FILES)]
    cluster.set_faults(error_before_apply=1)
    outcome = create_client(*urls, timeout_s=1, try_timeout_s=0.3).commit(mutations)
    assert isinstance(outcome, deed.Unresolved)
    cluster.set_faults()
    client = create_client(*urls)
    expect_committed(client.commit(mutations, operation_id=outcome.operation_id))
    assert client.read_part(client.resolve("t", "p")) == FILES


def test_client_leaves_a_degraded_node(start_cluster, namespace):
    cluster = start_cluster(3, "--in-memory", "--latency", "s3")
    slow = cluster.nodes[0]
    client = create_client(slow.url, cluster.nodes[1].url)
    expect_committed(client.publish(namespace, "first", {"a": b"a"}))
    cluster.set_faults(client="server-0", latency_multiplier=50)
    expect_committed(client.publish(namespace, "second", {"a": b"a"}))
    wait_until(lambda: slow.request("GET", "/healthz").status == 503)
    assert b"deed_degraded 1" in slow.request("GET", "/metrics", timeout_ms=1).body
    for name in ("third", "fourth"):
        expect_committed(client.publish(namespace, name, {"a": b"a"}))
    assert client.resolve(namespace, "fourth").owner == "server-1"
