"""The addresses, credentials and settings that all processes of an audit share."""

import contextlib
import dataclasses
import os
import socket
import struct
import time
from pathlib import Path
from typing import NamedTuple

from audit_record import Json
from cluster_access import ClusterAccess

CHUNK_BYTES = 128 << 10
PACK_THRESHOLD_BYTES = 32 << 10
RETENTION_S = 1
SETTLE_TIMEOUT_S = 120  # Bounds the retries after the load, and the wait for the other processes.
GATEWAY_ACCESS_KEY_ID = "audit-gateway"
NONCE_BYTES = 8
CLOCK_REPLY = struct.Struct(f"<{NONCE_BYTES}sd")


class Address(NamedTuple):
    host: str
    port: int

    def format_endpoint(self, port_offset: int = 0) -> str:
        return f"{self.host}:{self.port + port_offset}"


class Server(NamedTuple):
    server_id: str
    api_url: str
    gateway_url: str


@dataclasses.dataclass
class Deployment:
    """A server has its API on the given port, then its gateway, then its peer port. The address
    of a client is the peer address of its embedded node."""

    store: Address
    clock: Address
    servers: list[Address]
    clients: list[Address]
    listen_host: str
    secret: str
    seed: int
    duration_s: float
    output_directory: Path

    def list_servers(self) -> list[Server]:
        return [
            Server(f"server-{index}", *(f"http://{address.format_endpoint(i)}" for i in (0, 1)))
            for index, address in enumerate(self.servers)
        ]

    def list_server_ids(self) -> list[str]:
        embedded_ids = [f"embedded-{index}" for index in range(len(self.clients))]
        return [server.server_id for server in self.list_servers()] + embedded_ids

    def get_listen_address(self, address: Address) -> Address:
        return address._replace(host=self.listen_host)

    def get_access(self) -> ClusterAccess:
        return ClusterAccess(f"http://{self.store.format_endpoint()}", self.secret)

    def get_gateway_secret(self) -> str:
        """A node refuses a gateway secret that is also the store's."""
        return f"gateway-{self.secret}"

    def get_environment(self, server_id: str) -> dict[str, str]:
        return self.get_access().get_environment(server_id) | {
            "DEED_S3_ACCESS_KEY_ID": GATEWAY_ACCESS_KEY_ID,
            "DEED_S3_SECRET_ACCESS_KEY": self.get_gateway_secret(),
        }

    def get_node_settings(self, server_id: str, peer: Address) -> Json:
        return {
            "server-id": server_id,
            "peer-listen": self.get_listen_address(peer).format_endpoint(),
            "peer-advertise": peer.format_endpoint(),
            "gc-interval": 1,
            "gc-retention": RETENTION_S,
            "pack-threshold": PACK_THRESHOLD_BYTES,
            "chunk-size": CHUNK_BYTES,
        }

    def get_time_s(self) -> float:
        """Returns a time of the reference clock that lies within this call.

        Every recorded time comes from that one clock, so the check assumes nothing about the skew
        or drift of the machines' clocks. A slow reply only widens the interval of a call.
        """
        deadline_s = time.monotonic() + SETTLE_TIMEOUT_S
        while time.monotonic() < deadline_s:
            nonce = os.urandom(NONCE_BYTES)  # Identifies the late reply to an earlier request.
            with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as connection:
                connection.settimeout(0.5)
                connection.sendto(nonce, self.clock)
                reply_nonce, time_s = CLOCK_REPLY.unpack(connection.recv(CLOCK_REPLY.size))
                if reply_nonce == nonce:
                    return float(time_s)
        raise TimeoutError(f"no reply from the clock at {self.clock} in {SETTLE_TIMEOUT_S} s")

    def serve_clock(self) -> None:
        """Serves the reference clock, which starts at zero. Never returns."""
        origin_s = time.monotonic()
        with socket.socket(type=socket.SOCK_DGRAM) as listener:
            listener.bind(self.get_listen_address(self.clock))
            while True:
                nonce, sender = listener.recvfrom(NONCE_BYTES)
                listener.sendto(CLOCK_REPLY.pack(nonce, time.monotonic() - origin_s), sender)
