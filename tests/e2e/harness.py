"""Real `deed` processes and an HTTP client for the end-to-end tests."""

import contextlib
import dataclasses
import functools
import http.client
import io
import json
import os
import re
import signal
import ssl
import subprocess
import tarfile
import time
import urllib.parse
import uuid
from pathlib import Path

import deed_processes

# The tests import these from this module.
from cluster_access import create_certificate  # noqa: F401
from deed_processes import BINARY_DIRECTORY, DEED, REPOSITORY_ROOT, create_environment  # noqa: F401
from local_cluster import LocalCluster
from processes import PortReservations

# Stricter than the defaults of the fault runs: a shorter timeout, and no retry of an OSError.
TIMEOUT_S = 120
run_deed = functools.partial(deed_processes.run_deed, timeout_s=TIMEOUT_S)
wait_until = functools.partial(deed_processes.wait_until, timeout_s=TIMEOUT_S, retried_errors=())


def is_running(pid):
    try:
        thread_states = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except OSError:
        return Path(f"/proc/{pid}").exists()
    return any(state.rpartition(") ")[2][0] not in "ZX" for state in thread_states)


def create_operation_id(timestamp_ms=None):
    timestamp_ms = time.time_ns() // 10**6 if timestamp_ms is None else timestamp_ms
    text = str(uuid.UUID(bytes=timestamp_ms.to_bytes(6, "big") + os.urandom(10), version=4))
    return text[:14] + "7" + text[15:]


def create_tar(files, tar_format=tarfile.PAX_FORMAT):
    """Returns a tar archive of a {path: content} dictionary."""
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w", format=tar_format, encoding="utf-8") as archive:
        for path, content in files.items():
            entry = tarfile.TarInfo(path)
            entry.size = len(content)
            archive.addfile(entry, io.BytesIO(content))
    return output.getvalue()


def extract_tar(archive_bytes):
    with tarfile.open(fileobj=io.BytesIO(archive_bytes), encoding="utf-8") as archive:
        return {entry.name: archive.extractfile(entry).read() for entry in archive}


def create_files(file_count=10, file_bytes=1000):
    return {f"column_{index}.bin": os.urandom(file_bytes) for index in range(file_count)}


def write_directory(directory, files):
    directory.mkdir(parents=True)
    for path, content in files.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_bytes(content)
    return directory


def read_directory(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def format_path(namespace, *segments):
    """Returns /v1/namespaces/NAMESPACE/SEGMENT/..., percent-encoded."""
    encoded = (urllib.parse.quote(segment, safe="") for segment in (namespace, *segments))
    return "/v1/namespaces/" + "/".join(encoded)


@dataclasses.dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)

    def expect(self, status):
        assert self.status == status, (self.status, self.body[:1000])
        return self

    def get_version(self):
        """Returns the version of the first name that a committed outcome bound."""
        return self.expect(200).json["parts"][0]["version"]


def send_request(url, method, path, body=None, headers=None, ca_file=None, **query):
    """Sends one request on a new connection. A dictionary `body` is sent as JSON."""
    if isinstance(body, dict):
        body = json.dumps(body).encode()
    if query:
        path += "?" + urllib.parse.urlencode(query)
    scheme, _, address = url.rpartition("://")
    if scheme == "https":
        context = ssl.create_default_context(cafile=ca_file)
        connection = http.client.HTTPSConnection(address, timeout=TIMEOUT_S, context=context)
    else:
        connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
    with contextlib.closing(connection):
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())


