"""The servers of examples/cpp/shared_table answer every query correctly while they fail."""

import contextlib
import dataclasses
import itertools
import math
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BINARY_DIRECTORY, TIMEOUT_S, create_environment, format_path, wait_until

SERVER_COUNT = 3
ROWS_PER_INSERT = 3
TABLE = "db.shared"
STORE_FAULTS = {"error_before_apply": 0.05, "error_after_apply": 0.05}


@dataclasses.dataclass
class Call:
    """An insert of the rows `ROWS_PER_INSERT * insert_id + (0, 1, ...)`, or a query."""

    command: str
    process_id: int
    start_time: float
    end_time: float
    reply: str  # Empty if the server was killed.
    insert_id: int | None = None


def get_rows(insert_id):
    return range(ROWS_PER_INSERT * insert_id, ROWS_PER_INSERT * (insert_id + 1))


def get_insert_ids(query):
    rows = sorted(map(int, query.reply.split()[1:]))
    insert_ids = sorted({row // ROWS_PER_INSERT for row in rows})
    expected = [row for insert_id in insert_ids for row in get_rows(insert_id)]
    assert rows == expected, "a row is repeated, or an insert is incomplete"
    return set(insert_ids)


def check_history(calls):
    inserts = {call.insert_id: call for call in calls if call.command == "insert"}
    commit_times = {
        key: call.end_time for key, call in inserts.items() if call.reply == "committed"
    }
    queries = [(call, get_insert_ids(call)) for call in calls if call.reply.startswith("rows")]
    for query, insert_ids in queries:
        for insert in map(inserts.__getitem__, insert_ids):
            assert insert.start_time < query.end_time, "an insert is visible before its call"
            assert insert.reply in ("committed", "unresolved", ""), "a failed insert is visible"
        # A select shows an instant after the start of its newest insert.
        instant = max((inserts[key].start_time for key in insert_ids), default=-math.inf)
        if query.command == "export":
            instant = max(instant, query.start_time)
        earlier_ids = {key for key, commit_time in commit_times.items() if commit_time < instant}
        assert earlier_ids <= insert_ids, "a committed insert is missing"
    by_size = sorted((insert_ids for _, insert_ids in queries), key=len)
    assert all(a <= b for a, b in itertools.pairwise(by_size)), "two results fit no single order"
    newest_selects = {}
    for query, insert_ids in sorted(queries, key=lambda entry: entry[0].start_time):
        if query.command == "select":
            assert newest_selects.get(query.process_id, set()) <= insert_ids, "a select went back"
            newest_selects[query.process_id] = insert_ids


class Server:
    """One server id, whose process is restarted when a call finds it dead."""

    def __init__(self, cluster, index, calls):
        self.server_id = f"example-{index}"
        self.log_path = cluster.directory / "logs" / f"{self.server_id}.log"
        self.environment = create_environment(cluster.env)
        self.calls = calls
        self.commit_count = 0
        self.start_process()

    def start_process(self):
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                [BINARY_DIRECTORY / "shared_table_server", TABLE, self.server_id],
                env=self.environment,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                bufsize=0,
            )

    def kill_process(self):
        self.process.kill()
        self.process.communicate()

    def execute_command(self, command, insert_id=None):
        line = " ".join([command, *map(str, () if insert_id is None else get_rows(insert_id))])
        start_time, reply = time.monotonic(), b""
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write(line.encode() + b"\n")
            reply = self.process.stdout.readline()
        text = reply.decode().strip() if reply.endswith(b"\n") else ""
        call = Call(command, self.process.pid, start_time, time.monotonic(), text, insert_id)
        self.calls.append(call)
        self.commit_count += text == "committed"
        if not text:
            assert self.process.wait(TIMEOUT_S) == -signal.SIGKILL, self.log_path.read_text()
            self.kill_process()
            self.start_process()
        return call

    def run_workload(self, insert_ids, is_stopped):
        while not is_stopped.is_set():
            for command in ("insert", "insert", "select", "insert", "export"):
                self.execute_command(command, next(insert_ids) if command == "insert" else None)


def wait_for_commits(servers, workloads):
    counts = [server.commit_count + 5 for server in servers]

    def has_progressed():
        for workload in workloads:
            if workload.done():
                workload.result()
        return all(s.commit_count >= count for s, count in zip(servers, counts, strict=True))

    wait_until(has_progressed)


def inject_faults(cluster, servers, workloads):
    """Each server has its turn, so some faults hit the table's leader."""
    wait_for_commits(servers, workloads)
    cluster.set_faults(**STORE_FAULTS)
    for server in servers:
        server.process.send_signal(signal.SIGSTOP)
        wait_for_commits([other for other in servers if other is not server], workloads)
        server.process.send_signal(signal.SIGCONT)
        wait_for_commits(servers, workloads)
        server.process.kill()
        wait_for_commits(servers, workloads)
    cluster.set_faults()


def test_every_query_is_right_under_faults(start_cluster):
    # The cluster's node runs collector rounds, and does not use the table meanwhile.
    cluster = start_cluster(1, "--in-memory", "--latency", "express", "--gc-interval", "1")
    calls, insert_ids, is_stopped = [], itertools.count(), threading.Event()
    with ThreadPoolExecutor(SERVER_COUNT) as executor, contextlib.ExitStack() as cleanup:
        servers = [Server(cluster, index, calls) for index in range(SERVER_COUNT)]
        cleanup.callback(lambda: [server.process.kill() for server in servers])
        cleanup.callback(is_stopped.set)
        workloads = [executor.submit(s.run_workload, insert_ids, is_stopped) for s in servers]
        inject_faults(cluster, servers, workloads)
        is_stopped.set()
        for workload in workloads:
            workload.result(TIMEOUT_S)
        final_ids = get_insert_ids(servers[0].execute_command("export"))
        for server in servers:
            wait_until(lambda s=server: get_insert_ids(s.execute_command("select")) >= final_ids)
        for server in servers:
            server.process.communicate(timeout=TIMEOUT_S)
            assert server.process.returncode == 0
    check_history(calls)
    for command in ("select", "export"):
        assert sum(call.command == command and call.reply.startswith("rows") for call in calls) > 20
    parts = cluster.nodes[0].request("GET", format_path(TABLE, "parts")).expect(200).json["parts"]
    assert len(parts) < len(final_ids), "no merge has committed"
    cluster.run_deed("fsck", "--verify-data")


@pytest.mark.parametrize(
    ("queries", "text"),
    [
        ([("select", "0 1 2 0 1 2")], "repeated"),
        ([("select", "0 1")], "incomplete"),
        ([("select", "3 4 5")], "missing"),
        ([("export", "0 1 2")], "missing"),
        ([("select", "0 1 2 3 4 5 6 7 8")], "failed insert"),
        ([("select", "0 1 2 3 4 5"), ("select", "0 1 2")], "went back"),
    ],
)
def test_checker_rejects_a_wrong_result(queries, text):
    replies = ("committed", "committed", "refused")
    calls = [Call("insert", 1, key, key + 0.5, reply, key) for key, reply in enumerate(replies)]
    for index, (command, rows) in enumerate(queries):
        calls.append(Call(command, 1, 10 + index, 10.5 + index, f"rows {rows}"))
    with pytest.raises(AssertionError, match=text):
        check_history(calls)
