#!/usr/bin/python3
"""One bit of one PUT body changes between a node and the store. Ceph RGW and SeaweedFS ignore
x-amz-checksum-crc32c.

--store=seaweedfs (default), ceph, minio or emulator. The last two verify the checksum, and the
script exits with 0. With --control, the proxy changes no bit. The probe may also refuse the store;
that counts as correct.
"""

import os
import time

from _assumptions import IS_CONTROL, StoreDeployment, StoreProxy, get_option, require_setup
from _deployment import publish_part, read_part, report_findings


class CorruptingProxy(StoreProxy):
    """Inverts one bit in the first PUT body that contains `marker`, at `offset` bytes from the
    marker.
    """

    marker = None

    def handle_exchange(self, method, target, headers, body):
        marker = self.marker
        if method == "PUT" and marker and marker in body:
            self.marker = None
            if not IS_CONTROL:
                index = body.index(marker) + self.offset
                body = body[:index] + bytes([body[index] ^ 1]) + body[index + 1 :]
        return self.forward_request(method, target, headers, body)


def publish_until_final(node, name, content):
    status, reply = publish_part(node, "events", name, content)
    require_setup(status == 200, f"publish of {name}: {status} {reply}")


with StoreDeployment(get_option("--store", "seaweedfs")) as deployment:
    proxy = CorruptingProxy(deployment.endpoint)
    deployment.endpoint = proxy.url
    probe = deployment.run_command("probe")
    if probe.returncode != 0:
        require_setup("checksum" in probe.stderr.lower(), f"deed probe: {probe.stderr}")
        report_findings([], "the probe refuses a store that ignores checksums")
    writer = deployment.start_node("server-a")
    parts = {"small": os.urandom(2000), "large": os.urandom(3 << 20)}
    for name, content in parts.items():
        proxy.offset, proxy.marker = 10, content[:32]
        publish_until_final(writer, name, content)
        require_setup(proxy.marker is None, f"no PUT contained the bytes of {name}")
    time.sleep(1)
    deployment.endpoint = deployment.store_endpoint
    reader = deployment.start_node("server-b")
    findings = []
    for name, content in parts.items():
        status, body = read_part(reader, "events", name)
        if (status, body) != (200, content):
            findings.append(
                f"the part {name} is committed, but its read gives {status} "
                f"{body[:200].decode(errors='replace').strip()}"
            )
    report_findings(findings, "both committed parts are readable")
