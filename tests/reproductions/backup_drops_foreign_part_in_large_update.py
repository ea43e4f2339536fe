#!/usr/bin/env python3
"""BAK4: an update of over 10,000 changes must not remove a part of another writer.

A node of the destination leads the table. A proxy delays its reply to the listing that precedes the
switch, until a client has published a part. With --control, the client publishes before the run.
"""

import contextlib
import socket

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    list_parts,
    put_part,
    run_main,
)
from _deployment import read_part, report_findings
from _reports import PartitionProxy

BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")
REMOVED_PART_COUNT = 10_001
MIN_LISTING_BYTES = 8192


class ListingProxy(PartitionProxy):
    """Calls `on_listing` before it forwards a piece of a large reply."""

    def __init__(self, target_port):
        self.on_listing = lambda: None
        super().__init__(target_port)

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            is_reply = source.getpeername()[1] == self.target_port
            while chunk := source.recv(1 << 16):
                if is_reply and len(chunk) >= MIN_LISTING_BYTES:
                    self.on_listing()
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_RDWR)


def main():
    with OperatorDeployment() as deployment:
        source_node = deployment.start_node("a")
        put_part(source_node, "t", "first", {"data": b"first"})
        deployment.run_json(*BACKUP_COMMAND)
        commit_mutations(source_node, {"type": "drop", "namespace": "t"})
        # A second transaction makes the run store both, which shows that it is about to switch.
        put_part(source_node, "u", "first", {"data": b"first"})

        # These clones stand for the parts of an earlier run, which would take longer to copy.
        earlier_node = deployment.start_node("deed-backup-earlier", prefix="backup")
        clone = {"type": "clone", "namespace": "t", "name": "first"}
        commit_mutations(
            earlier_node, *(clone | {"to_name": f"p{index}"} for index in range(REMOVED_PART_COUNT))
        )
        earlier_node["process"].terminate()
        earlier_node["process"].wait()

        with socket.create_server(("127.0.0.1", 0)) as listener:
            peer_port = listener.getsockname()[1]
        proxy = ListingProxy(peer_port)
        node = deployment.start_process(
            [
                *("deed", "node", "--server-id", "b", "--listen", "127.0.0.1:0"),
                *("--pool", "s3://deed/backup", "--endpoint", deployment.endpoint),
                *("--peer-listen", f"127.0.0.1:{peer_port}", "--peer-advertise", proxy.address),
            ]
        )
        commit_mutations(node, {"type": "remove", "namespace": "t", "name": "first"})
        outcomes = []

        def publish_before_switch():
            if not outcomes and list_parts(node, ".deed-backup", prefix="pending-enabled"):
                outcomes.append(put_part(node, "t", "foreign", {"data": b"foreign"}))

        if IS_CONTROL:
            outcomes.append(put_part(node, "t", "foreign", {"data": b"foreign"}))
        proxy.on_listing = publish_before_switch
        result = deployment.run_command(*BACKUP_COMMAND)
        print(f"backup: exit code {result.returncode} {result.stderr.strip()}")
        check_setup(outcomes, "the proxy saw no listing before the switch")
        report_findings(
            [f"the run exited with {result.returncode}, and removed the part of another writer"]
            * (read_part(node, "t", "foreign") != (200, b"foreign")),
            "the foreign part is intact",
        )


run_main(main)
