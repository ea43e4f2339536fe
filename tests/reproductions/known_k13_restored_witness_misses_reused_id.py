#!/usr/bin/env python3
"""OUT2, ID6 (K13): a split table detects the reuse of a plain id after a restore of memory.

The leader of the id's shard grants a claim early, and its segment does not reach the store. The
operation commits in another shard. The leader and its witness then resume from snapshots of their
memory and registers, as on one restored virtual machine, and the id is used for another name. With
--control, only the leader is restored. Needs x86-64, and the permission to trace a child process.
"""

import contextlib
import ctypes
import os
import signal
import time
from pathlib import Path

from _deployment import generate_operation_id, report_findings, wait_until
from _log import IS_CONTROL, LogDeployment, require_setup
from _shards import Connection, run_publish_load

PTRACE_GETREGS, PTRACE_SETREGS, PTRACE_DETACH, PTRACE_SEIZE = 12, 13, 17, 0x4206
WAIT_FOR_THREADS = 0x40000000
CHUNK_BYTES = 1 << 16
SHARD_COUNT = 3
MAX_TRY_COUNT = 10
COMPLETE_TRY_COUNT = 3
libc = ctypes.CDLL(None, use_errno=True)
libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


@contextlib.contextmanager
def pause_processes(processes):
    for process in processes:
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
    yield
    for process in processes:
        process.send_signal(signal.SIGCONT)


def transfer_registers(request, thread_id, registers):
    result = libc.ptrace(PTRACE_SEIZE, thread_id, None, None)
    require_setup(
        result == 0, f"cannot trace thread {thread_id}: {os.strerror(ctypes.get_errno())}"
    )
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    require_setup(libc.ptrace(request, thread_id, None, registers) == 0, "ptrace failed")
    libc.ptrace(PTRACE_DETACH, thread_id, None, None)
    return registers


class MemorySnapshot:
    """The writable memory and the registers of a stopped child process, without its sockets."""

    def __init__(self, process):
        self.directory = Path(f"/proc/{process.pid}")
        self.registers = {
            thread_id: transfer_registers(PTRACE_GETREGS, thread_id, (ctypes.c_ulong * 27)())
            for thread_id in map(int, os.listdir(self.directory / "task"))
        }
        self.chunks = {}
        with open(self.directory / "mem", "rb", buffering=0) as memory:
            for line in (self.directory / "maps").read_text().splitlines():
                addresses, permissions = line.split()[:2]
                start, end = (int(text, 16) for text in addresses.split("-"))
                for address in range(start, end if permissions == "rw-p" else start, CHUNK_BYTES):
                    size = min(CHUNK_BYTES, end - address)
                    self.chunks[address] = os.pread(memory.fileno(), size, address)

    def has_all_threads(self):
        return self.registers.keys() <= set(map(int, os.listdir(self.directory / "task")))

    def restore_process(self):
        with open(self.directory / "mem", "r+b", buffering=0) as memory:
            for address, chunk in self.chunks.items():
                with contextlib.suppress(OSError):
                    if os.pread(memory.fileno(), len(chunk), address) != chunk:
                        os.pwrite(memory.fileno(), chunk, address)
        for thread_id, registers in self.registers.items():
            transfer_registers(PTRACE_SETREGS, thread_id, registers)


def find_name(shard):
    """Returns a new name of the shard, by the formula of docs/format.md."""
    while True:
        name, crc = f"part_{os.urandom(4).hex()}", 0xFFFFFFFF
        for byte in name.encode():
            crc ^= byte
            for _ in range(8):
                crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
        if 1 + ((crc ^ 0xFFFFFFFF) * 0x9E3779B1 % 2**32 * SHARD_COUNT >> 32) == shard:
            return name


def create_id(shard):
    while True:
        operation_id = generate_operation_id()
        if 1 + (int(operation_id[-4:], 16) * SHARD_COUNT >> 16) == shard:
            return operation_id


def list_child_shards(node):
    names = Connection(node).list_led_shards()
    return [int(name[-1]) for name in names if name.startswith("table#")]


def start_node(deployment, server_id, peer_host):
    command = ["deed", "node", "--server-id", server_id, "--pool", "s3://deed/pool"]
    command += ["--endpoint", deployment.endpoint, "--listen", "127.0.0.1:0"]
    command += ["--peer-listen", f"{peer_host}:0", "--split-load", "20", "--no-gc"]
    return deployment.start_process(command, {"AWS_ACCESS_KEY_ID": f"deed-access-key.{server_id}"})


def reuse_id(deployment):
    """Returns the number of parts of the id, or None if a shard has moved or a thread exited."""
    # A leader prefers a witness on another host.
    leader = start_node(deployment, "leader", "127.0.0.1")
    home = start_node(deployment, "home", "127.0.0.1")
    witness = start_node(deployment, "witness", "127.0.0.2")
    nodes = [leader, home, witness]
    Connection(home).publish_part("table", "first")
    with run_publish_load(nodes, "table"):
        wait_until(
            lambda: all(len(list_child_shards(node)) == 1 for node in nodes), "a shard on each node"
        )
        time.sleep(2)
    [claim_shard], [home_shard] = list_child_shards(leader), list_child_shards(home)
    connection = Connection(home)
    for _ in range(3):  # These claims start the claim lease.
        time.sleep(0.1)
        connection.publish_part("table", find_name(home_shard), operation_id=create_id(claim_shard))
    operation_id = create_id(claim_shard)
    time.sleep(1.5)  # Idle worker threads exit, and the leader writes its empty segment.
    if list_child_shards(leader) != [claim_shard]:
        return None
    deployment.set_faults({"client": "leader", "methods": ["PUT"], "error_before_apply": 1})
    processes = [node["process"] for node in ([leader] if IS_CONTROL else [leader, witness])]
    with pause_processes(processes):
        snapshots = [MemorySnapshot(process) for process in processes]
    time.sleep(0.05)
    names = find_name(home_shard), find_name(claim_shard)
    # A use that waits for its claim must end before the leader is replaced.
    status, outcome = connection.send_publish(
        "table", names[0], operation_id=operation_id, timeout_ms=100
    )
    require_setup(status in {200, 504}, f"the first use of the id got {status}: {outcome}")
    with pause_processes(processes):
        if not all(snapshot.has_all_threads() for snapshot in snapshots):
            return None
        for snapshot in snapshots:
            snapshot.restore_process()
        deployment.set_faults()
    status, outcome = Connection(leader).send_publish("table", names[1], operation_id=operation_id)
    print(f"the second use of the id got {status}: {outcome}")
    return sum(len(connection.list_page("table", prefix=name)["parts"]) for name in names)


part_counts = []
for _ in range(MAX_TRY_COUNT):  # The snapshots omit the sockets, so a try can miss the bug.
    with LogDeployment() as deployment:
        if (part_count := reuse_id(deployment)) is not None:
            part_counts.append(part_count)
    if len(part_counts) == COMPLETE_TRY_COUNT or max(part_counts, default=0) > 1:
        break
require_setup(part_counts, "in each try, a shard has moved or a thread has exited")
part_count = max(part_counts)
report_findings(
    [f"one operation id bound {part_count} parts in separate commits"] * (part_count > 1),
    "the operation id took effect once",
)
