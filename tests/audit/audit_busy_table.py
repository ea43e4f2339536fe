"""Alternately loads a namespace and leaves it idle, to split and join it under faults.

Each writer has names of its own, and so knows the answer to each of its reads. The recorded clients
may use the same namespace, under other prefixes.
"""

import collections
import http.client
import json
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import harness
from audit_clients import HttpClient
from audit_deployment import SETTLE_TIMEOUT_S, Deployment
from audit_record import append_event

BUSY_DURATION_S = 4
PERIOD_S = 8
WRITER_COUNT = 8
RENAMED_PART_COUNT = 8
REQUEST_TIMEOUT_S = 2
RETRY_DELAY_S = 0.05
COUNTER_NAMES = ("shard.splits", "shard.joins", "shard.commits")
ARCHIVE = harness.create_tar({"data": b"x"})


class BusyTable:
    def __init__(self, deployment: Deployment, namespace: str) -> None:
        self.deployment, self.namespace = deployment, namespace
        self.clients = [
            HttpClient(server, deployment.secret, REQUEST_TIMEOUT_S)
            for server in deployment.list_servers()
        ]
        self.renamed_parts_created = threading.Barrier(RENAMED_PART_COUNT + 1)
        self.counts: collections.Counter[str] = collections.Counter()

    def run(self) -> None:
        """Returns once the load has ended. A wrong answer becomes a `failure` event."""
        with ThreadPoolExecutor(WRITER_COUNT + RENAMED_PART_COUNT + 2) as executor:
            futures = [executor.submit(self.overwrite_part, i) for i in range(WRITER_COUNT)]
            futures += [executor.submit(self.rename_part, i) for i in range(RENAMED_PART_COUNT)]
            futures += [executor.submit(self.list_parts), executor.submit(self.collect_counters)]
        directory, source = self.deployment.output_directory, f"busy-{self.namespace}"
        for error in filter(None, (future.exception() for future in futures)):
            append_event(directory, source, "failure", error=repr(error))
        append_event(directory, source, "statistics", counts=self.counts)

    def wait_for_busy_phase(self) -> bool:
        """Returns false once the load has ended."""
        time_s = self.deployment.get_time_s()
        if time_s % PERIOD_S > BUSY_DURATION_S:
            time.sleep(PERIOD_S - time_s % PERIOD_S)
        return self.deployment.get_time_s() < self.deployment.duration_s

    def send_until_answered(
        self, send: Callable[[HttpClient], harness.Response]
    ) -> harness.Response:
        deadline_s = time.monotonic() + SETTLE_TIMEOUT_S
        while time.monotonic() < deadline_s:
            try:
                if (response := send(random.choice(self.clients))).status not in (503, 504):
                    return response
            except (OSError, http.client.HTTPException):
                pass  # The server is down or paused, and the next try selects one at random.
            time.sleep(RETRY_DELAY_S)
        raise TimeoutError(f"no server answered in {SETTLE_TIMEOUT_S} s")

    def read_path(self, path: str, **query: str) -> harness.Response:
        return self.send_until_answered(lambda c: c.send_request("GET", path, b"", None, **query))

    def commit_operation(self, method: str, path: str, body: bytes, version: str = "") -> str:
        """Returns the version that the operation binds. `version` is its condition, if any."""
        headers = {"Idempotency-Key": harness.create_operation_id()}
        headers |= {"If-Match": f'"{version}"'} if version else {}
        response = self.send_until_answered(lambda c: c.send_request(method, path, body, headers))
        self.counts["busy_table.commits"] += 1
        return str(response.get_version())

    def overwrite_part(self, index: int) -> None:
        path, version = harness.format_path(self.namespace, "parts", f"overwritten-{index}"), ""
        while self.wait_for_busy_phase():
            version = self.commit_operation("PUT", path, ARCHIVE, version)
            part = self.read_path(path).expect(200).json
            assert part["version"] == version, f"{path} has {part} after version {version}"

    def rename_part(self, index: int) -> None:
        def create_name() -> str:
            return f"renamed-{random.getrandbits(48):x}-{index}"

        name = create_name()
        self.commit_operation("PUT", harness.format_path(self.namespace, "parts", name), ARCHIVE)
        self.renamed_parts_created.wait(SETTLE_TIMEOUT_S)
        while self.wait_for_busy_phase():
            rename = {"type": "rename", "namespace": self.namespace, "name": name}
            rename["to_name"] = name = create_name()
            self.commit_operation(
                "POST", "/v1/transactions", json.dumps({"mutations": [rename]}).encode()
            )

    def list_parts(self) -> None:
        """Each listing must show each renamed part exactly once, over several pages."""
        self.renamed_parts_created.wait(SETTLE_TIMEOUT_S)
        path = harness.format_path(self.namespace, "parts")
        while self.wait_for_busy_phase():
            query, names = {"prefix": "renamed-", "limit": "3"}, []
            while (page := self.read_path(path, **query)).status == 200:
                names += [part["name"] for part in page.json["parts"]]
                if not page.json["truncated"]:
                    indexes = sorted(int(name.rpartition("-")[2]) for name in names)
                    assert indexes == list(range(RENAMED_PART_COUNT)), f"a listing has {names}"
                    assert names == sorted(names), f"a listing has {names}"
                    self.counts["busy_table.listings"] += 1
                    break
                query["page_token"] = page.json["next_page_token"]
            else:
                assert page.expect(410) and names, "the first page of a listing has expired"
            time.sleep(0.3)

    def collect_counters(self) -> None:
        """Keeps the greatest value of any server, since a restart resets its counters."""
        while self.deployment.get_time_s() < self.deployment.duration_s:
            counters = self.read_path("/v1/status").json["counters"]
            for name in COUNTER_NAMES:
                self.counts[name] = max(self.counts[name], counters.get(name, 0))
            time.sleep(0.1)
