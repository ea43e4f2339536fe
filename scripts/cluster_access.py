"""The commands, credentials and HTTP calls of a cluster whose addresses the caller chooses."""

import contextlib
import dataclasses
import functools
import http.client
import json
import random
import socket
import ssl
import subprocess
import urllib.request
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from deed_processes import TIMEOUT_S
from processes import JsonObject

ACCESS_KEY_ID = "deed-access-key"
POOL_URL = "s3://deed/pool"
# Below the ports of `deed cluster up`, and the ephemeral ones, which a connection may hold.
PORT_RANGE = (10_000, 20_000)


def find_free_ports(count: int) -> range:
    for _ in range(100):
        first_port = random.randrange(PORT_RANGE[0], PORT_RANGE[1] - count)
        with contextlib.suppress(OSError):
            for port in range(first_port, first_port + count):
                with socket.socket() as probe:  # SO_REUSEADDR would accept a reserved port.
                    probe.bind(("127.0.0.1", port))
            return range(first_port, first_port + count)
    raise OSError(f"no {count} consecutive free ports in {PORT_RANGE}")


def create_certificate(directory: Path, name: str, address: str = "127.0.0.1") -> tuple[Path, Path]:
    """Returns the paths of a new self-signed certificate for `address` and of its key."""
    certificate, key = directory / f"{name}.pem", directory / f"{name}.key"
    command = ["openssl", "req", "-x509", "-nodes", "-subj", f"/CN={name}", "-newkey", "ed25519"]
    command += ["-addext", f"subjectAltName=IP:{address}"]
    subprocess.run([*command, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    return certificate, key


@functools.cache
def create_opener(ca_file: Path | None) -> urllib.request.OpenerDirector:
    """The caller's proxy settings do not apply to a cluster of its own."""
    context = ssl.create_default_context(cafile=ca_file) if ca_file else None
    return urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )


@dataclasses.dataclass(frozen=True)
class HttpCaller:
    """Its methods raise OSError unless the response is complete and has a 2xx status."""

    token: str | None = None
    ca_file: Path | None = None
    timeout_s: float = TIMEOUT_S

    def fetch_bytes(self, url: str, method: str = "GET", body: bytes | None = None) -> bytes:
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        request = urllib.request.Request(url, body, headers, method=method)
        try:
            with create_opener(self.ca_file).open(request, timeout=self.timeout_s) as response:
                return bytes(response.read())
        except http.client.HTTPException as error:
            raise ConnectionError(f"{method} {url} got an incomplete response") from error

    def fetch_json(self, url: str, method: str = "GET", body: bytes | None = None) -> Any:
        return json.loads(self.fetch_bytes(url, method, body) or "{}")

    def get_store_statistics(self, endpoint: str, prefix: str = "") -> JsonObject:
        statistics: JsonObject = self.fetch_json(f"{endpoint}/_emulator/stats?prefix={prefix}")
        return statistics

    def configure_emulator(self, endpoint: str, name: str, settings: object) -> None:
        """`name` is `faults` or `limits`."""
        self.fetch_bytes(f"{endpoint}/_emulator/{name}", "PUT", json.dumps(settings).encode())


@dataclasses.dataclass(frozen=True)
class ClusterAccess:
    """Describes the processes of a cluster as cluster.json does, for `processes.Process`."""

    endpoint: str
    secret: str  # The store's secret access key, and the token of the emulator and of the nodes.
    ca_file: Path | None = None  # Of the store.

    def create_caller(self, timeout_s: float = TIMEOUT_S) -> HttpCaller:
        return HttpCaller(self.secret, self.ca_file, timeout_s)

    def get_environment(self, client: str = "") -> dict[str, str]:
        """The emulator's fault rules can select `client`."""
        return {
            "DEED_POOL": POOL_URL,
            "DEED_TOKEN": self.secret,
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": f"{ACCESS_KEY_ID}.{client}" if client else ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": self.secret,
        } | ({"AWS_CA_BUNDLE": str(self.ca_file)} if self.ca_file else {})

    def describe_emulator(
        self, binary_directory: Path, listen_address: str, arguments: Iterable[object]
    ) -> JsonObject:
        command = [str(binary_directory / "deed-emulator"), f"--listen={listen_address}"]
        command += [f"--access-key-id={ACCESS_KEY_ID}", f"--secret-access-key={self.secret}"]
        return {"command": [*command, *map(str, arguments)], "env": self.get_environment()}

    def describe_node(
        self,
        binary_directory: Path,
        url: str,
        settings: Mapping[str, object],
        arguments: Iterable[str] = (),
    ) -> JsonObject:
        """`settings` has options of `deed node` by name, at least `server-id`."""
        server_id = str(settings["server-id"])
        options = [f"--{name}={value}" for name, value in settings.items()]
        return {
            "server_id": server_id,
            "url": url,
            "command": [str(binary_directory / "deed"), "node", *options, *arguments],
            "env": self.get_environment(server_id),
        }
