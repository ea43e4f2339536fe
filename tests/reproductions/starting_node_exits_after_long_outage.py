"""A starting node that is cut off from the store for over 5 minutes calls the store unsafe, and
exits.

Its outage begins during its check of the store. The collector of another node deletes the key of
that check after 5 minutes, so the script takes about 6. With --control, the outage lasts 20 s.
"""

import re
import select
import subprocess
import threading
import time

from _deployment import BIN_DIRECTORY, Deployment, report_findings, wait_until
from _stress_helpers import IS_CONTROL, StoreProxy

MAX_OUTAGE_DURATION_S = 20 if IS_CONTROL else 420
UNAVAILABLE = b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n"
probe_keys = []
has_outage_ended = threading.Event()


def fail_request(request):
    """The outage begins with the first conditional overwrite of a probe key."""
    match = re.match(rb"PUT /deed/(pool/probe/\S+)", request)
    if match and re.search(rb"(?im)^if-match:", request) and not probe_keys:
        probe_keys.append(match[1].decode())
    return UNAVAILABLE if probe_keys and not has_outage_ended.is_set() else None


with Deployment() as deployment:
    deployment.start_node("server-0", "--gc-interval=1")
    command = [BIN_DIRECTORY / "deed", "node", "--server-id=server-1", "--pool=s3://deed/pool"]
    command += [f"--endpoint={StoreProxy(deployment.endpoint, fail_request).url}"]
    command += ["--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0"]
    process = subprocess.Popen(
        command,
        env=deployment.environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    deployment.processes.append(process)
    wait_until(lambda: probe_keys, "the node's check of the store")
    start_time = time.monotonic()
    while time.monotonic() < start_time + MAX_OUTAGE_DURATION_S and deployment.list_keys(
        probe_keys[0]
    ):
        time.sleep(1)
    has_outage_ended.set()
    outage = f"an outage of {time.monotonic() - start_time:.0f} s"
    findings = []
    if not select.select([process.stdout], [], [], 60)[0]:
        findings.append(f"the node is not ready 60 s after {outage}")
    elif not process.stdout.readline():
        error = process.stderr.read().strip().splitlines()[-1]
        findings.append(f"after {outage}, the node exited with {process.wait()}: {error}")
    report_findings(findings, f"the node is ready after {outage}")