class Node:
    """One entry of `nodes` in cluster.json, and a client of its HTTP API."""

    def __init__(self, description):
        self.description = description
        self.server_id = description["server_id"]
        self.url = description["url"]
        self._ports = PortReservations(description.get("command", []))

    def request(self, method, path, body=None, headers=None, **query):
        return send_request(self.url, method, path, body, headers, **query)

    def publish(self, namespace, name, files, headers=None, **query):
        path = format_path(namespace, "parts", name)
        return self.request("PUT", path, create_tar(files), headers, **query)

    def resolve(self, namespace, name, **query):
        return self.request("GET", format_path(namespace, "parts", name), **query)

    def read_part(self, namespace, name, **query):
        """Returns the {path: content} dictionary of a part."""
        path = format_path(namespace, "parts", name, "archive")
        return extract_tar(self.request("GET", path, **query).expect(200).body)

    def list_names(self, namespace):
        page = self.request("GET", format_path(namespace, "parts"), limit=10_000).expect(200).json
        assert not page["truncated"]
        return [part["name"] for part in page["parts"]]

    def stage(self, namespace, files):
        response = self.request("POST", format_path(namespace, "uploads"), create_tar(files))
        return response.expect(200).json["upload_id"]

    def commit(self, *mutations, headers=None, **query):
        return self.request("POST", "/v1/transactions", {"mutations": mutations}, headers, **query)

    def get_status(self):
        return self.request("GET", "/v1/status").expect(200).json

    def is_ready(self):
        try:
            return self.request("GET", "/healthz").status == 200
        except OSError:
            return False

    def send_signal(self, signal_number):
        os.kill(self.description["pid"], signal_number)

    def kill(self, signal_number=signal.SIGKILL):
        self.send_signal(signal_number)
        self._ports.reserve_until(lambda: not is_running(self.description["pid"]))
        wait_until(lambda: not is_running(self.description["pid"]))


@contextlib.contextmanager
def run_node(log_path, *arguments, env=None):
    """Runs `deed node` outside any cluster.json. Yields its Node, and expects a clean exit."""
    with open(log_path, "wb") as log:
        command = [DEED, "node", *map(str, arguments)]
        process = subprocess.Popen(
            command, env=create_environment(env), stdout=subprocess.PIPE, stderr=log
        )
    with process:
        try:
            ready_line = process.stdout.readline()
            assert ready_line, log_path.read_text()
            yield Node(json.loads(ready_line))
        finally:
            process.terminate()
    assert process.returncode == 0, log_path.read_text()


class Cluster:
    """A cluster started by `deed cluster up`; `arguments` are further options of that command."""

    def __init__(self, directory, node_count, *arguments, env=None):
        self.directory = directory
        if "--latency" not in arguments and "--endpoint" not in arguments:
            arguments += ("--latency", "none")
        self._launcher = LocalCluster(Path(DEED), directory, env)
        self._launcher.command_timeout_s = TIMEOUT_S
        self._launcher.start(["--nodes", node_count, *arguments])
        self.description = self._launcher.description
        self.endpoint = self.description["endpoint"]
        self.env = self.description["env"]
        self.nodes = [Node(node) for node in self.description["nodes"]]
        self.restarted_processes = []

    def run_deed(self, *arguments, **options):
        """Runs `deed` with an embedded node on this cluster's pool."""
        return run_deed(*arguments, "--dir", self.directory, **options)

    def restart_node(self, node):
        """Starts a killed node again on its ports, and waits until it is ready."""
        (process,) = (each for each in self._launcher.nodes if each.server_id == node.server_id)
        self._launcher.restart_process(process)
        self.restarted_processes.append(process.child)
        process.wait_until_ready(lambda: self._launcher.fetch_bytes(node.url + "/healthz"))

    def read_log(self, node):
        return (self.directory / "logs" / f"{node.server_id}.log").read_text()

    def set_faults(self, **faults):
        """Replaces the emulator's fault settings; no argument clears them."""
        self._launcher.set_store_faults([faults] if faults else [])

    def set_fault_rules(self, rules):
        self._launcher.set_store_faults(list(rules))

    def get_store_statistics(self):
        return self._launcher.get_store_statistics()

    def stop(self):
        run_deed("cluster", "down", "--dir", self.directory)
        for process in self.restarted_processes:
            process.wait(TIMEOUT_S)
        for path in (self.directory / "logs").iterdir():
            log = path.read_text(errors="replace")
            assert not re.search("Sanitizer|runtime error|invariant violated", log), log
