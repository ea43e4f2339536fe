"""A download whose client stops reading holds no buffer, and continues with the right bytes."""

import contextlib
import http.client
import os

import pytest
from gateway_client import MIB, get_gateway_env
from harness import TIMEOUT_S, format_path, wait_until
from signed_request import sign_request


@pytest.mark.parametrize("uses_gateway", [False, True])
def test_idle_downloads_hold_no_buffer_and_are_not_reset(start_cluster, uses_gateway):
    cluster = start_cluster(1, "--in-memory")
    (node,) = cluster.nodes
    content = os.urandom(24 * MIB + 3)
    node.publish("table", "part", {"data": content}).expect(200)
    url, target, headers = node.url, format_path("table", "parts", "part", "files", "data"), {}
    if uses_gateway:
        environment = get_gateway_env(cluster, node)
        url, target = environment["AWS_ENDPOINT_URL"], "/table/part"
        headers = sign_request(environment, "GET", target, b"", None, None)
    with contextlib.ExitStack() as connections:
        responses = []
        for _ in range(48):  # A third of the budget of 448 MiB admits 37 batches.
            connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=TIMEOUT_S)
            connections.callback(connection.close)
            connection.request("GET", target, headers=headers)
            responses.append(connections.enter_context(connection.getresponse()))
        for begin, end in [(0, 3 * MIB + 1), (3 * MIB + 1, len(content))]:
            wait_until(lambda: node.get_status()["buffered_bytes"] < MIB, "free buffers")
            expected = content[begin:end]
            assert all(response.read(end - begin) == expected for response in responses)
    assert node.get_status()["counters"].get("net.clients_closed_for_memory", 0) == 0
