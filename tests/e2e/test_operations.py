"""Handover, rolling restarts, the fleet's status and evidence."""

import http.server
import itertools
import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import create_files, create_operation_id, run_deed, run_node, send_request, wait_until


def get_fleet(cluster, exit_code=0):
    return json.loads(cluster.run_deed("status", "--json", exit_code=exit_code).stdout)


def sum_counter(nodes, name):
    return sum(node.get_status()["counters"][name] for node in nodes)


def restart_gracefully(cluster, node):
    node.kill(signal.SIGTERM)
    cluster.restart_node(node)


def test_sigterm_hands_namespaces_to_the_least_loaded_peer(start_cluster):
    cluster = start_cluster(3, "--in-memory", "--no-gc")
    leaving, busy, idle = cluster.nodes
    files = create_files()
    for index in range(12):
        (leaving if index < 8 else busy).publish(f"t{index}", "part", files).expect(200)
    leaving.kill(signal.SIGTERM)
    # No request has reached the peers, so only the handover can have moved the namespaces.
    assert [len(node.get_status()["led_namespaces"]) for node in [busy, idle]] == [4, 8]
    assert all(idle.read_part(f"t{index}", "part") == files for index in range(12))
    assert all(len(cluster.read_log(node).splitlines()) == 1 for node in cluster.nodes)


def test_handover_skips_a_paused_and_a_dead_peer(start_cluster):
    cluster = start_cluster(4, "--in-memory", "--no-gc")
    leaving, paused, dead, healthy = cluster.nodes
    for index in range(4):
        leaving.publish(f"t{index}", "part", {"f": b"1"}).expect(200)
    paused.send_signal(signal.SIGSTOP)
    dead.kill()
    leaving.kill(signal.SIGTERM)
    assert len(healthy.get_status()["led_namespaces"]) == 4


def test_node_serves_requests_during_the_shutdown_delay(start_cluster):
    node = start_cluster(1, "--in-memory", "--shutdown-delay", "3600").nodes[0]
    node.send_signal(signal.SIGTERM)
    wait_until(lambda: not node.is_ready())
    assert node.publish("t", "part", {"f": b"1"}).expect(200).headers["Connection"] == "close"
    node.kill(signal.SIGTERM)  # A second signal ends it at once.


