"""A write whose client has left must not undo later writes (S92)."""

import http.client
import signal
import socket
import ssl
import urllib.parse

import pytest
from gateway_client import BucketClient, create_tries
from harness import (
    create_certificate,
    create_operation_id,
    create_tar,
    format_path,
    run_node,
    wait_until,
)
from signed_request import sign_request


def send_without_reading(url, method, target, body=b"", headers=None):
    """Returns the connection."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=60)
    connection.request(method, target, body or None, headers or {})
    return connection


def get_counter(node, name):
    return node.get_status()["counters"].get(name, 0)


@pytest.mark.parametrize(
    ("method", "body", "headers"),
    [("PUT", b"older", {}), ("DELETE", b"", {}), ("PUT", b"older", create_tries("call")[0])],
)
def test_a_paused_gateway_drops_an_abandoned_write(start_cluster, method, body, headers):
    cluster = start_cluster(2, "--in-memory")
    leader, paused = cluster.nodes
    client = BucketClient(cluster, leader, "bucket")
    client.put("key", b"initial")
    env = BucketClient(cluster, paused, "bucket").env
    headers = sign_request(env, method, "/bucket/key", body, headers)
    paused.send_signal(signal.SIGSTOP)
    send_without_reading(env["AWS_ENDPOINT_URL"], method, "/bucket/key", body, headers).close()
    client.put("key", b"newer")
    paused.send_signal(signal.SIGCONT)
    wait_until(lambda: get_counter(paused, "gateway.requests") == 1)
    assert client.get("key") == b"newer"


def test_a_paused_node_drops_an_abandoned_mutation_without_a_key(start_cluster):
    leader, paused = start_cluster(2, "--in-memory").nodes
    leader.publish("t", "part", {"f": b"initial"}).expect(200)
    body = create_tar({"f": b"older"})
    headers = {"Content-Length": str(len(body)), "Expect": "100-continue"}
    target = format_path("t", "parts", "part") + "?overwrite=true"
    connection = send_without_reading(paused.url, "PUT", target, headers=headers)
    assert b" 100 " in connection.sock.recv(1000)
    paused.send_signal(signal.SIGSTOP)
    connection.send(body)
    connection.close()
    leader.publish("t", "part", {"f": b"newer"}, overwrite="true").expect(200)
    paused.send_signal(signal.SIGCONT)
    paused.kill(signal.SIGTERM)  # The node finishes its running requests first.
    assert leader.read_part("t", "part") == {"f": b"newer"}


def test_close_notify_abandons_a_mutation_although_the_socket_stays_open(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    (leader,) = cluster.nodes
    leader.publish("t", "part", {"f": b"initial"}).expect(200)
    certificate, key = create_certificate(tmp_path, "node")
    arguments = ["--dir", cluster.directory, "--server-id", "paused", "--listen", "127.0.0.1:0"]
    arguments += ["--tls-certificate-file", certificate, "--tls-key-file", key]
    body = create_tar({"f": b"older"})
    headers = {"Content-Length": str(len(body)), "Expect": "100-continue"}
    target = format_path("t", "parts", "part") + "?overwrite=true"
    with run_node(tmp_path / "log", *arguments) as paused:  # It finishes its requests at the end.
        connection = http.client.HTTPSConnection(
            urllib.parse.urlsplit(paused.url).netloc,
            timeout=60,
            context=ssl.create_default_context(cafile=certificate),
        )
        connection.request("PUT", target, headers=headers)
        assert b" 100 " in connection.sock.recv(1000)
        paused.send_signal(signal.SIGSTOP)
        connection.send(body)
        connection.sock.setblocking(False)
        with pytest.raises(ssl.SSLWantReadError):
            connection.sock.unwrap()
        leader.publish("t", "part", {"f": b"newer"}, overwrite="true").expect(200)
        paused.send_signal(signal.SIGCONT)
    connection.close()
    assert leader.read_part("t", "part") == {"f": b"newer"}


@pytest.mark.parametrize("has_key", [False, True])
def test_a_half_closed_client_gets_the_outcome_of_its_mutation(start_cluster, has_key):
    (node,) = start_cluster(1, "--in-memory").nodes
    headers = {"Idempotency-Key": create_operation_id()} if has_key else {}
    target, body = format_path("t", "parts", "part"), create_tar({"f": b"1"})
    node.send_signal(signal.SIGSTOP)
    connection = send_without_reading(node.url, "PUT", target, body, headers)
    connection.sock.shutdown(socket.SHUT_WR)
    node.send_signal(signal.SIGCONT)
    assert connection.getresponse().status == 200
    connection.close()
    assert node.read_part("t", "part") == {"f": b"1"}
