"""Concurrent clients of one process, which record their calls."""

import collections
import contextlib
import copy
import dataclasses
import http.client
import random
import subprocess
import threading
import time

import audit_workload as workload
from audit_clients import CommandClient, HttpClient, LibraryClient
from audit_deployment import CHUNK_BYTES, SETTLE_TIMEOUT_S, Deployment, Server
from audit_record import FINAL_RESULTS, TAG_ATTRIBUTE, Answer, Call, Files, Json, Key, get_target
from audit_s3_client import UPLOAD_NAME, S3Client, S3Session

Client = HttpClient | LibraryClient | CommandClient | S3Client

MAX_PENDING_OPERATION_COUNT = 3  # For each group and process. It bounds the checker's search.
RETRY_DELAY_S = 0.05
AVOIDANCE_DURATION_S = 1  # A server whose connection failed gets fewer tries for this long.
PROBE_INTERVAL_S = 0.15


class Recorder:
    def __init__(self, deployment: Deployment, library: LibraryClient | None) -> None:
        self.deployment, self.library = deployment, library
        self.servers = deployment.list_servers()
        self.calls: list[Call] = []
        self.versions: dict[Key, str] = {}
        self.recent_reads: collections.deque[Call] = collections.deque(maxlen=300)
        self.failure_times_s: dict[str, float] = {}
        self.session = S3Session()
        self.group_semaphores = [
            threading.Semaphore(MAX_PENDING_OPERATION_COUNT)
            for _ in range(workload.list_active_groups(deployment.duration_s).stop)
        ]

    def choose_server(self, generator: random.Random) -> Server:
        min_time_s = time.monotonic() - AVOIDANCE_DURATION_S
        times_s = (self.failure_times_s.get(server.server_id, 0) for server in self.servers)
        return generator.choices(self.servers, [1 if t > min_time_s else 20 for t in times_s])[0]

    def create_client(self, interface: str, generator: random.Random) -> Client:
        if interface == "cli":
            return CommandClient(self.deployment)
        if interface == "library" and self.library:
            return copy.copy(self.library)
        if interface == "s3":
            secret = self.deployment.get_gateway_secret()
            return S3Client(self.choose_server(generator), secret, self.session)
        return HttpClient(self.choose_server(generator), self.deployment.secret)

    def send_try(self, client: Client, call: Call, files: Files, action: str) -> Answer:
        try:
            answer = client.send_try(call, files, action)
        except (OSError, http.client.HTTPException, subprocess.TimeoutExpired) as error:
            answer = Answer("unresolved", type(error).__name__)
            self.failure_times_s[client.server_id] = time.monotonic()
        answer.action, answer.interface = action, client.interface
        answer.server_id, answer.end_s = client.server_id, self.deployment.get_time_s()
        if answer.result not in FINAL_RESULTS:
            time.sleep(RETRY_DELAY_S)
        return answer

    def execute_read(self, client: Client, call: Call) -> Answer:
        call.start_s = self.deployment.get_time_s()
        answer = self.send_try(client, call, {}, "list" if "list" in call.kind else "read")
        call.answers.append(answer)
        self.calls.append(call)
        if answer.result == "ok" and call.kind == "read" and not call.version:
            self.versions.pop(call.key, None)
            self.recent_reads += [call] if answer.parts else []
        if not call.version:
            self.versions |= {(call.key[0], part.name): part.version for part in answer.parts}
        return answer

    def retry_operation(self, call: Call, files: Files, generator: random.Random) -> None:
        """Repeats, awaits or aborts the operation on a random node and interface."""
        interface, action = "s3", "submit"
        if call.interface != "s3":
            interface = generator.choice(("http", "http", "library"))
            action = generator.choices(("submit", "wait", "abort"), (6, 2, 2))[0]
            if any(answer.reason == "unchanged" for answer in call.answers):
                action = "abort"  # Tests the promise of exit code 1.
        client = self.create_client(interface, generator)
        call.answers.append(self.send_try(client, call, files, action))

    def execute_operation(
        self, call: Call, files: Files, generator: random.Random
    ) -> Answer | None:
        """Tries until there is an outcome. Sometimes a retry races the first try, or follows it."""
        call.start_s = self.deployment.get_time_s()
        self.calls.append(call)
        arguments = (call, files, random.Random(generator.random()))
        racer = threading.Timer(generator.uniform(0, 0.02), self.retry_operation, arguments)
        if generator.random() < 0.1:
            racer.start()
        client = self.create_client(call.interface, generator)
        if isinstance(client, HttpClient | LibraryClient) and generator.random() < 0.1:
            client.node_timeout_ms = generator.randint(1, 30)  # Likely to end during the commit.
        call.answers.append(self.send_try(client, call, files, "submit"))
        while not (answer := call.find_final_answer()):
            if call.answers[-1].end_s > self.deployment.duration_s + SETTLE_TIMEOUT_S:
                return None
            self.retry_operation(call, files, generator)
        if racer.is_alive():
            racer.join()
        targets = filter(None, map(get_target, call.mutations))
        self.versions.update(zip(targets, answer.versions, strict=False))
        if generator.random() < 0.15:
            self.retry_operation(call, files, generator)
        if answer.result == "committed" and call.kind == "put" and generator.random() < 0.1:
            client = self.create_client(call.interface.replace("cli", "http"), generator)
            call.answers.append(self.send_try(client, call, {"data": b"other"}, "reuse"))
        return answer

    def create_read(self, kind: str, interface: str, group: int, generator: random.Random) -> Call:
        if kind == "read" and interface != "s3" and self.recent_reads and generator.random() < 0.2:
            earlier = generator.choice(self.recent_reads)
            fields: Json = {"version": earlier.answers[0].parts[0].version, "answers": []}
            fields |= {"interface": interface, "resolved_s": earlier.start_s}
            return dataclasses.replace(earlier, **fields)
        if generator.random() < 0.15:
            group = generator.randrange(0, group + 1, 2)  # These have outlived collector rounds.
        namespace, name = generator.choice(workload.list_keys(group))
        return Call(
            group, kind, interface, key=(namespace, name if kind == "read" else f"{group}/")
        )

    def run_client(self, interface: str, generator: random.Random) -> None:
        while (time_s := self.deployment.get_time_s()) < self.deployment.duration_s:
            groups = workload.list_active_groups(time_s)
            group = generator.choice([g for g in groups if interface != "s3" or g % 2 == 0])
            kind = workload.choose_kind(generator, group, interface)
            if kind in workload.READ_WEIGHTS:
                call = self.create_read(kind, interface, group, generator)
                self.execute_read(self.create_client(interface, generator), call)
            elif self.group_semaphores[group].acquire(timeout=RETRY_DELAY_S):
                buckets = self.session.etag_prefixes if interface == "s3" else None
                builder = workload.MutationBuilder(generator, group, self.versions, buckets)
                mutations = getattr(builder, f"build_{kind}")()
                has_upload = any("upload_id" in mutation for mutation in mutations)
                files = workload.create_files(generator, group) if has_upload else {}
                call = workload.create_operation(group, kind, interface, mutations, files)
                self.execute_operation(call, files, generator)
                self.group_semaphores[group].release()

    def run_probe(self, client: HttpClient | LibraryClient, generator: random.Random) -> None:
        """Keeps a recent listing pending at one node, of a namespace that it last led.

        A leader that was replaced during a pause or a partition must not answer from its own state.
        """
        led_namespaces: list[str] = []
        while (time_s := self.deployment.get_time_s()) < self.deployment.duration_s:
            groups = workload.list_active_groups(time_s)
            choices = [(g, name) for g in groups for name in workload.list_namespaces(g)]
            led_choices = [choice for choice in choices if choice[1] in led_namespaces]
            group, namespace = generator.choice(led_choices or choices)
            call = Call(group, "list", client.interface, key=(namespace, f"{group}/"))
            if self.execute_read(client, call).result == "ok":
                with contextlib.suppress(OSError, http.client.HTTPException):
                    led_namespaces = client.get_status().get("led_namespaces", [])
                time.sleep(PROBE_INTERVAL_S)

    def run_multipart_client(self, generator: random.Random) -> None:
        while (time_s := self.deployment.get_time_s()) < self.deployment.duration_s:
            group = generator.choice([g for g in workload.list_active_groups(time_s) if g % 2 == 0])
            MultipartUpload(self, group, generator).run_upload()


