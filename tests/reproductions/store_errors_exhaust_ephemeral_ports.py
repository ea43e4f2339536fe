"""After half a minute of errors from the store, a busy node cannot connect to it for 20 s or more.

The emulator has an address outside loopback in a private network namespace with default settings,
so the kernel does not reuse ports in TIME_WAIT, as for any remote store. During the outage, every
request gets 500 or 503, and 1,000 clients wait for their reads. The outage ends after 45 s, or
once the node has used all ephemeral ports. With --control, only 10 clients wait.
"""

import collections
import contextlib
import http.client
import json
import os
import socket
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

from _deployment import (
    STORE_CREDENTIALS,
    Deployment,
    build_tar,
    generate_operation_id,
    publish_part,
    report_findings,
    send_request,
)
from _recovery import enter_network_namespace
from _stress_helpers import IS_CONTROL, fail_setup, open_connection, run_threads, sum_counters

STORE_HOST = "10.1.0.254"
MAX_OUTAGE_DURATION_S = 45
MAX_RECOVERY_DURATION_S = 10
CLIENT_COUNT = 10 if IS_CONTROL else 1000


def set_faults(deployment, faults):
    """Uses another source address, whose ports the node does not take."""
    headers = {"Authorization": f"Bearer {STORE_CREDENTIALS[1]}"}
    address = urlsplit(deployment.endpoint).netloc
    connection = http.client.HTTPConnection(address, timeout=60, source_address=("127.0.0.1", 0))
    with contextlib.closing(connection):
        connection.request("PUT", "/_emulator/faults", json.dumps(faults), headers)
        if connection.getresponse().status != 200:
            fail_setup(f"the emulator rejects the faults {faults}")


def can_connect(url):
    try:
        socket.create_connection((STORE_HOST, urlsplit(url).port)).close()
    except OSError:
        return False
    return True


def count_time_wait_sockets():
    return sum(line.split()[3] == "06" for line in Path("/proc/net/tcp").read_text().splitlines())


def try_publish(node):
    target = f"/v1/namespaces/table/parts/{os.urandom(8).hex()}?timeout_ms=2000"
    headers = {"Idempotency-Key": generate_operation_id()}
    return json.loads(send_request(node["url"], "PUT", target, build_tar({"a": b"a"}), headers)[1])


enter_network_namespace()
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
subprocess.run(["ip", "address", "add", STORE_HOST, "dev", "lo"], check=True)
with Deployment() as deployment:
    command = ["deed-emulator", f"--listen={STORE_HOST}:0", "--threads=2", "--latency=none"]
    command += [f"--access-key-id={STORE_CREDENTIALS[0]}"]
    command += [f"--secret-access-key={STORE_CREDENTIALS[1]}"]
    deployment.endpoint = deployment.start_process(command)["endpoint"]
    node = deployment.start_node("server-0")
    paths = {}

    def prepare_read(index):
        version = publish_part(node, "table", f"p{index}", os.urandom(1000))[1]["parts"][0][
            "version"
        ]
        paths[index] = f"/v1/namespaces/table/parts/p{index}/files/data?version={version}"
        send_request(node["url"], "HEAD", paths[index])

    run_threads(CLIENT_COUNT, prepare_read)
    statuses = collections.Counter()

    def read_part(index):
        with open_connection(node) as connection, contextlib.suppress(OSError):
            connection.request("GET", paths[index] + "&timeout_ms=80000")
            statuses[connection.getresponse().status] += 1

    set_faults(deployment, {"error_before_apply": 1, "read_error": 1})
    readers = threading.Thread(target=run_threads, args=(CLIENT_COUNT, read_part))
    readers.start()
    start_time = time.monotonic()
    while time.monotonic() < start_time + MAX_OUTAGE_DURATION_S and can_connect(
        deployment.endpoint
    ):
        time.sleep(1)
    time.sleep(1)
    set_faults(deployment, {})
    end_time = time.monotonic()
    socket_count = count_time_wait_sockets()
    errors = []
    while (outcome := try_publish(node))["outcome"] != "committed" and len(errors) < 40:
        errors.append(outcome["message"])
    duration_s = time.monotonic() - end_time
    readers.join()
    print(errors[-1:], sum_counters([node])["net.http_connection_opened"], "connections")
    message = (
        f"the first publish committed {duration_s:.0f} s after an outage of "
        f"{end_time - start_time:.0f} s, which left {socket_count} sockets in TIME_WAIT; "
        f"statuses of the reads: {dict(statuses)}"
    )
    report_findings([message] if duration_s > MAX_RECOVERY_DURATION_S else [], message)