def test_health_listener_serves_only_the_health_check(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    options = ("--dir", cluster.directory, "--server-id", "probed", "--listen", "127.0.0.1:0")
    with run_node(tmp_path / "node.log", *options, "--health-listen", "127.0.0.1:0") as node:
        send_request(node.description["health_url"], "GET", "/healthz").expect(200)
        for path in ("/v1/status", "/v1/namespaces", "/metrics"):
            node.request("GET", path).expect(200)
            send_request(node.description["health_url"], "GET", path).expect(404)


@pytest.mark.parametrize("address", ["::1", "[::1]"])
def test_advertised_ipv6_address_needs_no_brackets(start_cluster, tmp_path, address):
    cluster = start_cluster(1, "--in-memory")
    options = ("--dir", cluster.directory, "--server-id", "pod", "--listen", "127.0.0.1:0")
    options += ("--peer-listen", "127.0.0.1:0", "--peer-advertise", address)
    with run_node(tmp_path / "node.log", *options) as node:
        assert node.description["peer_address"].startswith("[::1]:")


def test_rolling_restart_fails_no_request_of_a_client_without_retries(start_cluster):
    cluster = start_cluster(3, "--in-memory", "--latency", "express", "--shutdown-delay", "2")
    is_done = threading.Event()

    def publish_until_done(client_index):
        part_count, nodes = 0, itertools.cycle(cluster.nodes)
        while not is_done.is_set():
            node = next(nodes)
            if node.is_ready():  # As a load balancer does.
                node.publish(f"t{client_index}", f"p{part_count}", {"f": b"1"}).expect(200)
                assert node.read_part(f"t{client_index}", f"p{part_count}") == {"f": b"1"}
                part_count += 1
        return part_count

    with ThreadPoolExecutor() as executor:
        clients = [executor.submit(publish_until_done, index) for index in range(4)]
        try:
            for node in cluster.nodes:
                restart_gracefully(cluster, node)
        finally:
            is_done.set()
    for index, client in enumerate(clients):
        assert len(cluster.nodes[0].list_names(f"t{index}")) == client.result() > 0


def test_rolling_restart_under_the_benchmark_fences_no_leader(start_cluster):
    # On a loaded machine, a request that meets a handover may take over a second.
    cluster = start_cluster(4, "--in-memory", "--latency", "s3", "--slow-request-threshold", "0")
    with ThreadPoolExecutor() as executor:
        bench = executor.submit(
            cluster.run_deed, "bench", "--rate", 100, "--duration", 15, "--json"
        )
        wait_until(lambda: sum_counter(cluster.nodes, "node.operations_committed") > 200)
        for node in cluster.nodes:
            restart_gracefully(cluster, node)
    report = json.loads(bench.result().stdout)
    for field in ["violation", "unresolved", "aborted", "shed", "error"]:
        assert report[f"{field}_count"] == 0, report
    for node in cluster.nodes:
        assert "level=" not in cluster.read_log(node)


def test_status_shows_every_member_and_the_collector(start_cluster):
    cluster = start_cluster(3, "--in-memory", "--no-gc")
    leader, stopped, dead = cluster.nodes
    leader.publish("t", "part", {"f": b"1"}).expect(200)
    fleet = get_fleet(cluster)
    assert [member["led_namespace_count"] for member in fleet["members"]] == [1, 0, 0]
    assert fleet["collector"]["paused"] is False
    remote = json.loads(run_deed("status", "--json", "--node", stopped.url).stdout)
    assert remote["members"] == fleet["members"]

    stopped.kill(signal.SIGTERM)
    run_deed("status", env=cluster.env)
    dead.kill()
    lines = run_deed("status", env=cluster.env, exit_code=1).stdout.decode().splitlines()
    assert [line.split()[2:] for line in lines[1:5]] == [
        ["LOG", "REACHABLE", "NAMESPACES", "EPOCH", "PENDING"],
        ["open", "yes", "1", "0", "0"],
        ["fenced", "-", "-", "-", "-"],
        ["open", "no", "-", "-", "-"],
    ]


def test_embedded_read_asks_the_leader_and_writes_nothing(start_cluster):
    cluster = start_cluster(1, "--no-gc")
    cluster.nodes[0].publish("table", "part", {"f": b"1"}).expect(200)
    # A reader that loaded the namespace would need this log's segment or checkpoint.
    log_id = cluster.nodes[0].get_status()["log_id"]
    cluster.set_fault_rules(
        {"error_before_apply": 1, "methods": ["GET"], "key_prefix": f"pool/logs/{log_id}/{name}"}
        for name in ("000000000000", "checkpoints/")
    )
    assert cluster.run_deed("ls", "table", "--timeout", 10).stdout.startswith(b"part\t")
    assert len(json.loads(cluster.run_deed("status", "--json").stdout)["members"]) == 1
    cluster.nodes[0].kill()
    cluster.run_deed("ls", "table", "--timeout", 1, exit_code=1)
    cluster.set_faults()
    assert cluster.run_deed("cat", "table", "part", "f").stdout == b"1"


def test_reader_without_the_peer_secret_can_read_and_list_the_members(cluster, namespace):
    class ReaderPolicy(http.server.BaseHTTPRequestHandler):
        """Forwards only GET requests to the emulator, and denies the key `secret`."""

        def do_GET(self):
            if self.path.partition("?")[0].endswith("/secret"):
                self.send_error(403)
                return
            response = send_request(cluster.endpoint, "GET", self.path, None, dict(self.headers))
            self.send_response_only(response.status)
            for header in response.headers.items():
                self.send_header(*header)
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(response.body)

    class Proxy(http.server.ThreadingHTTPServer):
        request_queue_size = 128

    cluster.nodes[0].publish(namespace, "part", {"f": b"1"}).expect(200)
    with Proxy(("127.0.0.1", 0), ReaderPolicy) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.05]).start()
        try:
            endpoint = ["--endpoint", f"http://127.0.0.1:{proxy.server_port}"]
            assert cluster.run_deed("cat", namespace, "part", "f", *endpoint).stdout == b"1"
            fleet = json.loads(run_deed("status", "--json", *endpoint, env=cluster.env).stdout)
        finally:
            proxy.shutdown()
    assert {member["reachable"] for member in fleet["members"]} == {None}


def test_status_creates_no_pool(cluster):
    for _ in range(2):
        cluster.run_deed("status", "--pool", "s3://deed/absent", exit_code=1)


def test_evidence_is_verified_against_the_store(start_cluster):
    cluster = start_cluster(1, "--in-memory", "--no-gc")
    node = cluster.nodes[0]
    for exit_code in [0, 3]:
        outcome = node.publish("t", "part", {"f": b"1"}).json
        verify = ["operation", "t", outcome["operation_id"], "--verify", "--json"]
        for route in [[], ["--node", node.url]]:
            result = json.loads(cluster.run_deed(*verify, *route, exit_code=exit_code).stdout)
            assert result["evidence"] == outcome["evidence"] | {"verified": True}
    other_pool = ["--node", node.url, "--pool", "s3://deed/other"]
    assert b"not in this pool" in cluster.run_deed(*verify, *other_pool, exit_code=1).stderr
    cluster.run_deed(
        "operation", "t", create_operation_id(), "--verify", "--timeout", 1, exit_code=4
    )