class MultipartUpload:
    """One upload, whose requests go to random nodes. See audit_s3_client.py for its model."""

    def __init__(self, recorder: Recorder, group: int, generator: random.Random) -> None:
        self.recorder, self.group, self.generator = recorder, group, generator
        self.bucket, self.key = generator.choice(workload.list_keys(group))
        self.namespace = f"{self.bucket}/{generator.randbytes(8).hex()}/{self.key}"
        self.requirement = {"type": "require", "namespace": self.namespace, "name": UPLOAD_NAME}

    def execute_operation(self, kind: str, mutations: list[Json], data: bytes = b"") -> str:
        """Returns the version that the operation bound, or an empty string."""
        files = {"data": data} if data else {}
        call = workload.create_operation(self.group, kind, "s3", mutations, files)
        answer = self.recorder.execute_operation(call, files, self.generator)
        return "".join(answer.versions) if answer else ""

    def list_parts(self) -> None:
        call = Call(self.group, "list_upload", "s3", key=(self.namespace, ""))
        self.recorder.execute_read(self.recorder.create_client("s3", self.generator), call)

    def upload_part(self, number: int, size: int) -> Json:
        data = workload.create_data(self.generator, size // CHUNK_BYTES)
        put = {"type": "put", "namespace": self.namespace, "name": str(number), "overwrite": True}
        version = self.execute_operation("upload_part", [self.requirement, put], data)
        return {"name": str(number), "if_version": version}

    def run_upload(self) -> None:
        attributes = {TAG_ATTRIBUTE: self.generator.randbytes(4).hex()}
        creation = self.requirement | {"type": "put", "attributes": attributes}
        if not self.execute_operation("create_upload", [creation]):
            return
        self.upload_part(self.generator.choice((1, 3)), 0)  # To be replaced, or left out.
        parts = [self.upload_part(1, workload.LARGE_FILE_BYTES), self.upload_part(2, 0)]
        self.list_parts()
        drop = {"type": "drop", "namespace": self.namespace}
        join: Json = drop | {"type": "concatenate", "sources": [{"name": UPLOAD_NAME}, *parts]}
        join |= {"to_namespace": self.bucket, "to_name": self.key}
        join |= {"overwrite": True} if self.generator.random() < 0.6 else {}
        abort = threading.Thread(
            target=self.execute_operation, args=("abort_upload", [self.requirement, drop])
        )
        is_racing = self.generator.random() < 0.3
        if is_racing:
            abort.start()
        self.execute_operation("complete_upload", [self.requirement, join, drop])
        self.list_parts()
        if not is_racing:
            abort.start()
        abort.join()
