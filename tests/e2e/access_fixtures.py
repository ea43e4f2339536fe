"""Nodes with an access file, and a load that continues through a procedure."""

import contextlib
import itertools
import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Node, create_operation_id, run_node, wait_until


def write_access_file(path, tokens=None, keys=None):
    """Each argument maps names to the fields of an entry. The secret is "secret-of-NAME"."""
    lines = []
    for kind, entries in [("tokens", tokens), ("s3-keys", keys)]:
        for name, fields in (entries or {}).items():
            lines += [f"[{kind}.{name}]", f'secret = "secret-of-{name}"']
            lines += [f"{key} = {json.dumps(value)}" for key, value in fields.items()]
    path.write_text("\n".join(lines))
    return path


class TokenClient(Node):
    """A client of `node` that sends the token `name` of write_access_file."""

    def __init__(self, node, name):
        super().__init__(node.description)
        self.authorization = {"Authorization": f"Bearer secret-of-{name}"}

    def request(self, method, path, body=None, headers=None, **query):
        return super().request(method, path, body, self.authorization | (headers or {}), **query)


def run_extra_node(cluster, directory, server_id, *arguments, env=None):
    """Runs one more node on the pool of `cluster`, with its log in `directory`/`server_id`.log."""
    arguments += ("--server-id", server_id, "--listen", "127.0.0.1:0")
    arguments += ("--peer-listen", "127.0.0.1:0", "--endpoint", cluster.endpoint)
    return run_node(directory / f"{server_id}.log", *arguments, env=env or cluster.env)


def reload_node(monitor, counter="api.reloads", **options):
    """Sends SIGHUP, and waits until `counter` has risen."""

    def get_count():
        return monitor.request("GET", "/v1/status", **options).expect(200).json["counters"][counter]

    previous_count = get_count()
    monitor.send_signal(signal.SIGHUP)
    wait_until(lambda: get_count() > previous_count)


class PublishLoad:
    """Publishes through each of `clients`, which may be replaced meanwhile, without a retry."""

    def __init__(self, clients, namespace):
        self.clients = list(clients)
        self.namespace = namespace
        self.names = [[] for _ in clients]
        self.max_latency_s = 0
        self._is_stopped = threading.Event()
        self._writers = []

    @contextlib.contextmanager
    def run(self):
        with ThreadPoolExecutor(len(self.clients)) as executor:
            self._writers = [executor.submit(self._publish, i) for i in range(len(self.clients))]
            try:
                self.wait_for_progress()
                yield self
                self.wait_for_progress()
            finally:
                self._is_stopped.set()
        for writer in self._writers:
            writer.result()
        assert self.clients[0].list_names(self.namespace) == sorted(itertools.chain(*self.names))

    def wait_for_progress(self):
        """Returns once each writer has started and finished another publish, or has failed."""
        for names, writer in zip(self.names, self._writers, strict=True):
            expected_count = len(names) + 2
            wait_until(lambda n=names, w=writer, c=expected_count: len(n) >= c or w.done())

    def _publish(self, index):
        while not self._is_stopped.is_set():
            name = f"part-{index}-{len(self.names[index])}"
            headers = {"Idempotency-Key": create_operation_id()}
            start_time = time.monotonic()
            self.clients[index].publish(self.namespace, name, {"f": b"1"}, headers).expect(200)
            self.max_latency_s = max(self.max_latency_s, time.monotonic() - start_time)
            self.names[index].append(name)
