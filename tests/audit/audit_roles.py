"""The processes of an audit. Each follows its own schedule, and writes its record to a file."""

import itertools
import json
import os
import random
import signal
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import audit_workload as workload
import harness
from audit_busy_table import BusyTable
from audit_clients import HttpClient, LibraryClient
from audit_deployment import SETTLE_TIMEOUT_S, Deployment
from audit_faults import Supervisor, run_store_faults
from audit_record import Call, append_event, write_calls
from audit_recorder import Recorder

THREAD_COUNTS = {"http": 8, "s3": 5, "library": 6, "cli": 1}
PROBE_TIMEOUT_S = 0.7
SPLIT_LOAD = 40  # Between the loads of a busy table in its two phases.
# By the client that loads them. The recorded clients use the first too, and may keep it split.
BUSY_NAMESPACES = {"embedded-0": "audit-shared-0", "embedded-1": "audit-busy"}


def set_on_sigterm(stop: threading.Event) -> None:
    signal.signal(signal.SIGTERM, lambda *_: stop.set())


def run_store(deployment: Deployment, emulator_arguments: list[str]) -> None:
    address = deployment.get_listen_address(deployment.store).format_endpoint()
    arguments = [*emulator_arguments, "--seed", deployment.seed]
    emulator = deployment.get_access().describe_emulator(
        harness.BINARY_DIRECTORY, address, arguments
    )
    os.execv(emulator["command"][0], emulator["command"])


def run_coordinator(deployment: Deployment) -> None:
    """Serves the reference clock until SIGTERM, and sets the store's faults during the load."""
    stop = threading.Event()
    set_on_sigterm(stop)
    threading.Thread(target=deployment.serve_clock, daemon=True).start()
    server_ids = deployment.list_server_ids()
    append_event(deployment.output_directory, "store", "deployment", server_ids=server_ids)
    run_store_faults(deployment, stop)
    stop.wait()


def run_server(deployment: Deployment, index: int) -> None:
    """Supervises a `deed node` until SIGTERM, and then kills it."""
    server_id, address = f"server-{index}", deployment.servers[index]
    settings = deployment.get_node_settings(server_id, address._replace(port=address.port + 2))
    settings |= {"split-load": SPLIT_LOAD, "join-delay": 1}
    listen_address = deployment.get_listen_address(address)
    settings["listen"], settings["s3-listen"] = map(listen_address.format_endpoint, (0, 1))
    url = deployment.list_servers()[index].api_url
    node = deployment.get_access().describe_node(harness.BINARY_DIRECTORY, url, settings)
    supervisor = Supervisor(deployment, server_id, node["command"])
    set_on_sigterm(supervisor.stop)
    supervisor.run_schedule()


def run_load(recorder: Recorder, library: LibraryClient) -> None:
    seed, token = recorder.deployment.seed, recorder.deployment.secret
    generators = (random.Random(f"{seed} {library.server_id} {i}") for i in itertools.count())
    interfaces = [name for name, count in THREAD_COUNTS.items() for _ in range(count)]
    probes: list[HttpClient | LibraryClient]
    probes = [HttpClient(server, token, PROBE_TIMEOUT_S) for server in recorder.servers]
    probes += [LibraryClient(library.server_id, library.socket_path, PROBE_TIMEOUT_S)] * 2
    with ThreadPoolExecutor(len(interfaces) + len(probes) + 2) as executor:
        futures = [executor.submit(recorder.run_multipart_client, next(generators))]
        futures += [executor.submit(recorder.run_client, i, next(generators)) for i in interfaces]
        futures += [executor.submit(recorder.run_probe, p, next(generators)) for p in probes]
        if namespace := BUSY_NAMESPACES.get(library.server_id):
            futures.append(executor.submit(BusyTable(recorder.deployment, namespace).run))
    for future in futures:
        future.result()


def run_client(deployment: Deployment, index: int) -> None:
    """Supervises an embedded node, and records calls until the load ends and all have settled."""
    server_id = f"embedded-{index}"
    settings = json.dumps(deployment.get_node_settings(server_id, deployment.clients[index]))
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as executor:
        socket_path = Path(directory) / "socket"
        command = [str(harness.BINARY_DIRECTORY / "deed-audit-node"), str(socket_path), settings]
        supervisor = Supervisor(deployment, server_id, command)
        schedule = executor.submit(supervisor.run_schedule)
        library = LibraryClient(server_id, socket_path)
        recorder = Recorder(deployment, library)
        try:
            # Otherwise a `deed` command could create the pool, with the default settings.
            harness.wait_until(socket_path.exists)
            run_load(recorder, library)
            write_calls(deployment.output_directory / f"{server_id}.calls.gz", recorder.calls)
        finally:
            supervisor.stop.set()
        schedule.result()
    supervisor.record_event("finished")


def run_final_reads(deployment: Deployment) -> None:
    """Collects garbage, then reads every name. Run it after killing and restarting all nodes."""
    environment = deployment.get_environment("collector")
    arguments = ("gc", "run", "--rounds", 4, "--max-duration", 100)
    if (process := harness.run_deed(*arguments, env=environment, exit_code=None)).returncode:
        append_event(deployment.output_directory, "final", "failure", process=repr(process))
    recorder, generator = Recorder(deployment, None), random.Random(deployment.seed)
    deadline_s = deployment.get_time_s() + SETTLE_TIMEOUT_S

    def read_until_answered(group: int, kind: str, key: tuple[str, str]) -> None:
        call = Call(group, kind, "http", deployment.get_time_s(), key=key)
        action = "list" if "list" in kind else "read"
        while not call.find_final_answer():
            client = recorder.create_client("http", generator)
            call.answers.append(recorder.send_try(client, call, {}, action))
            if call.answers[-1].end_s > deadline_s or call.answers[-1].result == "error":
                break
        recorder.calls.append(call)

    reads = [(0, "list_namespaces", ("", ""))]
    for group in range(len(recorder.group_semaphores)):
        reads += [(group, "final_read", key) for key in workload.list_keys(group)]
        reads += [(group, "final_list", (n, f"{group}/")) for n in workload.list_namespaces(group)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda read: read_until_answered(*read), reads))
    write_calls(deployment.output_directory / "final.calls.gz", recorder.calls)
    append_event(deployment.output_directory, "final", "finished")
