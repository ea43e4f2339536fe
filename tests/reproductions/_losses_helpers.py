"""Shared code of the scripts about zonal buckets that return empty, and interrupted splits."""

import math
import re
import signal
import socket
import threading
import time

from _assumptions import StoreProxy
from _log import IS_CONTROL
from _repair import commit, fail_setup, get_log_prefix, kill_node, list_segments, publish
from _repair_helpers import has_internal_part, inspect_object, publish_parts
from _shards import run_threads


def start_isolated_node(deployment, server_id, endpoint):
    """Starts a node whose advertised peer port refuses connections, as behind a firewall."""
    unused_socket = socket.socket()
    unused_socket.bind(("127.0.0.1", 0))
    store_endpoint, deployment.endpoint = deployment.endpoint, endpoint
    node = deployment.start_client_node(
        server_id, "--no-gc", "--peer-advertise", f"127.0.0.1:{unused_socket.getsockname()[1]}"
    )
    deployment.endpoint = store_endpoint
    return node | {"unused_socket": unused_socket}


def get_bucket(target):
    return target.split("?")[0].split("/")[1]


def empty_bucket(deployment, bucket, outage_s=1.2):
    """Deletes `bucket`, and creates it again after more than the 1 s that S51 assumes."""
    deployment.delete_zonal_bucket(bucket)
    time.sleep(outage_s)
    deployment.create_zonal_bucket(bucket)


def empty_bucket_during_pause(deployment, bucket, process, clock, is_resumed):
    """Pauses `process` like a virtual machine. With --control, its clocks advance meanwhile."""
    process.send_signal(signal.SIGSTOP)
    pause_time = time.monotonic()
    empty_bucket(deployment, bucket, outage_s=3)
    pause_s = math.ceil(time.monotonic() - pause_time)
    time.sleep(pause_time + pause_s + 0.02 - time.monotonic())
    if not IS_CONTROL:
        clock.set_offset(-pause_s, -pause_s)
    is_resumed.set()
    process.send_signal(signal.SIGCONT)


class ResolutionProxy(StoreProxy):
    """Sets `has_decision` at the first stored decision (S41), and may drop all later PUTs."""

    def __init__(self, endpoint, has_decision, drops_later_writes):
        super().__init__(endpoint)
        self.has_decision, self.drops_later_writes = has_decision, drops_later_writes

    def handle_exchange(self, method, target, headers, body):
        if method == "PUT" and self.drops_later_writes and self.has_decision.is_set():
            return None
        is_decision = method == "PUT" and re.search(rb"\0d[0-9a-f]{16}", body)
        reply = self.forward_request(method, target, headers, body)
        if is_decision and reply[0] == 200:
            self.has_decision.set()
        return reply


def interrupt_resolutions(deployment, blocked_server_ids, *node_options):
    """Splits `t` over the nodes `first`, which leads the root, and `second`. After the decision,
    the
    writes of `blocked_server_ids` fail, and both nodes are killed.

    Returns the contents of the acknowledged parts, and the prefix of the root's log.
    """
    store_endpoint, has_decision = deployment.endpoint, threading.Event()

    def start_node(server_id):
        is_blocked = server_id in blocked_server_ids
        deployment.endpoint = ResolutionProxy(store_endpoint, has_decision, is_blocked).url
        options = ("--no-gc", "--split-load", "60", "--max-shards", "2", *node_options)
        node = deployment.start_node(server_id, *options)
        deployment.endpoint = store_endpoint
        return node

    nodes = [start_node("first")]
    contents = publish_parts(nodes[0], "t", 300)
    log_prefix = get_log_prefix(publish(nodes[0], "t", "load", b"load")[1])
    time.sleep(2)  # The leader flushes its catalog.
    nodes.append(start_node("second"))
    time.sleep(3)  # The nodes learn of each other.

    def overwrite_part(thread_index, _):
        put = {"type": "put", "namespace": "t", "name": f"load_{thread_index}", "empty": True}
        if not has_decision.is_set():
            commit(nodes[thread_index % 2], [put | {"overwrite": True}])
        time.sleep(0.005)

    with run_threads(4, overwrite_part):
        if not has_decision.wait(60):
            fail_setup("timeout after 60 s while waiting for the decision of the split")
        time.sleep(0.15)
        for node in nodes:
            kill_node(node)
    return contents, log_prefix


def find_segments(deployment, log_prefix, field, name_prefix):
    """Returns those of the log's last 12 segments whose `field` has such an internal part."""
    return [
        key
        for key in sorted(list_segments(deployment, log_prefix))[-12:]
        if any(
            has_internal_part(change, field, name_prefix)
            for change in inspect_object(deployment, key).get("changes", [])
        )
    ]


def truncate_object(deployment, key):
    deployment.send_store_request("PUT", key, deployment.send_store_request("GET", key)[:-5])
