"""What the tests and the benchmark of `deed import`, `export` and `backup` share."""

import contextlib
import itertools
import json
import signal
import subprocess
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from harness import (
    DEED,
    TIMEOUT_S,
    create_environment,
    create_files,
    send_request,
    wait_until,
)
from signed_request import sign_request


def create_parts(part_count, file_count=10, file_bytes=1000):
    return {f"part_{index:06}": create_files(file_count, file_bytes) for index in range(part_count)}


def flatten_parts(parts):
    """Returns the {NAME/PATH: content} dictionary of a {name: {path: content}} dictionary."""
    return {f"{name}/{path}": parts[name][path] for name in parts for path in parts[name]}


def publish_parts(node, namespace, parts):
    for name, files in parts.items():
        node.publish(namespace, name, files, overwrite="true").expect(200)


def read_parts(node, namespace, names=None):
    return {name: node.read_part(namespace, name) for name in names or node.list_names(namespace)}


def run_json(cluster, *arguments, **options):
    return json.loads(cluster.run_deed(*arguments, "--json", **options).stdout)


def kill_when(condition, cluster, *arguments, env=None):
    """Runs `deed` until `condition` holds, and then kills it."""
    command = [DEED, *map(str, arguments), "--dir", cluster.directory]
    with subprocess.Popen(command, env=create_environment(env)) as process:
        try:
            wait_until(lambda: process.poll() is not None or condition())
        finally:
            process.kill()
    assert process.returncode == -signal.SIGKILL, "the command ended before the kill"


@contextlib.contextmanager
def run_load(node, namespace, names=("load",)):
    """Replaces the parts `names` in turn, until the block ends."""
    is_stopped = threading.Event()

    def replace_parts():
        commit_count = 0
        for name in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.cycle(names)):
            response = node.publish(namespace, name, create_files(), overwrite="true")
            commit_count += response.status == 200
        return commit_count

    node.publish(namespace, "load", create_files(), overwrite="true").expect(200)
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(replace_parts)
        try:
            yield
        finally:
            is_stopped.set()
        assert load.result(TIMEOUT_S) > 0


class SourceStore:
    """A prefix of plain objects in the emulator of `cluster`."""

    def __init__(self, cluster, prefix="source"):
        self.cluster = cluster
        self.prefix = prefix
        self.arguments = (f"s3://deed/{prefix}", "--source-endpoint", cluster.endpoint)
        self.env = {
            f"DEED_SOURCE_{name}": cluster.env[f"AWS_{name}"]
            for name in ("ACCESS_KEY_ID", "SECRET_ACCESS_KEY")
        }

    def put_object(self, key, content, headers=None):
        target = urllib.parse.quote(f"/deed/{self.prefix}/{key}")
        env = self.cluster.env | {"AWS_ENDPOINT_URL": self.cluster.endpoint}
        signed_headers = sign_request(env, "PUT", target, content, headers)
        send_request(self.cluster.endpoint, "PUT", target, content, signed_headers).expect(200)

    def put_objects(self, objects, headers=None):
        for key, content in objects.items():
            self.put_object(key, content, headers)

    def count_gets(self):
        path, prefix = "/_emulator/stats", f"{self.prefix}/"
        statistics = send_request(self.cluster.endpoint, "GET", path, prefix=prefix).json
        return statistics["requests"]["GET"]
