"""`deed node` and `deed cluster`: start, authentication, overload, crashes and shutdown."""

import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import (
    TIMEOUT_S,
    create_environment,
    create_files,
    create_operation_id,
    create_tar,
    format_path,
    is_running,
    run_deed,
    wait_until,
    write_directory,
)

NAMESPACE = "db.events"
STORE_OUTAGE = {"error_before_apply": 1, "read_error": 1}


def find_processes(text):
    """Returns the command lines that contain `text`."""
    command_lines = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            command_lines.append(path.read_bytes())
    return [line for line in command_lines if text.encode() in line]


def test_pool_survives_down_and_up(start_cluster):
    cluster = start_cluster(2, "--gc-interval", "0.5", "--no-gc")
    assert cluster.nodes[1].description["command"][-3:] == ["--gc-interval", "0.5", "--no-gc"]
    assert (cluster.directory / "cluster.json").stat().st_mode & 0o077 == 0
    files = create_files()
    cluster.nodes[0].publish(NAMESPACE, "part", files).expect(200)
    assert b"is running" in cluster.run_deed("cluster", "up", exit_code=2).stderr

    cluster.nodes[1].send_signal(signal.SIGSTOP)
    cluster.stop()
    pids = [cluster.description["emulator_pid"], *(n.description["pid"] for n in cluster.nodes)]
    assert not any(map(is_running, pids))
    assert len(cluster.read_log(cluster.nodes[0]).splitlines()) == 1
    restarted = start_cluster(1, directory=cluster.directory)
    assert restarted.nodes[0].read_part(NAMESPACE, "part") == files


def test_emulator_command_restarts_it_on_the_same_port(start_cluster):
    cluster = start_cluster(1)
    description, files = cluster.description, create_files()
    cluster.nodes[0].publish(NAMESPACE, "before", files).expect(200)
    os.kill(description["emulator_pid"], signal.SIGKILL)
    wait_until(lambda: not is_running(description["emulator_pid"]))
    emulator = subprocess.Popen(
        description["emulator_command"], env=create_environment(cluster.env)
    )
    cluster.restarted_processes.append(emulator)
    description["emulator_pid"] = emulator.pid
    (cluster.directory / "cluster.json").write_text(json.dumps(description))
    cluster.nodes[0].publish(NAMESPACE, "after", files).expect(200)
    assert cluster.nodes[0].read_part(NAMESPACE, "before") == files


def test_other_listeners_cannot_get_the_ports_of_a_killed_node(start_cluster):
    node = start_cluster(1).nodes[0]
    ports = [int(url.rpartition(":")[2]) for url in (node.url, node.description["s3_url"])]
    first_ephemeral_port = Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0]
    assert max(ports) < int(first_ephemeral_port)
    node.kill()
    for port in ports:
        with socket.socket() as probe, pytest.raises(OSError, match="in use"):
            probe.bind(("127.0.0.1", port))


def test_up_passes_the_addressing_style_to_the_nodes(start_cluster):
    (node,) = start_cluster(1, "--in-memory", "--addressing-style", "path").nodes
    assert "--addressing-style path" in " ".join(node.description["command"])


def test_down_spares_a_process_that_reuses_a_pid(start_cluster):
    cluster = start_cluster(1)
    cluster.nodes[0].kill()
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        cluster.nodes[0].description["pid"] = unrelated.pid
        (cluster.directory / "cluster.json").write_text(json.dumps(cluster.description))
        cluster.stop()
        assert unrelated.poll() is None


def test_failed_start_names_the_cause_and_leaves_no_process(tmp_path):
    result = run_deed("cluster", "up", "--dir", tmp_path, "--chunk-size", "0", exit_code=1)
    assert b"chunk" in result.stderr
    assert not find_processes(str(tmp_path))
    assert not (tmp_path / "cluster.json").exists()


def test_listener_outside_loopback_requires_a_token(cluster):
    result = cluster.run_deed("node", "--server-id", "new", "--listen", "0.0.0.0:0", exit_code=2)
    assert b"DEED_TOKEN" in result.stderr


def test_token_is_required_once_configured(start_cluster, tmp_path):
    token_file = tmp_path / "token"
    token_file.write_bytes(b"\xef\xbb\xbfsecret\r\n")
    node = start_cluster(1, "--token-file", token_file).nodes[0]
    for value in ["", "Bearer ", "Bearer secre", "Bearer secret1", "Basic secret"]:
        response = node.request("GET", "/v1/status", None, {"Authorization": value})
        assert response.expect(401).headers["WWW-Authenticate"] == "Bearer"
    node.request("GET", "/healthz").expect(200)
    run_deed("status", "--node", node.url, env={"DEED_TOKEN": "secret"})
    assert b"token" in run_deed("drop", NAMESPACE, "--node", node.url, exit_code=1).stderr
    # The node answers while the command is still sending.
    directory = write_directory(tmp_path / "part", {"f": bytes(64 * 2**20)})
    result = run_deed("publish", NAMESPACE, "part", directory, "--node", node.url, exit_code=1)
    assert b"token" in result.stderr


