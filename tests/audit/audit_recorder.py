"""Concurrent clients that record their calls, and the faults that run beside them."""

import collections
import functools
import http.client
import json
import random
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import audit_clients as clients
import harness
from audit_checker import Answer, Call, Key
from audit_clients import Files
from gateway_client import BucketClient

CHUNK_BYTES = 32 << 10
NAMESPACES = ("audit-a", "audit-b", "audit-c", "audit-d", "audit-e")
NAME_SUFFIXES = ("all_1_1_0", "größe 日本+%2F&<x>")
GROUP_DURATION_S = 2
ACTIVE_GROUP_COUNT = 4
SETTLE_TIMEOUT_S = 180
WRITE_FAULTS = (
    "drop_reply",
    "reset_after_apply",
    "error_after_apply",
    "error_before_apply",
    "late_apply",
    "duplicate_apply",
    "spurious_412",
)
READ_FAULTS = ("read_error", "corrupt_read", "truncated_read", "short_list", "incomplete_list")
BROWNOUT = dict.fromkeys((*WRITE_FAULTS, *READ_FAULTS, "throttle", "delete_key_error"), 0.015)


def list_keys(group: int) -> list[Key]:
    """Returns the names of a group, in two namespaces."""
    namespaces = (NAMESPACES[(group + offset) % len(NAMESPACES)] for offset in (0, 1))
    return [(space, f"{group}/{suffix}") for space in namespaces for suffix in NAME_SUFFIXES]


def create_files(generator: random.Random, is_object: bool) -> Files:
    """Returns unique content. Its leading chunks recur, so deleted blobs are needed again."""
    chunk_seeds = [generator.randrange(300) for _ in range(generator.choice((0, 0, 1, 3)))]
    chunks = [random.Random(seed).randbytes(CHUNK_BYTES) for seed in chunk_seeds]
    files = {"data": b"".join(chunks) + generator.randbytes(generator.randint(16, 4000))}
    if not is_object and generator.random() < 0.3:
        files |= {"empty": b"", "spalte/ü.bin": generator.randbytes(8000)}
    return files


class Recorder:
    def __init__(self, cluster: harness.Cluster) -> None:
        self.cluster = cluster
        self.calls: list[Call] = []
        self.last_versions: dict[Key, str] = {}
        self.etag_prefixes = {
            bucket: BucketClient(cluster, cluster.nodes[0], bucket).put("etag")[1:].split("-")[0]
            for bucket in NAMESPACES
        }
        self.start_s = time.monotonic()

    def run_client(self, interface: str, seed: str, stop: threading.Event) -> None:
        generator = random.Random(seed)
        while not stop.is_set():
            call, files = self.create_call(interface, generator)
            self.execute_call(call, files, generator)

    def list_active_groups(self) -> range:
        first_group = int((time.monotonic() - self.start_s) / GROUP_DURATION_S)
        return range(first_group, first_group + ACTIVE_GROUP_COUNT)

    def create_call(self, interface: str, generator: random.Random) -> tuple[Call, Files]:
        group = generator.choice(self.list_active_groups())
        kinds = ["put", "put", "put", "remove", "read", "read", "read", "list"]
        kind = generator.choice(kinds + ["rename", "merge", "clone"] * (interface != "s3"))
        if kind == "read" and generator.random() < 0.2:
            group = generator.randrange(group + 1)  # Older parts have outlived collector rounds.
        source, target = generator.sample(list_keys(group), 2)
        call = Call(group, kind, interface, time.monotonic())
        call.source = {"put": None, "list": (source[0], f"{group}/")}.get(kind, source)
        if kind in ("read", "list"):
            return call, {}
        call.operation_id = harness.create_operation_id()
        call.target = None if kind == "remove" else target
        is_s3_delete = (interface, kind) == ("s3", "remove")
        if generator.random() < 0.4 and kind != "clone" and not is_s3_delete:
            call.if_version = self.last_versions.get(call.source or target, "")
        call.overwrite = kind == "put" and not call.if_version and generator.random() < 0.4
        files = create_files(generator, interface == "s3") if kind in ("put", "merge") else {}
        call.content = clients.hash_files(files) if files else ""
        return call, files

    def execute_call(self, call: Call, files: Files, generator: random.Random) -> None:
        """Tries a read once, and a mutation until it has an outcome and sometimes once more."""
        self.calls.append(call)
        self.record_try(call, files, generator)
        while call.operation_id and not call.find_final_answer():
            if time.monotonic() > call.start_s + SETTLE_TIMEOUT_S:
                return
            time.sleep(0.05)
            self.record_try(call, files, generator)
        answer = call.find_final_answer()
        if answer and answer.version and (key := call.target or call.source):
            self.last_versions[key] = answer.version
        is_repeatable = call.operation_id and answer and answer.reason != "unchanged"
        if is_repeatable and generator.random() < 0.2:
            self.record_try(call, files, generator)

    def record_try(
        self, call: Call, files: Files, generator: random.Random, node: harness.Node | None = None
    ) -> None:
        node = node or generator.choice(self.cluster.nodes)
        try:
            answer = self.send_try(node, call, files, generator)
        except (OSError, http.client.HTTPException) as error:
            answer = Answer("unresolved", type(error).__name__)
        answer.end_s = time.monotonic()
        call.answers.append(answer)

    def send_try(
        self, node: harness.Node, call: Call, files: Files, generator: random.Random
    ) -> Answer:
        if call.interface == "s3":
            etag_prefix = self.etag_prefixes[call.target[0]] if call.target else ""
            return clients.send_over_s3(self.cluster, node, call, files, etag_prefix)
        if call.operation_id and call.answers and generator.random() < 0.4:
            return clients.settle_over_http(node, call, generator.choice(("GET", "DELETE")))
        if call.interface == "library":
            return clients.send_over_library(self.cluster, call, files)
        if call.operation_id:
            return clients.mutate_over_http(node, call, files)
        return clients.read_over_http(node, call)

    def start_listings(self, node: harness.Node, executor: ThreadPoolExecutor) -> None:
        """Asks `node` for the state of every active group, without waiting for the answers."""
        for group in self.list_active_groups():
            for namespace in dict(list_keys(group)):
                call = Call(group, "list", "http", time.monotonic(), (namespace, f"{group}/"))
                self.calls.append(call)
                executor.submit(self.record_try, call, {}, random.Random(), node)

    def read_key(self, group: int, key: Key) -> None:
        """Records reads of `key` until one succeeds. An expired current version is an error."""
        call = Call(group, "read", "http", time.monotonic(), source=key)
        self.calls.append(call)
        while not call.find_final_answer() and time.monotonic() < call.start_s + 60:
            self.record_try(call, {}, random.Random())
        if not call.find_final_answer() or any(a.reason == "expired" for a in call.answers):
            call.answers.append(Answer("error", "the final read failed"))


