"""What the tests and the benchmarks of `deed backup` share."""

import contextlib
import itertools
import shlex
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from documents import find_code_block, replace_placeholders
from harness import DEED, TIMEOUT_S, create_environment, create_files, run_deed, run_node
from migration import create_parts, publish_parts, read_parts, run_json


class Backup:
    """A location in the emulator of `store`."""

    def __init__(self, store, log_path, prefix="backup"):
        self.store = store
        self.log_path = log_path
        self.url = f"s3://deed/{prefix}"
        self.command = ("backup", "--to", self.url, "--to-endpoint", store.endpoint)
        self.options = ("--pool", self.url, "--endpoint", store.endpoint)

    def run_deed(self, *arguments, **options):
        return run_deed(*arguments, *self.options, env=self.store.env, **options)

    def get_manual_commands(self, expected_text):
        placeholders = {"s3://backups/pool": self.url, "https://store.example": self.store.endpoint}
        block = find_code_block("docs/backup.md", "sh", expected_text)
        lines = replace_placeholders(block, placeholders).splitlines()
        return [shlex.split(line)[1:] for line in lines]

    def commit_pending_switches(self, exit_code=0):
        self.run_deed("recover", "--keep-backup", exit_code=exit_code)

    def count_staged_parts(self):
        page = run_json(self, "ls", ".deed-backup", "--prefix", "staged/")
        return sum(not part["name"].endswith(".unverified") for part in page["parts"])

    def start_node(self):
        options = ("--server-id", "recovered", "--listen", "127.0.0.1:0", *self.options)
        return run_node(self.log_path, *options, env=self.store.env)

    def read_namespaces(self, *namespaces):
        with self.start_node() as node:
            return [read_parts(node, namespace) for namespace in namespaces]


def list_manifest_ids(pool, namespace):
    return {part["name"]: part["manifest_id"] for part in run_json(pool, "ls", namespace)["parts"]}


@contextlib.contextmanager
def run_merges(node, namespace):
    """Replaces the two oldest parts with two new ones in a loop. Yields the list of all states."""
    states = [create_parts(8)]
    publish_parts(node, namespace, states[0])
    is_stopped = threading.Event()

    def merge_parts():
        for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            parts = list(states[-1].items())
            outputs = {f"merged_{index}_{half}": create_files(2, 3000) for half in range(2)}
            mutations = [{"type": "remove", "name": name} for name, _ in parts[:2]]
            for name, files in outputs.items():
                upload_id = node.stage(namespace, files)
                mutations.append({"type": "put", "name": name, "upload_id": upload_id})
            states.append(dict(parts[2:]) | outputs)
            node.commit(*(each | {"namespace": namespace} for each in mutations)).expect(200)

    with ThreadPoolExecutor(1) as executor:
        merges = executor.submit(merge_parts)
        try:
            yield states
        finally:
            is_stopped.set()
        merges.result(TIMEOUT_S)


@contextlib.contextmanager
def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def run_workers(source, backup, count, *options):
    """Yields `deed backup` processes, each of which is another client of both stores."""
    processes = []
    try:
        for index in range(count):
            key_id = f"{source.env['AWS_ACCESS_KEY_ID']}.worker{index}"
            processes.append(
                subprocess.Popen(
                    [DEED, *backup.command, "--json", *map(str, options)],
                    env=create_environment(source.env | {"AWS_ACCESS_KEY_ID": key_id}),
                    stdout=subprocess.PIPE,
                    stderr=subprocess.PIPE,
                )
            )
            processes[-1].client_name = f"worker{index}"
        yield processes
    finally:
        for process in processes:
            process.kill()
            process.communicate()