def test_staged_uploads_are_bounded_and_leave_room_for_publishes(start_cluster):
    node = start_cluster(1, "--buffer-limit", "64MiB").nodes[0]
    upload_ids = [node.stage(NAMESPACE, create_files(8, 2**18)) for _ in range(16)]
    response = node.request("POST", format_path(NAMESPACE, "uploads"), create_tar({"f": b"1"}))
    assert response.expect(503).json["outcome"] == "unresolved"
    assert response.headers["Retry-After"]
    node.publish(NAMESPACE, "part", create_files()).expect(200)
    node.request("DELETE", format_path(NAMESPACE, "uploads", upload_ids[0])).expect(200)
    node.stage(NAMESPACE, {"f": b"1"})


def test_outage_is_unresolved_until_a_retry_settles_it(start_cluster):
    cluster = start_cluster(1)
    node = cluster.nodes[0]
    node.publish(NAMESPACE, "first", {"f": b"1"}).expect(200)
    upload_id = node.stage(NAMESPACE, {"f": b"2"})
    put = {"type": "put", "namespace": NAMESPACE, "name": "second", "upload_id": upload_id}
    cluster.set_faults(**STORE_OUTAGE)
    outcome = node.commit(put, timeout_ms=200).expect(504).json
    node.resolve(NAMESPACE, "absent", timeout_ms=200).expect(503)
    cluster.set_faults()
    node.commit(put, headers={"Idempotency-Key": outcome["operation_id"]}).expect(200)
    assert node.read_part(NAMESPACE, "second") == {"f": b"2"}


@pytest.mark.parametrize("has_landed", [False, True])
def test_retry_on_another_node_after_a_kill(start_cluster, tmp_path, has_landed):
    cluster = start_cluster(2)
    leader, survivor = cluster.nodes
    leader.publish(NAMESPACE, "first", {"f": b"1"}).expect(200)
    files = create_files()
    directory = write_directory(tmp_path / "part", files)
    publish = ["publish", NAMESPACE, "part", directory, "--json"]
    fault = "error_after_apply" if has_landed else "error_before_apply"
    object_count = cluster.get_store_statistics()["object_count"]
    cluster.set_faults(client=leader.server_id, read_error=1, **{fault: 1})
    with ThreadPoolExecutor() as executor:
        first_try = executor.submit(run_deed, *publish, "--node", leader.url, exit_code=4)
        wait_until(lambda: leader.get_status()["pending_operation_count"] > 0)
        if has_landed:
            wait_until(lambda: cluster.get_store_statistics()["object_count"] > object_count)
        leader.kill()
    operation_id = json.loads(first_try.result().stdout)["operation_id"]

    run_deed(*publish, "--node", survivor.url, "--operation-id", operation_id)
    assert survivor.resolve(NAMESPACE, "part").json["operation_id"] == operation_id
    assert survivor.read_part(NAMESPACE, "part") == files


def test_sigterm_lets_a_running_request_finish(start_cluster):
    cluster = start_cluster(2)
    node = cluster.nodes[0]
    node.kill()
    cluster.restart_node(node)  # As a child of this process, whose exit code it can read.
    files = {"f": os.urandom(5 * 2**20)}
    body = create_tar(files)
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=TIMEOUT_S)
    with contextlib.closing(connection):
        headers = {"Content-Length": len(body), "Idempotency-Key": create_operation_id()}
        connection.request("PUT", format_path(NAMESPACE, "parts", "part"), body[:1000], headers)
        wait_until(lambda: b"deed_http_active_requests 2" in node.request("GET", "/metrics").body)
        node.send_signal(signal.SIGTERM)
        wait_until(lambda: not node.is_ready())
        rejection = node.publish(NAMESPACE, "late", {"f": b""}).expect(503)
        assert rejection.json["outcome"] == "unresolved"
        assert rejection.headers["Deed-Degraded"] == "true"
        connection.send(body[1000:])
        assert connection.getresponse().status == 200
    assert cluster.restarted_processes[0].wait(TIMEOUT_S) == 0
    assert cluster.nodes[1].read_part(NAMESPACE, "part") == files