def count_led_namespaces(node: harness.Node) -> int:
    return len(node.get_status()["led_namespaces"])


class FaultInjector:
    """Applies overlapping node faults, under a brownout in two of every three periods."""

    def __init__(self, recorder: Recorder, seed: int) -> None:
        self.recorder = recorder
        self.cluster = recorder.cluster
        self.seed = seed
        self.counts: collections.Counter[str] = collections.Counter()
        self.store_rules: dict[str, dict[str, object]] = {}
        self.rules_lock = threading.Lock()
        self.restart_lock = threading.Lock()

    def set_store_rule(self, name: str, rule: dict[str, object] | None) -> None:
        with self.rules_lock:
            self.store_rules.pop(name, None)
            self.store_rules |= {name: rule} if rule else {}
            body = json.dumps(list(self.store_rules.values())).encode()
            harness.send_request(self.cluster.endpoint, "PUT", "/_emulator/faults", body)

    def run_brownouts(self, stop: threading.Event) -> None:
        while not stop.wait(4):
            self.set_store_rule("brownout", {**BROWNOUT, "latency_multiplier": 2})
            stop.wait(8)
            self.set_store_rule("brownout", None)

    def run_node_faults(self, nodes: list[harness.Node], stop: threading.Event) -> None:
        """Cycles through every kind of fault, each on the one of `nodes` that leads the most."""
        generator = random.Random(f"{self.seed} {nodes[0].server_id}")
        kinds = generator.sample(("kill", "terminate", "pause", "cut_off", "lose_replies"), 5)
        while not stop.wait(generator.uniform(0.5, 2)):
            kinds.append(kinds.pop(0))
            node = max(generator.sample(nodes, len(nodes)), key=count_led_namespaces)
            undo = self.start_fault(kinds[0], node)
            self.counts[kinds[0]] += 1
            stop.wait(generator.uniform(1, 7))
            # A leader that was replaced meanwhile finds these reads waiting when it recovers.
            with ThreadPoolExecutor(2 * ACTIVE_GROUP_COUNT) as executor:
                self.recorder.start_listings(node, executor)
                time.sleep(0.1)
                undo()

    def start_fault(self, kind: str, node: harness.Node) -> Callable[[], None]:
        """Returns the function that ends the fault."""
        if kind == "pause":
            node.send_signal(signal.SIGSTOP)
            return functools.partial(node.send_signal, signal.SIGCONT)
        if kind in ("kill", "terminate"):
            node.kill(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
            return functools.partial(self.restart_node, node)
        write_fault = "error_before_apply" if kind == "cut_off" else "error_after_apply"
        self.set_store_rule(
            node.server_id, {"client": node.server_id, write_fault: 1, "read_error": 1}
        )
        return functools.partial(self.set_store_rule, node.server_id, None)

    def restart_node(self, node: harness.Node) -> None:
        """Repeats a start that failed because a client's connection held the ephemeral port."""
        for _ in range(100):
            try:
                with self.restart_lock:  # A restart rewrites cluster.json.
                    self.cluster.restart_node(node)
                return
            except AssertionError:
                if "Address already in use" not in self.cluster.read_log(node).splitlines()[-1]:
                    raise
                time.sleep(1)
        raise TimeoutError(f"the ports of {node.server_id} stayed in use")
