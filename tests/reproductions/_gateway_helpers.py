"""Shared code of the scripts about the S3 gateway, scopes and the audit log."""

import contextlib
import http.client
import json
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import quote, urlencode, urlsplit

from _deployment import GATEWAY_CREDENTIALS, build_tar, wait_until
from _gateway import require_setup


class ApiClient:
    """Sends each request of the HTTP API on a new connection, with an optional bearer token."""

    def __init__(self, node, token=None):
        self.host = urlsplit(node["url"]).netloc
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}

    def send_request(self, method, path, body=None, headers=None, **query):
        """Returns the status and the body, which is parsed if it is JSON."""
        if isinstance(body, dict):
            body = json.dumps(body)
        target = path + (f"?{urlencode(query)}" if query else "")
        with contextlib.closing(http.client.HTTPConnection(self.host, timeout=90)) as connection:
            connection.request(method, target, body, self.headers | (headers or {}))
            response = connection.getresponse()
            content = response.read()
        is_json = content and response.getheader("Content-Type") == "application/json"
        return response.status, json.loads(content) if is_json else content

    def get_json(self, path, **query):
        status, reply = self.send_request("GET", path, **query)
        require_setup(status == 200, f"GET {path} got {status}: {reply}")
        return reply

    def send_transaction(self, *mutations, headers=None, **query):
        body = {"mutations": mutations}
        return self.send_request("POST", "/v1/transactions", body, headers, **query)

    def commit_transaction(self, *mutations):
        status, outcome = self.send_transaction(*mutations)
        require_setup(status == 200, f"a transaction got {status}: {outcome}")
        return outcome

    def publish_part(self, namespace, name, content=b"data", **query):
        path = f"{format_namespace_path(namespace)}/parts/{quote(name, safe='')}"
        status, outcome = self.send_request("PUT", path, build_tar({"data": content}), **query)
        require_setup(status == 200, f"the publish of {name!r} got {status}: {outcome}")
        return outcome

    def list_namespaces(self):
        return self.get_json("/v1/namespaces")["namespaces"]

    def read_audit_log(self, namespace):
        entries, query = [], {}
        while (page := self.get_json(f"{format_namespace_path(namespace)}/log", **query))[
            "changes"
        ]:
            entries += page["changes"]
            query = {"after": page["revision"]}
        return entries

    def get_counter(self, name):
        return self.get_json("/v1/status")["counters"].get(name, 0)


def format_namespace_path(namespace):
    return f"/v1/namespaces/{quote(namespace, safe='')}"


def create_empty_put(namespace, name, **fields):
    return {"type": "put", "namespace": namespace, "name": name, "empty": True, **fields}


def create_transfer(mutation_type, namespace, to_namespace):
    return {"type": mutation_type, "namespace": namespace, "to_namespace": to_namespace}


def write_access_file(deployment, text):
    path = Path(deployment.directory.name, "access.toml")
    path.write_text(text)
    return path


def reload_credentials(node, monitor):
    """Sends SIGHUP, and returns once the node has counted the reload."""

    def count_reloads():
        counters = monitor.get_json("/v1/status")["counters"]
        return sum(count for name, count in counters.items() if "reloads" in name)

    previous_count = count_reloads()
    node["process"].send_signal(signal.SIGHUP)
    wait_until(lambda: count_reloads() > previous_count, "the reload")


def run_s3_program(deployment, endpoint, *command):
    """Runs an S3 client with explicit credentials, against the gateway at `endpoint` only."""
    environment = {
        "PATH": deployment.environment["PATH"],
        "HOME": deployment.directory.name,
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ALLOW_HTTP": "true",
        "AWS_PAGER": "",
        "AWS_REGION": "us-east-1",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ACCESS_KEY_ID": GATEWAY_CREDENTIALS[0],
        "AWS_SECRET_ACCESS_KEY": GATEWAY_CREDENTIALS[1],
        "RCLONE_CONFIG": "/dev/null",
        "RCLONE_CONFIG_POOL_TYPE": "s3",
        "RCLONE_CONFIG_POOL_PROVIDER": "Other",
        "RCLONE_CONFIG_POOL_ENDPOINT": endpoint,
        "RCLONE_CONFIG_POOL_REGION": "us-east-1",
        "RCLONE_CONFIG_POOL_ACCESS_KEY_ID": GATEWAY_CREDENTIALS[0],
        "RCLONE_CONFIG_POOL_SECRET_ACCESS_KEY": GATEWAY_CREDENTIALS[1],
    }
    return subprocess.run(
        list(map(str, command)),
        env=environment,
        capture_output=True,
        text=True,
        timeout=150,
        check=False,
    )


class SelectiveReplyLossProxy:
    """Forwards TCP to a gateway. It discards the final reply to the first request for whose head
    `is_selected` holds: it calls `on_lost_reply`, and closes the connection.
    """

    def __init__(self, url, is_selected, on_lost_reply=lambda: None):
        self.target_address = (urlsplit(url).hostname, urlsplit(url).port)
        self.is_selected = is_selected
        self.on_lost_reply = on_lost_reply
        self.selected_connection = None
        self.lost_reply = None
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            server = socket.create_connection(self.target_address)
            for forward in (self.forward_requests, self.forward_replies):
                threading.Thread(target=forward, args=(client, server), daemon=True).start()

    def forward_requests(self, client, server):
        with contextlib.suppress(OSError):
            while data := client.recv(1 << 20):
                if self.selected_connection is None and self.is_selected(
                    data.split(b"\r\n\r\n")[0].lower()
                ):
                    self.selected_connection = server
                server.sendall(data)
        with contextlib.suppress(OSError):
            server.shutdown(socket.SHUT_RDWR)

    def forward_replies(self, client, server):
        with contextlib.suppress(OSError):
            while data := server.recv(1 << 20):
                if server is self.selected_connection and not data.startswith(b"HTTP/1.1 100"):
                    self.lost_reply = data
                    self.on_lost_reply()
                    break
                client.sendall(data)
        with contextlib.suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)


class DelayProxy:
    """Forwards TCP to `target_port` on loopback. While `is_forwarding` is clear, it delays the
    bytes
    that its clients send. It delays each client's FIN by a further second.
    """

    def __init__(self, target_port):
        self.target_port = target_port
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        self.delayed_bytes = 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", self.target_port))
                for forward in (self.forward_requests, self.forward_replies):
                    threading.Thread(target=forward, args=(client, server), daemon=True).start()

    def forward_requests(self, client, server):
        with contextlib.suppress(OSError):
            while data := client.recv(1 << 20):
                if not self.is_forwarding.is_set():
                    self.delayed_bytes += len(data)
                    self.is_forwarding.wait()
                server.sendall(data)
        time.sleep(1)
        with contextlib.suppress(OSError):
            server.shutdown(socket.SHUT_RDWR)

    def forward_replies(self, client, server):
        with contextlib.suppress(OSError):
            while data := server.recv(1 << 20):
                client.sendall(data)


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def start_node_behind_proxy(deployment, server_id, peer_port, advertised_address):
    return deployment.start_process(
        [
            *("deed", "node", "--server-id", server_id, "--pool", "s3://deed/pool"),
            *("--endpoint", deployment.endpoint, "--listen", "127.0.0.1:0"),
            *("--s3-listen", "127.0.0.1:0", "--peer-listen", f"127.0.0.1:{peer_port}"),
            *("--peer-advertise", advertised_address),
        ]
    )
